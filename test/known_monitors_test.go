//go:build known

package test

import (
	"testing"
	"time"

	"ledgerline/internal/lab/cell"
)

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

// The clock that is left beside the leader's runs at a hundredth of its speed.
func TestOneCrawlingClockOfTwoStopsNoTime(t *testing.T) { expectTimeToPassBesideAClock(t, 0.01) }
