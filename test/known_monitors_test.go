//go:build known

package test

import (
	"testing"
	"time"

	"ledgerline/internal/fault"
	"ledgerline/internal/lab/cell"
	"ledgerline/meta"
)

// docs/PROMISES.md: "One bad clock can neither stop wall time nor push it ahead", and "Leases and sessions do expire."
// One follower is away, and the clock of the other stands still.
func TestOneStoppedClockOfTwoStopsNoTime(t *testing.T) {
	const wait = 10 * time.Second
	r := start(t, setup{})
	defer r.abandon()
	followers := r.awaitWhole().With("follower")
	r.inject(cell.On(cell.Kill, followers[0].ID).Lasting(untilHealed))
	r.serve()
	r.inject(cell.On(fault.ClockRate, followers[1].ID)) // at a rate of 0
	time.Sleep(time.Second)
	session := r.do(meta.Request{Op: meta.OpOpenSession, TTL: 1000}).Session
	first := r.cellTime()
	time.Sleep(wait)
	if passed := r.cellTime().Sub(first); passed < wait/2 {
		t.Errorf("in %v, the cell's wall time moved by %v", wait, passed)
	}
	if _, err := r.client.Do(r.patiently(), &meta.Request{Op: meta.OpKeepAlive, Session: session}); err == nil {
		t.Errorf("a session of 1 s is still alive after %v, in a cell that answers; the status: %v", wait, r.Status())
	}
}

// One machine is away and demoted. The other two lose their power together, and one of them
// its disk. In the control, both disks survive.
func TestAPowerCutThatCostsADiskNeedsNoOperator(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"control", "lost disk"} {
		t.Run(name, func(t *testing.T) {
			r := startQuietCell(t, setup{machines: 3})
			monitors := r.monitors()
			r.switchOff(cell.Kill, monitors[2])
			r.awaitDemotion(monitors[2])
			demandService(r, r.client, "with one machine away")
			off := r.switchOff(cell.Kill, monitors[:2]...)
			if name != "control" {
				off = append(off, r.switchOff(cell.WipeDisk, monitors[1])...)
			}
			r.heal(off...)
			if _, err := createsWithin(r.client, 40*time.Second); err != nil {
				t.Errorf("40 s after the power came back, writes fail with %v; alarms %q", err, r.Status().Alarms)
			}
		})
	}
}

// One follower's disk takes 0.85 s for a sync, which is just over the longest wait between two
// campaigns. With the other follower gone the cell still serves (the control). It must also with the leader gone.
func TestAnElectionEndsBesideOneSlowDisk(t *testing.T) {
	t.Parallel()
	for name, gone := range map[string]int{"control": 2, "leader": 0} {
		t.Run(name, func(t *testing.T) {
			r := startQuietCell(t, setup{})
			monitors := r.monitors()
			r.awaitEffect(r.inject(cell.On(fault.SlowSyncs, monitors[1].ID).By(850 * time.Millisecond)))
			r.inject(cell.On(cell.Kill, monitors[gone].ID).Lasting(untilHealed))
			time.Sleep(time.Second)
			began := time.Now()
			if _, err := createsWithin(r.client, 60*time.Second); err != nil {
				t.Fatalf("for a minute every write failed, the last with %v\n%v", err, r.Status())
			}
			t.Logf("a write was confirmed after %v", time.Since(began))
		})
	}
}

// The leader's machine is cut off from the other two, though not from the administrator, while those
// restart. The other two monitors are a majority, and wait for "ledgerline admit".
func TestAdmitReachesTheMonitorsThatWait(t *testing.T) {
	r := startQuietCell(t, setup{machines: 3})
	status, monitors := r.awaitWhole(), r.monitors()
	off := r.switchOff(cell.Kill, monitors[1:]...)
	r.inject(cell.OnMachine(cell.Partition, monitors[0].Machine).Lasting(untilHealed))
	time.Sleep(time.Second)
	r.heal(off...)
	time.Sleep(5 * time.Second)
	var printed string
	var err error
	for range 10 {
		if printed, err = r.tryAdmit(); err == nil {
			return
		}
		time.Sleep(time.Second)
	}
	shown, _ := r.command("status")

	r.inject(cell.On(cell.Kill, gatewayOfMachine(status, monitors[0].Machine).ID).Lasting(untilHealed))
	time.Sleep(time.Second)
	if _, err := r.tryAdmit(); err != nil {
		t.Skip("the cell takes no admission in this state at all")
	}
	t.Errorf("admit was refused ten times, and accepted once the cut-off gateway was stopped.\nadmit said: %sstatus said: %.400s", printed, shown)
}
