package test

import (
	"os"
	"path/filepath"
	"testing"

	"ledgerline/internal/lab/cell"
	"ledgerline/meta"
)

// The other seats have journaled every round, but only the liar's store has taken the last checkpoints.
func TestALiarCannotStopARecoveredCellByKeepingItsNewestCheckpoint(t *testing.T) {
	r := start(t, setup{})
	before := r.awaitWhole()
	r.abandon()
	seats := before.With("active")
	liar := seats[0]
	earlier := map[string]string{}
	for _, n := range append(before.With("standby"), seats[1:]...) {
		earlier[n.Dir] = r.TempDir()
		r.copyFolder(n, earlier[n.Dir])
	}
	r.do(meta.Request{Op: meta.OpCreate, Path: "confirmed"})
	copied := r.awaitWhole().Checkpoint
	r.await("later checkpoints", func(s cell.Status) bool { return s.Node(liar.ID).Checkpoint > copied+1 })
	d := &disaster{rig: r, before: before}
	d.switchOff()
	d.lose(d.monitors()...)
	for dir, old := range earlier {
		for _, part := range []string{"store", "checkpoints"} {
			r.must(os.RemoveAll(filepath.Join(dir, part)))
			r.must(os.CopyFS(filepath.Join(dir, part), os.DirFS(filepath.Join(old, part))))
		}
	}
	d.recover(nil, nothingLost)
	d.lose(liar)

	d.switchOn()
	r.await("the recovered cell to serve", func(s cell.Status) bool {
		return s.Checkpoint > copied+keptCheckpoints/2 && s.Node(s.Leader).PID != before.Node(s.Leader).PID
	})
	r.do(meta.Request{Op: meta.OpStat, Path: "confirmed"})
}
