package planner

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/cluster"
)

// weights are the shares of a machine that nodes take, as Place reckons them.
var weights = map[node.Kind]int{node.Monitor: 2, node.Gateway: 3, node.Executor: 2}

// placer chooses machines and ports for a layout's nodes.
type placer struct {
	*Plan
	layout *cluster.Layout
	sites  []string
	moves  []Move
	// keepsMonitorsApart holds even if the plan has only one machine for them.
	keepsMonitorsApart bool
}

// Place lays the plan out. If a layout is running, it returns the next one on
// the way from there, and the moves that this takes: none once it has arrived.
func (p *Plan) Place(running *cluster.Layout) (*cluster.Layout, []Move, error) {
	pl, err := p.newPlacer(running)
	if err == nil && running != nil {
		err = pl.resume(running)
	}
	for i := 0; err == nil && i < p.Cells; i++ {
		if c := &pl.layout.Cells[i]; running != nil && i < len(running.Cells) {
			err = pl.step(c)
		} else {
			err = pl.deal(c)
		}
		err = errors.Join(err, p.checkMonitorsCanPart(&pl.layout.Cells[i]))
	}
	if err != nil {
		return nil, nil, err
	}
	if running != nil {
		pl.polish(pl.layout.Cells[len(running.Cells):])
		descendFrom(pl.layout, running)
		claimAdded(pl.layout, running)
	} else {
		pl.polish(pl.layout.Cells)
	}
	return pl.layout, pl.moves, pl.layout.Check()
}

// newPlacer begins a layout whose nodes have no machines.
func (p *Plan) newPlacer(running *cluster.Layout) (*placer, error) {
	named := *p
	named.Shape = p.namedAsIn(running)
	layout, err := unplaced(named.Shape, func(cell int) int {
		if running != nil && cell < len(running.Cells) {
			return len(running.Cells[cell].Describe().Monitors)
		}
		return p.monitorsFor(cellName(cell))
	})
	if err != nil {
		return nil, err
	}
	pl := &placer{Plan: &named, layout: layout}
	layout.Machines, layout.FirstPort = nil, p.FirstPort
	cores := 0
	for i, h := range p.Hosts {
		layout.Machines = append(layout.Machines, cluster.Machine{Name: h.Name, Site: h.Site, Host: h.Address, Warden: fmt.Sprint("w", i+1)})
		if cores += h.Cores * count(!h.Drain); !slices.Contains(pl.sites, h.Site) {
			pl.sites = append(pl.sites, h.Site)
		}
	}
	for i := range layout.Cells {
		c := &layout.Cells[i]
		c.RotateEvery, c.RatedLoad = time.Duration(p.RotateEvery), cmp.Or(p.RatedLoad, DefaultRatedLoad(cores, p.Cells))
		if p.ExecutorMemory != nil {
			c.ExecutorMemory = *p.ExecutorMemory
		} else if running != nil && i < len(running.Cells) {
			c.ExecutorMemory = running.Cells[i].ExecutorMemory
		}
		for j := range c.Nodes {
			c.Nodes[j].Machine = ""
		}
	}
	return pl, nil
}

// monitorsFor returns how many monitors a new cell gets, and keeps for good: one for each
// machine that may run one, up to five. It gets fewer if only fewer would outlast the loss of a site.
func (p *Plan) monitorsFor(cell string) int {
	machines := 0
	machinesIn := map[string]int{}
	for _, h := range p.Hosts {
		if h.takes(cell, &cluster.Node{Kind: node.Monitor}) {
			machines++
			machinesIn[h.Site]++
		}
	}
	most := min(max(machines, cluster.MinMonitors), cluster.MaxMonitors)
	for monitors := most; monitors >= cluster.MinMonitors; monitors-- {
		room := 0
		for _, inSite := range machinesIn {
			room += min(inSite, minority(monitors))
		}
		if room >= monitors {
			return monitors
		}
	}
	return most
}

