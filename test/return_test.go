package test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/fault"
	"ledgerline/internal/lab/cell"
	"ledgerline/meta"
)

// These tests are about monitors that come back (docs/developing/ARCHITECTURE.md).

// A write is confirmed by a liar and by the seat that shares a monitor's disk, while the other
// monitor and the third seat are cut off. Then only the leader, which is away, knows of it.
func TestALiarAndOneMachinesDiskLoseNoWrite(t *testing.T) {
	// The cut outlasts a link, and is too short for the third seat to be replaced.
	const cut = 1200 * time.Millisecond
	r := start(t, setup{})
	status := r.awaitWhole()
	leader := status.With("leader")[0]
	followers := status.With("follower")
	seats := status.With("active")
	liar := seats[2]
	oldMonitorDisk := r.inject(cell.On(cell.RollBack, followers[0].ID).Lasting(untilHealed))
	oldSeatDisk := r.inject(cell.On(cell.RollBack, seats[0].ID).Lasting(untilHealed))
	r.serve()

	// The seat goes first, so that it has no round that the monitor lacks.
	seatCut := r.inject(cell.On(cell.Partition, seats[1].ID).Lasting(untilHealed))
	time.Sleep(cut / 6)
	monitorCut := r.inject(cell.On(cell.Partition, followers[1].ID).Lasting(untilHealed))
	time.Sleep(cut)
	r.do(meta.Request{Op: meta.OpCreate, Path: "confirmed"})

	absence := r.inject(cell.On(cell.Kill, leader.ID).Lasting(untilHealed))
	denial := r.inject(cell.On(cell.Kill, liar.ID).Lasting(untilHealed))
	r.heal(oldMonitorDisk, oldSeatDisk)
	r.must(os.RemoveAll(filepath.Join(liar.Dir, "journal")))
	r.heal(denial, monitorCut, seatCut)
	time.Sleep(form(2*lateness, 40*time.Second))
	if now := r.Status(); !now.Stale {
		t.Errorf("%s leads without the only log that has the write", now.Leader)
	}

	r.heal(absence)
	// All that the load has saved up arrives at once, and may be refused. The first answer must be the file.
	ctx := r.patiently()
	err := error(meta.Overloaded)
	for errors.Is(err, meta.Overloaded) && ctx.Err() == nil {
		_, err = r.client.Do(ctx, &meta.Request{Op: meta.OpStat, Path: "confirmed"})
	}
	r.must(err)
	r.serve()
}

// awaitWaiting waits until so many monitors say that they wait for a machine's, and give some advice.
func (r *rig) awaitWaiting(monitors int, machine, advice string) {
	r.Helper()
	r.await(fmt.Sprintf("%d monitors to name machine %s and %s", monitors, machine, advice), func(s cell.Status) bool {
		waiting := 0
		for _, alarm := range s.Alarms {
			_, awaited, _ := strings.Cut(alarm, " waits for ")
			if strings.Contains(awaited, "on machine "+machine) && strings.Contains(alarm, advice) {
				waiting++
			}
		}
		return s.Stale && waiting >= monitors
	})
}

// expectNoLeader gives the monitors time to elect one, which they must not do.
func (r *rig) expectNoLeader() {
	r.Helper()
	r.await("the cell to have no leader", func(s cell.Status) bool { return s.Stale })
	time.Sleep(lateness)
	if now := r.Status(); !now.Stale {
		r.Fatalf("%s leads", now.Leader)
	}
}

func (r *rig) tryAdmit(flags ...string) (printed string, err error) {
	output, err := exec.Command(filepath.Join(programs, "ledgerline"), append([]string{"--config", r.Config(), "admit"}, flags...)...).CombinedOutput()
	return string(output), err
}

func (r *rig) admit(flags ...string) {
	r.Helper()
	printed, err := r.tryAdmit(flags...)
	if err != nil {
		r.Fatalf("admit: %v: %s", err, printed)
	}
}

