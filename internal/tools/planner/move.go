package planner

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"ledgerline/internal/core/node"
	"ledgerline/internal/daemon/cluster"
)

// A node that moves starts empty, so a running cell can afford only so many
// moves at once: those of lost machines or of one other, or else one node of each kind.

// Move is one node's change of machine or of address. From is empty if it is added, and To if it is removed.
type Move struct {
	Cell, Node, From, To string
	Kind                 node.Kind
	Variant              string
	// Host is that of To.
	Host string
	// Generation is the node's Moves before this one.
	Generation uint64
}

func moveTo(n *cluster.Node, cell string, to *Host) Move {
	return Move{Cell: cell, Node: n.ID, From: n.Machine, To: to.Name, Kind: n.Kind, Variant: n.Variant, Host: to.Address, Generation: n.Moves}
}

// Rekeying returns the move that leaves a node on its machine, and gives it a new generation.
func Rekeying(n *cluster.Node, cell string) Move {
	return moveTo(n, cell, &Host{Name: n.Machine, Address: n.Host()})
}

func (m Move) String() string {
	switch {
	case m.From == "":
		return fmt.Sprintf("%s of %s is added on %s", m.Node, m.Cell, m.To)
	case m.To == "":
		return fmt.Sprintf("%s of %s is removed from %s", m.Node, m.Cell, m.From)
	case m.From == m.To:
		return fmt.Sprintf("%s of %s moves with %s to %s", m.Node, m.Cell, m.From, m.Host)
	}
	return fmt.Sprintf("%s of %s moves from %s to %s", m.Node, m.Cell, m.From, m.To)
}

var kinds = []node.Kind{node.Monitor, node.Gateway, node.Executor}

// resume is inherit for a single step, which gives machines their new hosts at once and adds no node.
func (p *placer) resume(running *cluster.Layout) error {
	wanted := slices.Clone(p.layout.Cells)
	err := p.inherit(running)
	if err != nil {
		return err
	}
	for i, old := range running.Cells {
		if !slices.EqualFunc(old.Nodes, wanted[i].Nodes, func(a, b cluster.Node) bool { return a.ID == b.ID }) {
			return errors.New("the gateways and standbys of a running cluster cannot change without --apply")
		}
	}
	for _, h := range p.Hosts {
		for _, n := range p.layout.NodesOn(h.Name) {
			// Nothing tells a new address from a new machine, beside which the old one may run again.
			if n.Host() != h.Address {
				n.Moves++
			}
			listenAt(n, h.Address, cluster.PortOf(n.Links))
		}
	}
	return nil
}

// wardensPerLayout is far more than one change adds.
const wardensPerLayout = 10_000

// lastWarden returns the number after which the next layout numbers the wardens that it adds.
// A machine that was removed may boot again, so each layout has numbers of its own.
func lastWarden(l *cluster.Layout) int {
	last := int(l.Serial+1) * wardensPerLayout
	for _, m := range l.Machines {
		number, _ := strconv.Atoi(m.Warden[1:])
		last = max(last, number)
	}
	return last
}

// inherit gives the nodes and wardens of a running cluster their places.
func (p *placer) inherit(running *cluster.Layout) error {
	if len(running.Cells) > len(p.layout.Cells) {
		return errors.New("a cell cannot be removed, since its volumes cannot move")
	}
	// Confinement lets a running executor reach only the ports that were foreseen when it started.
	if running.FirstPort != 0 && running.FirstPort != p.FirstPort {
		return fmt.Errorf("the first_port of a running cluster cannot change: set it to %d again", running.FirstPort)
	}
	err := p.checkHostsAreFree(running)
	if err != nil {
		return err
	}
	p.layout.Serial, p.layout.Secret = running.Serial+1, cmp.Or(running.Secret, p.layout.Secret)
	p.layout.Backup = running.Backup
	p.layout.ImportedAt = running.ImportedAt
	p.layout.SeedsAreMigrated = running.SeedsAreMigrated
	for i := range p.layout.Cells {
		p.layout.Cells[i].Added = i >= len(running.Cells) || running.Cells[i].Added
	}
	for i, old := range running.Cells {
		if slices.ContainsFunc(p.layout.Cells[i].Nodes, func(n cluster.Node) bool { return old.Node(n.ID) != nil && old.Node(n.ID).Variant != n.Variant }) {
			return errors.New("the variants of a running cluster cannot change")
		}
		p.layout.Cells[i].Nodes = slices.Clone(old.Nodes)
		p.layout.Cells[i].Imported = old.Imported
		p.layout.Cells[i].FirstLeaseMillis = old.FirstLeaseMillis
	}
	last := lastWarden(running)
	for i := range p.layout.Machines {
		m := &p.layout.Machines[i]
		if old, ok := running.Machine(m.Name); ok {
			m.Warden = old.Warden
			m.Awaited = old.Awaited && IsEmpty(running, m.Name)
		} else {
			m.Awaited = true
			last++
			m.Warden = fmt.Sprint("w", last)
		}
	}
	return nil
}

// checkHostsAreFree refuses to give a machine the host at which another has nodes.
// A host has one warden, so the start of the new one would end those nodes before they had moved.
func (p *Plan) checkHostsAreFree(running *cluster.Layout) error {
	for _, h := range p.Hosts {
		for _, m := range running.Machines {
			isThere := func(n *cluster.Node) bool { return hostKey(n.Host()) == hostKey(h.Address) }
			if m.Name != h.Name && slices.ContainsFunc(running.NodesOn(m.Name), isThere) && !slices.ContainsFunc(running.NodesOn(h.Name), isThere) {
				return HostIsTaken(h.Name, m.Name)
			}
		}
	}
	return nil
}