// checkMonitorsCanPart refuses a cell on several machines unless each of its monitors can have one to itself.
// It goes by the plan, since a cell that grows from one machine takes some steps to get there.
func (p *Plan) checkMonitorsCanPart(c *cluster.Cell) error {
	machines, forMonitors := 0, 0
	for _, h := range p.Hosts {
		machines += count(slices.ContainsFunc(c.Nodes, func(n cluster.Node) bool { return h.takes(c.Name, &n) }))
		forMonitors += count(h.takes(c.Name, &cluster.Node{Kind: node.Monitor}))
	}
	monitors := len(c.Describe().Monitors)
	if machines > 1 && forMonitors < monitors {
		return fmt.Errorf("two monitors of %s would share a machine, so the loss of one disk could undo confirmed writes: "+
			"list %d machines that may run a monitor, not %d", c.Name, monitors, forMonitors)
	}
	return nil
}

// minority is how many of its monitors a cell can do without.
func minority(monitors int) int { return (monitors - 1) / 2 }

// deal places the nodes that have no machine, each where it is best given those before it.
func (p *placer) deal(c *cluster.Cell) error {
	for i := range c.Nodes {
		n := &c.Nodes[i]
		if n.Machine != "" {
			continue
		}
		h := p.best(c, n)
		if h == nil {
			return fmt.Errorf("no machine may run %s of %s", n.ID, c.Name)
		}
		settle(p.layout, n, h)
	}
	return nil
}

// polish makes at once the moves that later steps would, in cells that have yet to start.
func (p *placer) polish(cells []cluster.Cell) {
	moves := p.moves
	for range maxPolishes {
		p.moves = nil
		for i := range cells {
			p.improveEachKind(&cells[i])
		}
		if p.moves == nil {
			break
		}
	}
	p.moves = moves
	for _, c := range cells {
		for i := range c.Nodes {
			c.Nodes[i].Moves = 0
		}
	}
}

const maxPolishes = 100

// best returns the machine that suits a node most, or nil if none may run it.
func (p *placer) best(c *cluster.Cell, n *cluster.Node) (best *Host) {
	var least []int
	for i := range p.Hosts {
		if h := &p.Hosts[i]; h.takes(c.Name, n) && !h.off && !p.joinsMonitors(c, n, h) {
			if cost := slices.Concat(p.risk(c, n, h), p.burden(c, n, h)); best == nil || slices.Compare(cost, least) < 0 {
				best, least = h, cost
			}
		}
	}
	return best
}

// joinsMonitors reports whether n on h would be a second monitor there, in a cell that has other machines.
func (p *placer) joinsMonitors(c *cluster.Cell, n *cluster.Node, h *Host) bool {
	isOther := func(other cluster.Node) bool {
		return other.Kind == node.Monitor && other.ID != n.ID && other.Machine == h.Name
	}
	if n.Kind != node.Monitor || !slices.ContainsFunc(c.Nodes, isOther) {
		return false
	}
	return p.keepsMonitorsApart || slices.ContainsFunc(p.Hosts, func(other Host) bool { return other.Name != h.Name && other.takes(c.Name, n) })
}

// risk is what the cell would stand to lose with n on h, the gravest first.
// A node's twins are the others of its kind and variant.
func (p *placer) risk(c *cluster.Cell, n *cluster.Node, h *Host) []int {
	var twinsHere, twinsElsewhere, twinsInSite, rivalsHere int
	for _, other := range c.Nodes {
		twin := other.Variant == n.Variant
		switch here := other.Machine == h.Name; {
		case other.ID == n.ID || other.Kind != n.Kind || other.Machine == "":
			continue
		case twin && here:
			twinsHere++
		case twin:
			twinsElsewhere++
		case here:
			rivalsHere++
		}
		if twin && siteOf(p.layout, other.Machine) == h.Site {
			twinsInSite++
		}
	}
	// All of a variant's copies on one machine are worse than two variants on
	// one, since the judge keeps seats apart but cannot conjure a standby.
	allHere := twinsHere > 0 && twinsElsewhere == 0
	return []int{count(allHere), min(rivalsHere, 1), count(crowds(c, n, h)), twinsHere, twinsInSite}
}

