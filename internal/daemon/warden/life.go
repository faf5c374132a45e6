package warden

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/disposal"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/osdisk"
)

// A warden keeps the latest life of each cell that is known to have committed, and tells the monitors (journal/lives.md).
// It notes that both with the data and with its orders, since either may be replaced by an old copy.

// lifeDir holds a file for each cell that `begin` or `recover` has touched, with the numbers of a wire.Life.
const lifeDir = "latest-life"

// lives is what a warden knows of one cell's.
type lives struct {
	// latest is never nil. It is replaced and never changed.
	latest atomic.Pointer[wire.Life]
	// isHeard is set once a monitor of that life has answered.
	isHeard atomic.Bool
	// news takes what other wardens say.
	news chan CellState
	// stores has the *storeLife of each executor, by its ID.
	stores sync.Map

	// These belong to the group. followed is the life that the running executors have been compared with.
	followed *wire.Life
	notedAt  time.Time
}

// NotedLife returns the latest life of a cell that some folders have a sound note of, or the zero one.
func NotedLife(cell string, dirs ...string) *wire.Life {
	latest := new(wire.Life)
	for _, dir := range dirs {
		if dir == "" {
			continue
		}
		noted := new(wire.Life)
		text, _ := os.ReadFile(filepath.Join(dir, lifeDir, cell)) // without it, the monitors tell of the life again
		_, err := fmt.Sscan(string(text), &noted.At, &noted.BeganAt, &noted.RecoveredThrough)
		if err == nil && string(text) == noteOf(noted) && noted.At > latest.At {
			latest = noted
		}
	}
	return latest
}

// noteOf ends with a checksum, since all wardens and monitors believe the largest number that any note shows.
func noteOf(life *wire.Life) string {
	numbers := fmt.Sprint(life.At, life.BeganAt, life.RecoveredThrough)
	return fmt.Sprintf("%s %08x\n", numbers, crc32.ChecksumIEEE([]byte(numbers)))
}

// NoteLife notes a cell's latest life in a folder, in the place of any other.
func NoteLife(dir, cell string, life *wire.Life) error {
	// A folder that is just being replaced must not be made again.
	_, err := os.Stat(dir)
	if err == nil {
		err = disk.Replace(osdisk.Dir(dir), lifeDir+"/"+cell, []byte(noteOf(life)))
	}
	if err != nil {
		return err
	}
	return giveToOwner(dir, lifeDir, cell)
}

// renoteLife brings a note back after a new copy of the machine's folder has replaced it. It reports no failure, since learn has.
func (g *cellGroup) renoteLife() {
	if time.Since(g.lives.notedAt) >= renoteEvery {
		_ = g.noteLife()
	}
}

func (g *cellGroup) noteLife() (err error) {
	latest := g.lives.latest.Load()
	g.lives.notedAt = time.Now()
	for _, dir := range []string{g.warden.dir, g.warden.ordersDir} {
		if latest.At != 0 && dir != "" && NotedLife(g.name, dir).At < latest.At {
			err = errors.Join(err, NoteLife(dir, g.name, latest))
		}
	}
	return err
}

// learn takes the news that a life has committed. What the monitors of an earlier one have said is then void.
func (g *cellGroup) learn(life *wire.Life) {
	if life.GetAt() <= g.lives.latest.Load().GetAt() {
		return
	}
	g.log.Info("a later life of the cell has committed", "life", life.At, "began_at", life.BeganAt)
	g.lives.isHeard.Store(false)
	g.lives.latest.Store(life)
	g.reports.Store(new(disposal.Reports))
	signal(g.changed)
	err := g.noteLife()
	if err != nil {
		g.log.Error("cannot note the life of the cell", "error", err)
	}
}

// hearLife must see each report first. It reports whether that may be heeded, which one of a former life must not.
func (g *cellGroup) hearLife(report *wire.DisposalReport) (heeds bool) {
	if report.Life == nil {
		return true
	}
	g.learn(report.Life)
	if report.Life.At < g.lives.latest.Load().GetAt() {
		return false
	}
	g.lives.isHeard.Store(true)
	return true
}

// hearPeer takes what another warden says of the cell.
func (g *cellGroup) hearPeer(told CellState) {
	g.learn(told.Life)
	if told.Life.GetAt() < g.lives.latest.Load().GetAt() || told.RecoveredAt == nil || told.Committed == nil || !g.warden.isSigned(g.name, told.Committed) {
		return
	}
	changed := g.choice.HearOfLife(told.Life, told.Committed, *told.RecoveredAt)
	if changed {
		g.noteLayout()
	}
}

// followLife restarts the executors that run on the stores of another life.
func (g *cellGroup) followLife(ctx context.Context) {
	latest := g.lives.latest.Load()
	if latest == g.lives.followed {
		return
	}
	g.lives.followed = latest
	disowned := slices.DeleteFunc(slices.Clone(g.supervisors), func(sv *supervisor) bool { return !sv.isDisowned() })
	if len(disowned) == 0 {
		return
	}
	g.release(func(sv *supervisor) bool { return slices.Contains(disowned, sv) })
	err := g.staff(ctx)
	if err != nil {
		g.log.Error("cannot take a node on", "error", err)
	}
}

// beginsAgain reports whether the cell may begin empty, and may have had a life before. Its monitors start only if all have one layout.
func (g *cellGroup) beginsAgain() bool {
	if g.founding.dir == "" || g.founding.past() || g.choice.Unclaimed {
		return false
	}
	return g.founding.followsALife()
}

func (f *founding) followsALife() bool {
	_, err := os.Lstat(filepath.Join(f.dir, lifeDir, f.cell))
	return f.dir != "" && err == nil
}

// describeLife completes what a monitor is told of its cell.
func (g *cellGroup) describeLife(cell *node.Cell) {
	cell.Life = g.lives.latest.Load().GetAt()
	if !cell.Founded && (cell.Life != 0 || g.founding.followsALife()) {
		cell.BeginsAt = max(wire.LifeAfter(max(cell.Life, cell.RecoveredAt), time.Now()), wire.LeastLife)
	}
}

// Missing returns the wardens' IDs, by their addresses, of the machines on which some node is not known to run beside this machine's.
// It may be that they have gone on in a later life of the cell, and so refuse this machine's links.
func (w *Warden) Missing() map[string]string {
	missing := map[string]string{}
	for _, group := range w.groups.Range {
		g := group.(*cellGroup)
		cfg := g.config.Load()
		if !cfg.hasNodesHere() {
			continue
		}
		members := g.shownView.Load().within(newsLasts).GetMembers()
		for _, n := range cfg.cell.Nodes {
			runs := slices.ContainsFunc(members, func(m *wire.Member) bool { return m.Id == n.ID && m.Role != wire.Member_DOWN })
			machine, listed := cfg.layout.Machine(n.Machine)
			if !runs && listed && machine.Name != cfg.machine.Name {
				missing[cfg.layout.WardenAddress(machine)] = machine.Warden
			}
		}
	}
	return missing
}

// HearPeer takes what another warden says of each cell. It returns once the cells' groups have that, or ctx has ended.
func (w *Warden) HearPeer(ctx context.Context, cells map[string]CellState) {
	for name, told := range cells {
		group, found := w.groups.Load(name)
		if found && told.Life.GetAt() != 0 {
			send(ctx, group.(*cellGroup).lives.news, told)
		}
	}
}
