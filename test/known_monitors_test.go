//go:build known

package test

import (
	"testing"
	"time"

	"ledgerline/internal/lab/cell"
)

// One machine is away. The other two lose their power together, and one of them
// its disk. In the control, both disks survive. The operator will run `admit`, but not `recover`.
func TestAPowerCutThatCostsADiskNeedsNoRecovery(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"control", "lost disk"} {
		t.Run(name, func(t *testing.T) {
			r := startQuietCell(t, setup{machines: 3})
			monitors := r.monitors()
			r.switchOff(cell.Kill, monitors[2])
			r.awaitAbsence(monitors[2])
			demandService(r, r.client, "with one machine away")
			off := r.switchOff(cell.Kill, monitors[:2]...)
			if name != "control" {
				off = append(off, r.switchOff(cell.WipeDisk, monitors[1])...)
			}
			r.heal(off...)
			r.awaitWaiting(2, monitors[2].Machine, "`ledgerline ")
			t.Log(r.tryAdmit())
			if _, err := createsWithin(r.client, 40*time.Second); err != nil {
				t.Errorf("40 s after the power came back, writes fail with %v; alarms %q", err, r.Status().Alarms)
			}
		})
	}
}

// The clock that is left beside the leader's runs at a hundredth of its speed.
func TestOneCrawlingClockOfTwoStopsNoTime(t *testing.T) { expectTimeToPassBesideAClock(t, 0.01) }
