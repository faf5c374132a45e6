package warden

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/layout"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/osdisk"
	"ledgerline/internal/daemon/pki"
)

// A warden takes keys and settings from its folder, but where nodes run from what their cell has committed (package layout).

const (
	layoutsDir = "layouts"
	// proposalLasts is short, since `deploy` found a move affordable only as the cell was then.
	proposalLasts = 2 * time.Second
	// newsLasts is how long a view or a report is shown to `deploy`.
	newsLasts = time.Second
)

// NoteLayout records, in a warden's own folder, the layout that a cell is to start with, and the recovery that began its log.
func NoteLayout(dir string, l *wire.CellLayout, recoveredAt uint64) error {
	encoded, err := proto.Marshal(l)
	if err == nil {
		err = disk.Replace(osdisk.Dir(dir), layoutsDir+"/"+l.Cell, encoded)
	}
	if err != nil {
		return err
	}
	return NoteRecovery(filepath.Join(dir, layoutsDir), l.Cell, recoveredAt)
}

// CheckHasEveryCell refuses a layout from before a cell was added, whatever its serial. Gateways that do not tell of every cell serve nobody.
func (w *Warden) CheckHasEveryCell(l *cluster.Layout) error {
	notes, _ := os.ReadDir(w.path(layoutsDir)) // a new machine has none
	for _, note := range notes {
		if l.Cell(note.Name()) == nil && w.notedLayout(note.Name()) != nil {
			return errStaleFolder(note.Name())
		}
	}
	return nil
}

// CheckKeepsEveryMachine refuses a layout that drops a machine on which a cell has committed nodes, and does not move them. Its warden would be shut out.
func (w *Warden) CheckKeepsEveryMachine(present, next *cluster.Layout) error {
	for _, c := range next.Cells {
		committed := w.notedLayout(c.Name)
		for _, n := range committed.GetNodes() {
			_, was := present.Machine(n.Machine)
			_, stays := next.Machine(n.Machine)
			if was && !stays && !layout.Succeeds(next.Of(&c), committed) {
				return errStaleFolder("machine " + n.Machine)
			}
		}
	}
	return nil
}

func errStaleFolder(lacks string) error {
	return fmt.Errorf("the machine's folder lacks %s, so a stale copy of the deployment's folder wrote it: "+
		"copy it from the current one, which `ledgerline deploy --apply` makes of any", lacks)
}

// notedLayout returns nil if there is no sound note. The monitors then tell of the layout again.
func (w *Warden) notedLayout(cell string) *wire.CellLayout {
	noted := new(wire.CellLayout)
	encoded, _ := os.ReadFile(filepath.Join(w.dir, layoutsDir, cell))
	if proto.Unmarshal(encoded, noted) != nil || !w.isSigned(cell, noted) {
		return nil
	}
	return noted
}

func (w *Warden) isSigned(cell string, l *wire.CellLayout) bool {
	return l.Cell == cell && pki.AuthorityKey(w.Authority().Trust().Ever()).Verify(l.Signed(), l.Signature)
}

// takeOrders makes the config that new orders call for.
func (g *cellGroup) takeOrders(o orders) *config {
	g.orders = o
	g.choice.Folder = o.layout.Of(o.layout.Cell(g.name))
	if !g.warden.isSigned(g.name, g.choice.Folder) {
		g.choice.Folder.Signature = nil
	}
	g.choice.FolderRecoveredAt, _ = LastRecovery(g.warden.ordersDir, g.name) // a damaged note only keeps the folder from being offered
	g.choice.Unclaimed = g.awaitsClaim()
	return g.configInForce()
}

func (g *cellGroup) awaitsClaim() bool {
	first := &g.orders.layout.Cells[0]
	return layout.AwaitsClaim(g.name, g.orders.layout.Of(first), g.warden.notedLayout(first.Name), hasNote(g.warden.ordersDir, g.name))
}

