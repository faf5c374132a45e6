package warden

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"ledgerline/internal/core/disposal"
	"ledgerline/internal/core/incarnation"
	"ledgerline/internal/core/layout"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/link"
	"ledgerline/internal/daemon/pki"
)

const (
	// reportEvery is out of step with the 100 ms in which a control group is throttled, so that the reports meet every phase of that.
	reportEvery = time.Second / 11
	// restTicks spaces the reports of a machine that has no node in the cell (journal/machines-without-a-node.md).
	restTicks = 15
)

// config is what a layout says of one cell and one machine. It never changes.
type config struct {
	layout    *cluster.Layout
	cell      *cluster.Cell
	machine   cluster.Machine
	authority *pki.Authority
	described node.Cell
	disposal  *disposal.Cell
	linkPorts []uint16
	directory []string
	// committed and recoveredAt are as in layout.Choice.
	committed   *wire.CellLayout
	recoveredAt uint64
	// inFolder is its Folder.
	inFolder *wire.CellLayout
	// superseded is closed once the group has a newer config.
	superseded chan struct{}
}

func (o orders) configOf(cell *cluster.Cell) *config {
	return &config{
		layout: o.layout, cell: cell, machine: o.machine, authority: o.authority, described: o.layout.Describe(cell),
		linkPorts: o.layout.LinkPorts(cell), directory: o.layout.Directory(), superseded: make(chan struct{}),
		disposal: disposalOf(cell, o.authority.Trust()),
	}
}

// addressesFor has the nodes of a recovered cell refuse later generations than the warden knows of. A machine
// that missed the recovery may start one by a layout that was given up, and it would supersede the true node.
func (cfg *config) addressesFor(id string) []link.Address {
	addresses := cfg.layout.Addresses(cfg.cell, id)
	for i, a := range addresses {
		n := cfg.cell.Node(a.ID)
		if cfg.recoveredAt != 0 && n != nil && id != cfg.machine.Warden {
			addresses[i].Below = (max(n.Moves, cfg.inFolder.Node(n.ID).GetMoves()) + 1) * incarnation.Generation
		}
	}
	return addresses
}

// cellGroup is the nodes of one cell on this machine, and the links to its monitors.
type cellGroup struct {
	warden   *Warden
	name     string
	programs Programs
	log      *slog.Logger
	observe  func(*cluster.Cell, *wire.View)
	config   atomic.Pointer[config]
	// newOrders takes those of a changed folder.
	newOrders chan orders
	// changed holds a value when the monitors should hear of a process at once.
	changed chan struct{}
	// reports is replaced and never changed, since the supervisors read it.
	reports  atomic.Pointer[disposal.Reports]
	began    time.Time
	founding founding
	lives    lives
	// shownView is for `deploy`, and proposed is from it.
	shownView atomic.Pointer[dated[wire.View]]
	proposed  atomic.Pointer[dated[wire.CellLayout]]

	// forwardTo is the highest wire.DisposalReport.ForwardTo that a monitor has sent.
	forwardTo atomic.Uint32

	// These belong to run.
	// refusal says why the folders here look too old. No node is started while it is set.
	refusal     error
	orders      orders
	choice      layout.Choice
	supervisors []*supervisor
	view        *wire.View
	// sinceLink has each monitor's last report on its present link. An earlier one may be from before a recovery.
	sinceLink map[string]*wire.DisposalReport
	// silence counts the ticks since a view came, and unreported those since the last report.
	silence, unreported int
}