// HostIsTaken is the refusal of a machine whose host is that of another.
func HostIsTaken(machine, holder string) error {
	return fmt.Errorf("the host of %s is that of %s, which still has nodes: list it as name = %q, "+
		"even if its hardware is new, or move those nodes to other hosts first", machine, holder, holder)
}

// Standstill returns the layout in which a running cluster has the plan's hosts and settings,
// but no node moves and no cell is added. It fails if a machine with nodes is no longer listed.
func (p *Plan) Standstill(running *cluster.Layout) (*cluster.Layout, error) {
	pl, err := p.newPlacer(running)
	if err == nil {
		err = pl.resume(running)
	}
	if err != nil {
		return nil, err
	}
	pl.layout.Cells = pl.layout.Cells[:len(running.Cells)]
	descendFrom(pl.layout, running)
	return pl.layout, pl.layout.Check()
}

// KeepsAMajority reports whether enough of a running cell's monitors stay as they are to record the moves of the rest.
func KeepsAMajority(c *cluster.Cell, running *cluster.Cell) bool {
	before := running.Describe().MonitorMoves
	moved := 0
	for id, moves := range c.Describe().MonitorMoves {
		moved += count(moves != before[id])
	}
	return moved <= minority(len(before))
}

func (p *Plan) host(name string) *Host {
	if i := slices.IndexFunc(p.Hosts, func(h Host) bool { return h.Name == name }); i >= 0 {
		return &p.Hosts[i]
	}
	return nil
}

// step makes as many of a running cell's moves as it can afford at once.
func (p *placer) step(c *cluster.Cell) error {
	leaving, err := p.leaving(c)
	if err != nil {
		return err
	}
	for _, n := range leaving {
		err = p.evict(c, n)
		if err != nil {
			return err
		}
	}
	if len(leaving) == 0 {
		p.improveEachKind(c)
	}
	return nil
}

// evict moves a node that cannot stay where it is.
func (p *placer) evict(c *cluster.Cell, n *cluster.Node) error {
	to := p.best(c, n)
	if to == nil {
		return fmt.Errorf("no machine may take over %s of %s", n.ID, c.Name)
	}
	p.move(c, n, to)
	return nil
}

func (p *placer) improveEachKind(c *cluster.Cell) {
	for _, kind := range kinds {
		p.improve(c, kind)
	}
}

// leaving returns the nodes of the machines that are gone or, if there are
// none, those that one machine may no longer run.
func (p *placer) leaving(c *cluster.Cell) ([]*cluster.Node, error) {
	var lost, unwanted []*cluster.Node
	lostMonitors, keptVariants := 0, map[string]bool{}
	for i := range c.Nodes {
		n := &c.Nodes[i]
		h := p.host(n.Machine)
		if h == nil {
			lost, lostMonitors = append(lost, n), lostMonitors+count(n.Kind == node.Monitor)
			continue
		}
		if n.Kind == node.Executor {
			keptVariants[n.Variant] = true
		}
		if !h.takes(c.Name, n) && (len(unwanted) == 0 || unwanted[0].Machine == n.Machine) {
			unwanted = append(unwanted, n)
		}
	}
	// The monitors that stay must be a majority, since they record each successor before it counts.
	if lostMonitors > max(1, minority(len(c.Describe().Monitors))) || len(keptVariants) < 2 {
		return nil, fmt.Errorf("the machines that are no longer listed hold too much of %s: list them with drain = true", c.Name)
	}
	if len(lost) > 0 {
		return lost, nil
	}
	// A machine that holds much of a cell gives it up a monitor and a variant at a time.
	first := map[node.Kind]*cluster.Node{}
	return slices.DeleteFunc(unwanted, func(n *cluster.Node) bool {
		if first[n.Kind] == nil {
			first[n.Kind] = n
		}
		return first[n.Kind] != n && (n.Kind != node.Executor || n.Variant != first[n.Kind].Variant)
	}), nil
}

// improve moves the one node of a kind that gains most: in safety if any does,
// and else in room.
func (p *placer) improve(c *cluster.Cell, kind node.Kind) {
	var chosen *cluster.Node
	var destination *Host
	var greatest []int
	for i := range c.Nodes {
		n := &c.Nodes[i]
		if n.Kind != kind {
			continue
		}
		from, to := p.host(n.Machine), p.best(c, n)
		if to == nil || from.off {
			continue
		}
		gain := append(p.risk(c, n, from), p.load(n, from))
		for i, cost := range append(p.risk(c, n, to), p.load(n, to)*(100+worthPercent)/100) {
			gain[i] -= cost
		}
		if greatest == nil {
			greatest = make([]int, len(gain))
		}
		if slices.Compare(gain, greatest) > 0 {
			chosen, destination, greatest = n, to, gain
		}
	}
	if chosen != nil {
		p.move(c, chosen, destination)
	}
}

// worthPercent is how much busier a machine must be than another for a node to
// move, since that costs a resync.
const worthPercent = 50

func (p *placer) move(c *cluster.Cell, n *cluster.Node, to *Host) {
	p.moves = append(p.moves, moveTo(n, c.Name, to))
	n.Moves++
	resettle(p.layout, c, n, to)
}