func (g *cellGroup) configInForce() *config {
	inForce := g.choice.InForce()
	o := g.orders
	o.layout = o.layout.Clone()
	cell := o.layout.Cell(g.name)
	cell.Set(inForce)
	cfg := o.configOf(cell)
	cfg.described.LayoutSerial = inForce.Serial
	cfg.committed, cfg.recoveredAt = g.choice.Committed, g.choice.RecoveredAt
	cfg.inFolder = g.choice.Folder
	return cfg
}

// hearLayout follows a monitor's report, which g.reports has already.
func (g *cellGroup) hearLayout(monitor string, report *wire.DisposalReport) {
	if report.Layout != nil && !g.warden.isSigned(g.name, report.Layout) {
		return
	}
	changed := g.choice.Hear(*g.reports.Load(), monitor, len(g.config.Load().described.Monitors))
	if changed {
		g.noteLayout()
	}
}

func (g *cellGroup) noteLayout() {
	g.log.Info("the cell has committed a layout", "serial", g.choice.Committed.Serial, "in_the_folder", g.choice.Folder.Serial)
	err := NoteLayout(g.warden.dir, g.choice.Committed, g.choice.RecoveredAt)
	if err != nil {
		g.log.Error("cannot note the layout", "error", err)
	}
}

// mayStart reports whether a node has its generation's key, or may be given one.
func (g *cellGroup) mayStart(cfg *config, n cluster.Node) bool {
	identity := n.Identity(g.name)
	key, err := pki.ReadCredentials(g.warden.keyPath(identity))
	return err == nil && !predates(key, identity) || (g.choice.MayBegin(n.ID) || g.beginsAgain()) && cfg.authority.Covers(identity)
}

// seeksByFolder has a warden that hears no leader look, half of the time, where its folder says
// that the monitors are. All of them may have moved while its machine was away.
func (g *cellGroup) seeksByFolder() bool {
	return g.choice.Folder.Serial > g.choice.Committed.GetSerial() && g.silence/(3*turnTicks)%2 == 1
}

// dated is a value that goes stale.
type dated[T any] struct {
	value *T
	at    time.Time
}

func (d *dated[T]) within(age time.Duration) *T {
	if d == nil || time.Since(d.at) > age {
		return nil
	}
	return d.value
}

// CellState is what a warden has lately heard of one cell. Its pointers may be nil.
type CellState struct {
	Committed *wire.CellLayout
	// RecoveredAt is as in layout.Choice. A warden of 0.5.0 does not say.
	RecoveredAt *uint64
	View        *wire.View
	// Life is the latest that is known to have committed. A warden of 0.7.0 does not say.
	Life *wire.Life
	// Silences has an entry for each monitor that answers.
	Silences map[string][]*wire.Silence
}

// States returns that of each cell, by its name.
func (w *Warden) States() map[string]CellState {
	states := map[string]CellState{}
	for _, group := range w.groups.Range {
		g := group.(*cellGroup)
		cfg := g.config.Load()
		viewLasts := newsLasts
		if !cfg.hasNodesHere() {
			viewLasts += restTicks * reportEvery
		}
		state := CellState{Committed: cfg.committed, RecoveredAt: &cfg.recoveredAt, View: g.shownView.Load().within(viewLasts), Silences: map[string][]*wire.Silence{}}
		state.Life = g.lives.latest.Load()
		for monitor, report := range *g.reports.Load() {
			if g.now()-time.Duration(report.AskedAt) < newsLasts {
				state.Silences[monitor] = report.Silences
			}
		}
		states[g.name] = state
	}
	return states
}

// Propose offers a layout to its cell's monitors for a while.
func (w *Warden) Propose(l *wire.CellLayout) {
	group, found := w.groups.Load(l.GetCell())
	if found {
		g := group.(*cellGroup)
		g.proposed.Store(&dated[wire.CellLayout]{l, time.Now()})
		signal(g.changed)
	}
}