func (w *Warden) newCellGroup(o orders, cell string, programs Programs, observe func(*cluster.Cell, *wire.View)) *cellGroup {
	g := &cellGroup{
		warden: w, name: cell, programs: programs, log: w.log.With("cell", cell),
		observe: observe, newOrders: make(chan orders), changed: make(chan struct{}, 1), began: time.Now(),
	}
	g.founding.dir, g.founding.cell = w.ordersDir, g.name
	g.reports.Store(new(disposal.Reports))
	g.lives.latest.Store(NotedLife(cell, w.dir, w.ordersDir))
	g.lives.news = make(chan CellState, 1)
	g.sinceLink = map[string]*wire.DisposalReport{}
	g.choice.Committed = w.notedLayout(cell)
	g.choice.RecoveredAt, _ = LastRecovery(w.path(layoutsDir), cell) // without it, the monitors tell of the layout again
	g.config.Store(g.takeOrders(o))
	return g
}

func (g *cellGroup) run(ctx context.Context) error {
	defer g.release(func(*supervisor) bool { return true })
	err := g.staff(ctx)
	for err == nil && ctx.Err() == nil {
		err = g.attend(ctx)
	}
	return err
}

// attend keeps links to the monitors until ctx ends or a rotation takes a step.
// Their key is on no disk, since a warden has no incarnation to remember.
func (g *cellGroup) attend(ctx context.Context) error {
	first := g.config.Load()
	credentials, err := g.warden.Marking(first.authority).IssueNode(first.machine.Identity(g.name))
	if err != nil {
		return err
	}
	linked, unlink := context.WithCancel(ctx)
	defer unlink()
	mesh, err := link.Start(linked, credentials, nil, first.addressesFor(first.machine.Warden), g.log)
	if err != nil {
		return err
	}
	defer func() {
		unlink()
		mesh.Wait()
	}()
	ticker := time.NewTicker(reportEvery)
	defer ticker.Stop()
	for seeking := false; ; {
		if seeking != g.seeksByFolder() {
			seeking = !seeking
			by := g.config.Load().layout
			if seeking {
				by = g.orders.layout
			}
			mesh.Update(by.Addresses(by.Cell(g.name), first.machine.Warden))
		}
		select {
		case <-mesh.Ready():
			mesh.Deliver(g)
			g.followLife(ctx)
			if g.choice.Committed != g.config.Load().committed {
				g.follow(ctx, mesh, g.configInForce())
			}
		case due := <-ticker.C:
			if g.choice.Unclaimed && !g.awaitsClaim() {
				g.follow(ctx, mesh, g.takeOrders(g.orders))
			}
			err := g.awaitBroughtForward(ctx)
			if err != nil {
				return err
			}
			g.review()
			g.renoteLife()
			if g.unreported++; g.unreported >= restTicks || !g.rests() {
				g.report(mesh, due)
			}
		case <-g.changed:
			g.report(mesh, time.Now())
		case told := <-g.lives.news:
			g.hearPeer(told)
			g.report(mesh, time.Now())
			if g.choice.Committed != g.config.Load().committed {
				g.follow(ctx, mesh, g.configInForce())
			}
			g.followLife(ctx)
		case o := <-g.newOrders:
			g.follow(ctx, mesh, g.takeOrders(o))
			if o.authority.Trust().Series != credentials.Trust.Series || o.machine.Warden != first.machine.Warden {
				return nil
			}
		case <-ctx.Done():
			return nil
		}
	}
}

// farewellTime lets a gateway that leaves tell its clients where the others are.
const farewellTime = 200 * time.Millisecond

func (g *cellGroup) follow(ctx context.Context, mesh *link.Mesh, cfg *config) {
	close(g.config.Swap(cfg).superseded)
	mesh.Update(cfg.addressesFor(cfg.machine.Warden))
	if slices.ContainsFunc(g.supervisors, func(sv *supervisor) bool {
		return sv.node.Kind == node.Gateway && !slices.Contains(cfg.cell.Nodes, sv.node)
	}) {
		time.Sleep(farewellTime)
	}
	err := g.staff(ctx)
	if err != nil {
		g.log.Error("cannot take a node on", "error", err) // no reason to stop the others
	}
}