// awaitAbsence waits until a leader has missed a monitor for some seconds.
func (r *rig) awaitAbsence(monitor cell.Node) {
	r.Helper()
	r.await("an alarm for the absence of "+monitor.ID, func(s cell.Status) bool {
		return !s.Stale && slices.ContainsFunc(s.Alarms, func(alarm string) bool {
			return strings.HasPrefix(alarm, monitor.ID+" on machine "+monitor.Machine+" is away")
		})
	})
}

// switchOff keeps the machines of some nodes off until their incidents are healed.
func (r *rig) switchOff(kind fault.Kind, nodes ...cell.Node) (incidents []int) {
	r.Helper()
	for _, n := range nodes {
		incidents = append(incidents, r.inject(cell.OnMachine(kind, n.Machine).Lasting(untilHealed)))
	}
	return incidents
}

// monitors returns the leader, and then the followers.
func (r *rig) monitors() []cell.Node {
	status := r.awaitWhole()
	return append(status.With("leader"), status.With("follower")...)
}

// No warden can vouch after a power cut, so each monitor needs both of its peers.
func TestMonitorsWaitUntilTheThirdMachineBoots(t *testing.T) {
	r := start(t, setup{machines: 3})
	if printed, err := r.tryAdmit(); err == nil {
		t.Errorf("a cell with a leader took the command: %s", printed)
	}
	monitors := r.monitors()
	off := r.switchOff(cell.Kill, monitors...)
	r.heal(off[1:]...)
	r.awaitWaiting(2, monitors[0].Machine, "`ledgerline admit`")
	r.expectNoLeader()
	r.heal(off[0])
	r.serve()
}

func TestAnOperatorAdmitsMonitorsWithoutTheThirdMachine(t *testing.T) {
	r := start(t, setup{machines: 3})
	monitors := r.monitors()
	off := r.switchOff(cell.Kill, monitors...)
	r.heal(off[1])
	r.awaitWaiting(1, monitors[0].Machine, "no majority")
	if printed, err := r.tryAdmit(); err == nil {
		t.Errorf("one monitor of three took the command: %s", printed)
	}
	r.heal(off[2])
	r.awaitWaiting(2, monitors[0].Machine, "`ledgerline admit`")
	r.admit()
	r.serve()
	r.heal(off[0])
}

// A monitor that has lost nothing helps a rebooted one to go on, and never one whose disk is known to be lost.
// The one that stays up at first has heard the others' empty logs, when the cell began.
func TestAnOperatorAdmitsAMonitorUnlessADiskIsKnownToBeLost(t *testing.T) {
	r := start(t, setup{machines: 3})
	monitors := r.monitors()
	off := r.switchOff(cell.Kill, monitors[:2]...)
	r.heal(off[1])
	r.awaitWaiting(1, monitors[0].Machine, "`ledgerline admit`")
	r.admit()
	r.serve()
	r.heal(off[0])

	monitors = r.monitors()
	absence := r.switchOff(cell.Kill, monitors[0])
	r.heal(r.switchOff(cell.WipeDisk, monitors[1])...)
	r.expectNoWordToHelp(monitors[0])
	r.heal(absence...)
	r.serve()
}

// expectNoWordToHelp demands that the monitors wait for an absent one, or for a recovery.
func (r *rig) expectNoWordToHelp(absent cell.Node) {
	r.Helper()
	r.awaitWaiting(1, absent.Machine, "`ledgerline recover`")
	if printed, err := r.tryAdmit(); err == nil {
		r.Errorf("the monitors took the command: %s", printed)
	}
	r.expectNoLeader()
}

// Its one peer could not tell if it had been rolled back too, however long the third has been away.
func TestOnePeerDoesNotAdmitAMonitorThatWasRolledBack(t *testing.T) {
	r := start(t, setup{machines: 3})
	monitors := r.monitors()
	absence := r.switchOff(cell.Kill, monitors[2])
	oldDisk := r.inject(cell.On(cell.RollBack, monitors[1].ID).Lasting(untilHealed))
	r.awaitAbsence(monitors[2])
	r.serve()
	r.heal(oldDisk)
	r.expectNoWordToHelp(monitors[2])
	r.heal(absence...)
	r.serve()
}

