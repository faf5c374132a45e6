package test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"ledgerline/blob"
	"ledgerline/internal/lab/cell"
	"ledgerline/meta"
)

// Both machines that run have been rolled back, and the operator says that neither has.
func TestAFalseAdmissionDrawsNoNumberAgain(t *testing.T) {
	r := start(t, setup{machines: 3})
	d := &disaster{rig: r}
	monitors := r.monitors()
	r.do(meta.Request{Op: meta.OpMkdir, Path: "watched", Mode: 0o755})
	watcher, err := r.client.Watch(r.patiently(), "watched", 0)
	r.must(err)
	r.switchOff(cell.Kill, monitors[2])
	r.awaitServiceWithout(monitors[2].Machine)
	r.abandon()
	rollbacks := r.switchOff(cell.RollBack, monitors[:2]...)

	r.do(meta.Request{Op: meta.OpCreate, Path: "watched/lost"})
	_, err = watcher.Next(r.patiently())
	r.must(err)
	_, lost := r.drawNumbers("lost")
	off := r.switchOff(cell.Kill, monitors[:2]...)
	r.heal(rollbacks...)
	r.heal(off...)
	r.awaitWaiting(2, monitors[2].Machine, "`ledgerline admit`")
	r.admit("--accept-loss")

	after := r.await("two seats to vote", func(s cell.Status) bool { return !s.Stale && s.Voting >= 2 })
	if next, _ := r.drawNumbers("lost"); next <= lost || after.LostBelow <= lost {
		t.Errorf("the lost rounds drew numbers up to %d; the cell drew %d, and spares contents below %d", lost, next, after.LostBelow)
	}
	if path, err := d.resumeAfterChanges(watcher.Cursor()); !errors.Is(err, meta.CursorExpired) {
		t.Errorf("the reader went on at %q (%v), and was not told of the gap", path, err)
	}
}

// The lost save is of an old file and leaves no trace in the store, so only its reign can spare its contents.
func TestACollectionAfterAFalseAdmissionSparesOnlyOlderContents(t *testing.T) {
	r := start(t, setup{machines: 3})
	monitors := r.monitors()
	where := t.TempDir()
	r.must(blob.Assign(r.patiently(), r.client, where, blob.RequireContents))
	deed := r.saveOwnName("deed")
	r.switchOff(cell.Kill, monitors[2])
	r.awaitServiceWithout(monitors[2].Machine)
	r.abandon()
	rollbacks := r.switchOff(cell.RollBack, monitors[:2]...)

	session, err := r.client.OpenSession(r.patiently(), time.Hour)
	r.must(err)
	lost, err := r.reachContents().Put(r.patiently(), deed, strings.NewReader("amended"), 7)
	r.must(err)
	_, err = session.SetContent(r.patiently(), "deed", lost)
	r.must(err)
	off := r.switchOff(cell.Kill, monitors[:2]...)
	r.heal(rollbacks...)
	r.heal(off...)
	r.awaitWaiting(2, monitors[2].Machine, "`ledgerline admit`")
	r.admit("--accept-loss")
	r.await("two seats to vote", func(s cell.Status) bool { return !s.Stale && s.Voting >= 2 })

	r.do(meta.Request{Op: meta.OpUnlink, Path: "deed"})
	later := r.saveOwnName("later")
	r.do(meta.Request{Op: meta.OpUnlink, Path: "later"})
	r.must(r.client.EmptyTrash(r.patiently()))
	_, err = r.reachContents().Collect(r.patiently(), r.client, false)
	r.must(err)
	_, err = os.Stat(filepath.Join(where, lost.Locator))
	if err != nil {
		t.Errorf("the contents of a confirmed write were removed: %v", err)
	}
	_, err = os.Stat(filepath.Join(where, later.Locator))
	if !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the contents of a file that was made and removed after the admission give %v", err)
	}
}

// One machine is away, and the leader's then loses its disk. Only the third is gathered.
func TestRecoverFromTheOneMachineThatIsLeft(t *testing.T) {
	d := prepareDisaster(t, setup{machines: 3})
	away := d.monitors()[2]
	d.outages = d.rig.switchOff(cell.Kill, away)
	d.awaitServiceWithout(away.Machine)
	serving := d.await("a leader and one follower", func(s cell.Status) bool { return !s.Stale && len(s.With("follower")) == 1 })
	leader, survivor := serving.With("leader")[0], serving.With("follower")[0]
	d.heal(d.rig.switchOff(cell.WipeDisk, leader)...)
	d.awaitWaiting(1, away.Machine, "`ledgerline recover`")
	d.outages = append(d.outages, d.rig.switchOff(cell.Kill, leader, survivor)...)

	gathered := filepath.Join(t.TempDir(), "gathered")
	d.mustCommand(append([]string{"recover", "gather", gathered}, d.machineFlags(survivor.Machine)...)...)
	d.recover([]string{gathered, "--accept-loss"})
	log := filepath.Join(d.Deployment(), d.before.Name+".recovered")
	for _, machine := range d.Machines() {
		d.mustCommand(append([]string{"recover", "install", log}, d.machineFlags(machine)...)...)
	}
	d.expectNothingLost()
}