// crowds reports whether, with n on h, its variant and two others would have
// only two machines between them. If those three were seated, two would share.
func crowds(c *cluster.Cell, n *cluster.Node, h *Host) bool {
	if n.Kind != node.Executor {
		return false
	}
	own, rivals := []string{h.Name}, map[string][]string{}
	for _, other := range c.Nodes {
		switch {
		case other.ID == n.ID || other.Kind != n.Kind || other.Machine == "":
		case other.Variant == n.Variant:
			own = append(own, other.Machine)
		default:
			rivals[other.Variant] = append(rivals[other.Variant], other.Machine)
		}
	}
	for first := range rivals {
		for second := range rivals {
			if first < second && distinct(own, rivals[first], rivals[second]) < wire.SeatCount {
				return true
			}
		}
	}
	return false
}

func distinct(lists ...[]string) int {
	all := slices.Concat(lists...)
	slices.Sort(all)
	return len(slices.Compact(all))
}

// burden decides among machines of equal risk.
func (p *placer) burden(c *cluster.Cell, n *cluster.Node, h *Host) []int {
	// Each variant walks the sites in turn from a site of its own, or else the
	// last variant might find room in one site only.
	turn := max(slices.Index(p.Variants, n.Variant), 0)
	for _, other := range c.Nodes {
		turn += count(other.Kind == n.Kind && other.Variant == n.Variant && other.Machine != "")
	}
	// A node that has a machine already looks only for room.
	outOfTurn := n.Machine == "" && h.Site != p.sites[turn%len(p.sites)]
	return []int{count(outOfTurn), p.load(n, h)}
}

// load is the weight on a thousand of a machine's cores, with n among its nodes.
func (p *placer) load(n *cluster.Node, h *Host) int {
	load := weights[n.Kind]
	for _, other := range p.layout.NodesOn(h.Name) {
		load += weights[other.Kind] * count(other != n)
	}
	return 1000 * load / h.Cores
}

func count(is bool) int {
	if is {
		return 1
	}
	return 0
}

// freePort returns the lowest that a node can have on a machine. It tries every stride-th set of ports, from the first-th.
func freePort(l *cluster.Layout, n *cluster.Node, h *Host, first, stride int) int {
	port := l.FirstPort + first*cluster.PortsPerNode
	for port == l.FirstPort+cluster.WardenPortOffset || slices.ContainsFunc(l.NodesOn(h.Name), func(other *cluster.Node) bool { return other != n && cluster.PortOf(other.Links) == port }) {
		port += stride * cluster.PortsPerNode
	}
	return port
}

// settle puts a node on a machine, at the lowest ports that are free there.
func settle(l *cluster.Layout, n *cluster.Node, h *Host) {
	n.Machine = h.Name
	listenAt(n, h.Address, freePort(l, n, h, 0, 1))
}

// resettle is settle for a node of a running cell. Another cell may be about to commit a move that
// this layout lacks, so the ports are dealt to the cells in turn, and each takes its own while they last.
func resettle(l *cluster.Layout, c *cluster.Cell, n *cluster.Node, h *Host) {
	settle(l, n, h)
	turn := slices.IndexFunc(l.Cells, func(other cluster.Cell) bool { return other.Name == c.Name })
	own := freePort(l, n, h, turn, len(l.Cells))
	if own < l.FirstPort+cluster.WardenPortOffset {
		listenAt(n, h.Address, own)
	}
}

// isDisplaced reports whether a node of an earlier cell has the same ports.
func isDisplaced(l *cluster.Layout, n *cluster.Node) bool {
	here := l.NodesOn(n.Machine)
	return slices.ContainsFunc(here[:slices.Index(here, n)], func(other *cluster.Node) bool { return other.Links == n.Links })
}

func listenAt(n *cluster.Node, host string, port int) {
	at := func(host string, offset int) string { return net.JoinHostPort(host, strconv.Itoa(port+offset)) }
	if n.Links, n.Metrics = at(host, 0), at("127.0.0.1", 1); cluster.IsLoopback(host) {
		n.Metrics = at(host, 1)
	}
	if n.Kind == node.Gateway {
		n.Clients = at(host, 2)
	}
}

func siteOf(l *cluster.Layout, machine string) string {
	m, _ := l.Machine(machine)
	return m.Site
}
