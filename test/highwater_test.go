package test

import (
	"strings"
	"testing"

	"ledgerline/internal/lab/cell"
	"ledgerline/meta"
)

// The write is on the machine that stays away, and was on the one that is rolled back.
func TestAdmitAsksBeforeItLosesAWrite(t *testing.T) {
	r := start(t, setup{machines: 3})
	monitors := r.monitors()
	stale := r.switchOff(cell.Kill, monitors[2])
	r.awaitServiceWithout(monitors[2].Machine)
	r.abandon()
	rollback := r.switchOff(cell.RollBack, monitors[1])
	r.do(meta.Request{Op: meta.OpCreate, Path: "confirmed"})
	off := r.switchOff(cell.Kill, monitors[:2]...)
	r.heal(rollback...)
	r.heal(off[1], stale[0])
	r.awaitWaiting(2, monitors[0].Machine, "`ledgerline admit`")
	printed, err := r.tryAdmit()
	if err == nil || !strings.Contains(printed, "--accept-loss") {
		t.Fatalf("admit ended with %v: %s", err, printed)
	}
	r.heal(off[0])
	r.awaitWhole()
	r.do(meta.Request{Op: meta.OpStat, Path: "confirmed"})
}

func TestRecoverAsksBeforeItBelievesOldCopiesOfAllFolders(t *testing.T) {
	r := start(t, noStandbys)
	d := &disaster{rig: r, before: r.awaitWhole()}
	r.abandon()
	rollback := r.switchOff(cell.RollBack, d.monitors()[0])
	r.do(meta.Request{Op: meta.OpCreate, Path: "confirmed"})
	d.switchOff()
	r.heal(rollback...)
	d.lose(d.monitors()...)
	d.expectObstacle(nil, "Writes ARE lost", "--accept-loss")
}
