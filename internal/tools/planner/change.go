package planner

import (
	"errors"
	"fmt"
	"slices"

	"ledgerline/internal/daemon/cluster"
)

// Place looks one step ahead. This file plans a whole change, in which each node goes straight to where it ends up.

// Avoiding returns the plan with some machines marked as off. They keep their nodes, and get no more.
func (p *Plan) Avoiding(off func(machine string) bool) *Plan {
	marked := *p
	marked.Hosts = slices.Clone(p.Hosts)
	for i := range marked.Hosts {
		marked.Hosts[i].off = off(marked.Hosts[i].Name)
	}
	return &marked
}

// Prepare returns a running layout with the plan's settings, new machines and new cells. No node
// moves, no machine leaves, and the serial stays.
func (p *Plan) Prepare(running *cluster.Layout) (*cluster.Layout, error) {
	pl, err := p.newPlacer(running)
	if err == nil {
		err = pl.inherit(running)
	}
	if err != nil {
		return nil, err
	}
	l := pl.layout
	l.Serial = running.Serial
	for _, m := range running.Machines {
		if pl.host(m.Name) == nil {
			m.Host = running.HostOf(m)
			l.Machines = append(l.Machines, m)
		}
	}
	added := l.Cells[len(running.Cells):]
	for i := range added {
		err = errors.Join(err, pl.deal(&added[i]))
	}
	if err != nil {
		return nil, err
	}
	pl.polish(added)
	descendFrom(l, running)
	claimAdded(l, running)
	return l, l.Check()
}

// Conclude returns a layout without the empty machines that the plan does not list.
func (p *Plan) Conclude(running *cluster.Layout) *cluster.Layout {
	l := running.Clone()
	l.Machines = slices.DeleteFunc(l.Machines, func(m cluster.Machine) bool { return p.host(m.Name) == nil && IsEmpty(l, m.Name) })
	return l
}

// Readmit lists each machine that has nodes and is missing, as after a cell's part was replaced by the committed one.
// It takes the machine from one of some other layouts, or else gives its warden a new ID.
func Readmit(l *cluster.Layout, others []*cluster.Layout) {
	for _, c := range l.Cells {
		for _, n := range c.Nodes {
			if _, listed := l.Machine(n.Machine); listed {
				continue
			}
			m := cluster.Machine{Name: n.Machine, Host: n.Host(), Warden: fmt.Sprint("w", lastWarden(l)+1)}
			for _, other := range others {
				known, listed := other.Machine(n.Machine)
				if listed && !slices.ContainsFunc(l.Machines, func(m cluster.Machine) bool { return m.Warden == known.Warden }) {
					m = known
				}
			}
			l.Machines = append(l.Machines, m)
		}
	}
}

// IsEmpty reports whether a machine has no nodes.
func IsEmpty(l *cluster.Layout, machine string) bool { return len(l.NodesOn(machine)) == 0 }

// GivesUp reports whether the plan no longer has a machine at the host that a layout gives it.
func (p *Plan) GivesUp(l *cluster.Layout, m cluster.Machine) bool {
	h := p.host(m.Name)
	return h == nil || h.Address != l.HostOf(m)
}

// Moves returns all that it takes to bring a prepared layout to the plan. No node is in it twice.
func (p *Plan) Moves(running *cluster.Layout) (moves []Move, err error) {
	pl, err := p.newPlacer(running)
	if err != nil {
		return nil, err
	}
	goal := pl.layout
	for i := range goal.Cells {
		c := &goal.Cells[i]
		for j := range c.Nodes {
			old := running.Cells[i].Node(c.Nodes[j].ID)
			if old != nil && p.host(old.Machine) != nil && p.host(old.Machine).takes(c.Name, old) {
				c.Nodes[j] = *old
			}
		}
	}
	for i := range goal.Cells {
		err = errors.Join(err, p.checkMonitorsCanPart(&goal.Cells[i]))
		if err == nil {
			err = pl.deal(&goal.Cells[i])
		}
	}
	if err != nil {
		return nil, err
	}
	// A cell that lacks nodes cannot afford the moves that are only for the better.
	if !slices.ContainsFunc(p.Hosts, func(h Host) bool { return h.off && !IsEmpty(goal, h.Name) }) {
		pl.polish(goal.Cells)
	}
	for i := range goal.Cells {
		moves = append(moves, p.movesBetween(running, &goal.Cells[i])...)
	}
	return moves, goal.Check()
}

