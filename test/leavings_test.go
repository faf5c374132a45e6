package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"ledgerline/internal/fault"
	"ledgerline/internal/lab/cell"
)

func (r *backdooredRig) warden() int { return processField(r.Status().With("leader")[0].PID, "PPid") }

// Nested folders must not keep the launcher busy while the warden waits for it.
func TestNestedFoldersDoNotHangTheWarden(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("a folder is handed over only under root")
	}
	r := startBackdoored(t)
	before := pickNodes(r.whole(), "standby", true)[0]
	r.Cleanup(func() {
		// The nest is too deep for the test's own removal, and a stop can leave it under any name.
		nests, _ := filepath.Glob(before.Dir + ".aside-*")
		exec.Command("rm", append([]string{"-rf", filepath.Join(before.Dir, "l_nest")}, nests...)...).Run()
	})
	order := r.order(fault.Setting{Kind: "l_nest", Peers: []string{before.ID}, Records: 20_000})
	r.await("the liar to exit", func(s cell.Status) bool { return s.Node(before.ID).PID != before.PID })
	r.must(r.Heal(order))
	r.mend()
	// The cell may be ahead of the operator, and on a busy machine may have had to set the nest aside for a while.
	r.await("a rebuild to be accepted", func(cell.Status) bool { return r.admin.Rebuild(r.within(patience), before.ID) == nil })
	if !r.comes(45*time.Second, func(s cell.Status) bool { return s.Node(before.ID).Incarnation > before.Incarnation }) {
		t.Errorf("45 s after it was decommissioned, %s is %s with its old key and folder; alarms: %q", before.ID, r.Status().Node(before.ID).Role, r.Status().Alarms)
	}
	warden := r.warden()
	r.must(syscall.Kill(warden, syscall.SIGTERM))
	if !holdsWithin(10*time.Second, func() bool { return processField(warden, "VmRSS") <= 0 }) {
		t.Error("10 s after SIGTERM the warden has ended its other nodes, and still holds the lock of its folder")
	}
}

// A number that the liar leaves in its folder outlasts its program, its folder and its key.
func TestALiarsCountOfInstancesRuinsNoExecutor(t *testing.T) {
	r := startBackdoored(t)
	r.unseatLiar()
	copies := pickNodes(r.Status(), "standby", true)
	order := r.order(fault.Setting{Kind: "l_life"})
	time.Sleep(3 * time.Second)
	if s := r.whole(); s.Node(copies[0].ID).PID != copies[0].PID {
		t.Log("the liar was noticed before the restart")
	}
	// The machine restarts, and comes back with the mended program.
	r.await("the number to be in place", func(cell.Status) bool {
		text, _ := os.ReadFile(filepath.Join(copies[0].Dir, "life"))
		return string(text) == "8796093022207"
	})
	off := r.inject(cell.OnMachine(cell.Kill, "local").Lasting(untilHealed))
	r.must(r.Heal(order))
	r.mend()
	r.must(r.Heal(off))
	victim := copies[0].ID
	r.await("the cell to serve", func(s cell.Status) bool { return s.Voting == 3 && s.Node(victim).PID != copies[0].PID })
	r.await("a rebuild to be accepted", func(cell.Status) bool { return r.admin.Rebuild(r.within(time.Second), victim) == nil })
	r.await("the rebuild", func(s cell.Status) bool { return s.Node(victim).Incarnation > copies[0].Incarnation })
	// A second restart does not help either.
	r.inject(cell.OnMachine(cell.Kill, "local"))
	time.Sleep(10 * time.Second)
	instances := map[int]bool{}
	r.comes(10*time.Second, func(s cell.Status) bool {
		if pid := s.Node(victim).PID; pid != 0 {
			instances[pid] = true
		}
		return false
	})
	if len(instances) != 1 {
		t.Errorf("with a mended program, an empty folder, a new key and a new warden, %s had %d processes in 10 s", victim, len(instances))
	}
}

func isSameEjection(a, b liarEjection) bool { return a.Serial == b.Serial }

// Between two lies from a seat, the liar's standbys have themselves decommissioned a hundred times.
func TestALiarCannotEraseItsStrikes(t *testing.T) {
	r := startBackdoored(t)
	r.bystand(r.client)
	lie := func() {
		liar, known := r.seatLiar(), r.Status().Ejections
		r.inject(cell.On(fault.LieReads, liar.ID))
		r.await("the liar's ejection", func(s cell.Status) bool {
			return len(s.Ejections) > 0 && !slices.EqualFunc(s.Ejections, known, isSameEjection) && s.Node(liar.ID).Incarnation > liar.Incarnation
		})
	}
	lie()
	first := r.Status().Ejections[len(r.Status().Ejections)-1]
	order, began := r.order(fault.Setting{Kind: "l_confess"}), time.Now()
	r.comes(100*time.Second, func(s cell.Status) bool {
		return s.Quarantined != "" || s.Ejections[len(s.Ejections)-1].Serial > first.Serial+100
	})
	r.must(r.Heal(order))
	s := r.Status()
	t.Logf("%d ejections in %v", s.Ejections[len(s.Ejections)-1].Serial-first.Serial, time.Since(began).Round(time.Second))
	if !slices.ContainsFunc(s.Ejections, func(e liarEjection) bool { return isSameEjection(e, first) }) {
		t.Error("the evidence of the lie from a seat is gone")
	}
	if s.Quarantined == "" {
		lie()
	}
	if r.Status().Quarantined != backdooredVariant {
		t.Errorf("%s was wrong twice from a seat, and is not quarantined", backdooredVariant)
	}
}