// One machine is away for a while, and returns only once a second has failed.
func TestAMonitorThatWasAwayTakesAnothersPlace(t *testing.T) {
	r := start(t, setup{machines: 3})
	monitors := r.monitors()
	first := r.switchOff(cell.Kill, monitors[2])
	r.awaitAbsence(monitors[2])
	second := r.switchOff(cell.Kill, monitors[0])
	r.heal(first...)
	r.awaitWaiting(1, monitors[0].Machine, "`ledgerline admit`")
	if status := r.Status(); hasAlarm(status, "lost disk") {
		t.Errorf("no disk was lost, but the alarms are %q", status.Alarms)
	}
	r.admit()
	r.serve()
	r.heal(second...)
	r.serve()
}

// The leader stays away, so only the wardens can admit the others.
func TestAWardenVouchesForAMonitorThatKeptItsFolder(t *testing.T) {
	r := start(t, setup{})
	monitors := r.monitors()
	var outages []int
	for _, monitor := range monitors {
		outages = append(outages, r.inject(cell.On(cell.Kill, monitor.ID).Lasting(untilHealed)))
	}
	r.await("the cell to have no leader", func(s cell.Status) bool { return s.Stale })
	r.heal(outages[1:]...)
	r.serve()
	r.heal(outages[0])
}

func TestTwoEmptyMonitorsDoNotAdmitEachOther(t *testing.T) {
	r := start(t, setup{})
	monitors := r.monitors()
	var outages []int
	for _, monitor := range monitors[1:] {
		outages = append(outages, r.inject(cell.On(cell.Kill, monitor.ID).Lasting(untilHealed)))
	}
	r.await("the cell to have no leader", func(s cell.Status) bool { return s.Stale })
	for _, monitor := range monitors[1:] {
		r.must(os.RemoveAll(filepath.Join(monitor.Dir, "raft")))
	}
	r.heal(outages...)
	r.await("both to say so", func(s cell.Status) bool {
		return strings.Count(strings.Join(s.Alarms, "\n"), "has an empty log") == 2
	})
	r.expectNoLeader()
	r.admit("--accept-loss") // the leader's log is current
	r.serve()
}

func TestFourOrFiveMonitorsServeWithAMachineAwayAndADiskRolledBack(t *testing.T) {
	t.Parallel()
	for _, machines := range []int{4, 5} {
		t.Run(fmt.Sprint(machines), func(t *testing.T) {
			r := start(t, setup{machines: machines})
			monitors := r.monitors()
			if len(machinesOf(monitors)) != machines {
				t.Fatalf("the monitors are on %v", machinesOf(monitors))
			}
			oldDisk := r.inject(cell.OnMachine(cell.RollBack, monitors[1].Machine))
			r.serve()
			absence := r.switchOff(cell.Kill, monitors[0])
			r.heal(oldDisk)
			r.serve()
			r.heal(r.switchOff(cell.Kill, monitors[1:]...)...)
			r.serve()
			r.heal(absence...)
		})
	}
}

// No gateway has heard a leader since the power cut, so none knows of the revocation.
func TestARevokedAdministratorAdmitsNobody(t *testing.T) {
	r := start(t, setup{machines: 3})
	folder := filepath.Join(t.TempDir(), "former")
	r.ledgerline("cert", "issue", "--dir", r.inCell(), "--admin", "--out", folder, "former")
	former := filepath.Join(folder, "client.toml")
	r.ledgerline("cert", "revoke", filepath.Join(folder, "certificate.pem"))
	r.serve()
	monitors := r.monitors()
	off := r.switchOff(cell.Kill, monitors...)
	r.heal(off[1:]...)
	r.awaitWaiting(2, monitors[0].Machine, "`ledgerline admit`")
	printed, err := exec.Command(filepath.Join(programs, "ledgerline"), "--config", former, "admit").CombinedOutput()
	if err == nil || !strings.Contains(string(printed), "revoked") {
		t.Errorf("the command ended with %v: %s", err, printed)
	}
	r.expectNoLeader()
	r.heal(off[0])
}