// movesBetween moves as few nodes as it can: those of one kind and variant may take each other's places in the goal.
func (p *Plan) movesBetween(l *cluster.Layout, goal *cluster.Cell) (moves []Move) {
	running := l.Cell(goal.Name)
	places := slices.Clone(goal.Nodes)
	take := func(n cluster.Node, anywhere bool) (machine string) {
		i := slices.IndexFunc(places, func(place cluster.Node) bool {
			return place.Kind == n.Kind && place.Variant == n.Variant && (anywhere || place.Machine == n.Machine)
		})
		if i < 0 {
			return ""
		}
		machine = places[i].Machine
		places = slices.Delete(places, i, i+1)
		return machine
	}
	var homeless []cluster.Node
	for _, n := range goal.Nodes {
		old := running.Node(n.ID)
		if old == nil {
			old = &cluster.Node{ID: n.ID, Kind: n.Kind, Variant: n.Variant}
		}
		home := p.host(take(*old, false))
		if home == nil {
			homeless = append(homeless, *old)
		} else if home.Address != old.Host() || isDisplaced(l, old) {
			moves = append(moves, moveTo(old, goal.Name, home))
		}
	}
	for _, n := range homeless {
		moves = append(moves, moveTo(&n, goal.Name, p.host(take(n, true))))
	}
	for _, n := range running.Nodes {
		if goal.Node(n.ID) == nil {
			moves = append(moves, moveTo(&n, goal.Name, new(Host)))
		}
	}
	return moves
}

// Replacements finds the nodes of lost machines new places among the layout's machines, and changes nothing else.
// The error names those for which there is none.
func (p *Plan) Replacements(running *cluster.Layout, lost func(cell, machine string) bool) (moves []Move, err error) {
	known := *p
	known.Shape = p.namedAsIn(running)
	known.Hosts = slices.DeleteFunc(slices.Clone(p.Hosts), func(h Host) bool {
		m, listed := running.Machine(h.Name)
		return !listed || running.HostOf(m) != h.Address || slices.ContainsFunc(running.Cells, func(c cluster.Cell) bool { return lost(c.Name, h.Name) })
	})
	pl := &placer{Plan: &known, layout: running.Clone(), keepsMonitorsApart: true}
	for i := range pl.layout.Cells {
		c := &pl.layout.Cells[i]
		for j := range c.Nodes {
			if lost(c.Name, c.Nodes[j].Machine) {
				err = errors.Join(err, pl.evict(c, &c.Nodes[j]))
			}
		}
	}
	return pl.moves, err
}

// After returns the layout that follows l by some moves.
func After(l *cluster.Layout, moves []Move) *cluster.Layout {
	next := l.Clone()
	next.Serial++
	for _, m := range moves {
		c := next.Cell(m.Cell)
		if m.From == "" {
			// A node gains at most two generations with each layout, so none that had this ID before has got so far.
			c.Nodes = append(c.Nodes, cluster.Node{ID: m.Node, Kind: m.Kind, Variant: m.Variant, Moves: 2 * l.Of(c).Serial})
		}
		if m.To == "" {
			c.Nodes = slices.DeleteFunc(c.Nodes, func(n cluster.Node) bool { return n.ID == m.Node })
			continue
		}
		n := c.Node(m.Node)
		n.Moves++
		resettle(next, c, n, &Host{Name: m.To, Address: m.Host})
		slices.SortFunc(c.Nodes, compareNodes)
	}
	descendFrom(next, l)
	return next
}

// compareNodes gives the order of a new cell's nodes.
func compareNodes(a, b cluster.Node) int {
	rank := func(n cluster.Node) []int {
		number := 0
		_, _ = fmt.Sscan(n.ID[1:], &number) // deploy numbers every node
		return []int{slices.Index(kinds, n.Kind), number}
	}
	return slices.Compare(rank(a), rank(b))
}

// IsDue reports whether a node is as it was when the move was planned.
func (m Move) IsDue(l *cluster.Layout) bool {
	n := l.Cell(m.Cell).Node(m.Node)
	if n == nil {
		return m.From == ""
	}
	return n.Machine == m.From && n.Moves == m.Generation
}

// IsMade reports whether a node is where the move takes it.
func (m Move) IsMade(l *cluster.Layout) bool {
	n := l.Cell(m.Cell).Node(m.Node)
	if n == nil {
		return m.To == ""
	}
	return n.Machine == m.To && n.Host() == m.Host && n.Moves > m.Generation
}