// staff stops the nodes that have left the machine, and starts those that have
// come. It leaves the data of the former for the operator to remove.
func (g *cellGroup) staff(ctx context.Context) (err error) {
	if g.refusal != nil {
		return nil
	}
	cfg := g.config.Load()
	g.release(func(sv *supervisor) bool { return !slices.Contains(cfg.cell.Nodes, sv.node) })
	for _, n := range cfg.cell.Nodes {
		if n.Machine != cfg.machine.Name || slices.ContainsFunc(g.supervisors, func(sv *supervisor) bool { return sv.node == n }) || !g.mayStart(cfg, n) {
			continue
		}
		sv, failure := newSupervisor(g.warden, g, n, g.programs)
		if err = errors.Join(err, failure); failure == nil {
			sv.begin(ctx)
			g.supervisors = append(g.supervisors, sv)
		}
	}
	return err
}

// release ends the supervisors that are not wanted, and their nodes.
func (g *cellGroup) release(unwanted func(*supervisor) bool) {
	g.supervisors = slices.DeleteFunc(g.supervisors, func(sv *supervisor) bool {
		if unwanted(sv) {
			sv.end()
		}
		return unwanted(sv)
	})
}

// review goes by the view only while that is fresh.
func (g *cellGroup) review() {
	view := g.view
	if g.silence++; g.silence >= turnTicks/2 {
		view = nil
	}
	for _, sv := range g.supervisors {
		sv.review(view)
	}
}

// rests reports whether the machine has no node in the cell, knows of no layout on its way, and had a view for its last report.
func (g *cellGroup) rests() bool {
	settled := g.choice.Committed != nil && g.choice.Folder.Serial <= g.choice.Committed.Serial && g.proposed.Load().within(proposalLasts) == nil
	return settled && !g.config.Load().hasNodesHere() && g.view != nil && g.silence <= restTicks
}

func (cfg *config) hasNodesHere() bool {
	return slices.ContainsFunc(cfg.cell.Nodes, func(n cluster.Node) bool { return n.Machine == cfg.machine.Name })
}

// report is stamped with the moment at which it was due, from which the monitors measure the machine's pace.
func (g *cellGroup) report(mesh *link.Mesh, due time.Time) {
	g.unreported = 0
	var described []*wire.Process
	for _, sv := range g.supervisors {
		described = append(described, sv.describe())
	}
	for _, monitor := range g.config.Load().described.Monitors {
		processes := &wire.Processes{AskedAt: int64(due.Sub(g.began)), Processes: described}
		g.choice.Tell(processes, g.sinceLink[monitor], g.proposed.Load().within(proposalLasts))
		mesh.Send(monitor, &wire.Message{Body: &wire.Message_Processes{Processes: processes}, Life: g.lives.latest.Load().GetAt()})
	}
}

// Link implements link.Receiver.
func (g *cellGroup) Link(peer *node.Peer, up bool) {
	delete(g.sinceLink, peer.ID)
	if up {
		signal(g.changed)
	}
}

// Receive implements link.Receiver. A view is one node's word, so it carries no directive for a warden.
func (g *cellGroup) Receive(from *node.Peer, m *wire.Message) {
	if report := m.GetDisposalReport(); report != nil {
		g.forwardTo.Store(max(g.forwardTo.Load(), report.ForwardTo))
		heeds := g.hearLife(report)
		if !heeds {
			return
		}
		g.hear(from.ID, report)
		g.hearLayout(from.ID, report)
		if g.sinceLink[from.ID] == nil {
			signal(g.changed)
		}
		g.sinceLink[from.ID] = report
	}
	view := m.GetView()
	if view != nil && view.Supersedes(g.view) {
		g.view, g.silence = view, 0
		g.shownView.Store(&dated[wire.View]{view, time.Now()})
		unnoted := g.founding.unnoted()
		err := g.founding.note()
		if unnoted != g.founding.unnoted() {
			signal(g.changed)
		}
		if err != nil {
			g.log.Error("cannot note that the cell has begun", "error", err)
		}
		g.observe(g.config.Load().cell, view)
	}
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
