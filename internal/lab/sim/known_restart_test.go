//go:build known

package sim

import (
	"slices"
	"testing"
	"time"

	"ledgerline/internal/core/node"
)

// J63: see journal/bugs/J63-a-restart-beside-an-absent-monitor.md.
func TestAWardensRestartBesideAnAbsentMachineNeedsNoOperator(t *testing.T) {
	stageMachines(t, func(c cast) {
		c.switchOff(c.stale.machine, machineAbsence, true)
		c.expectService(breakLasts)
		c.switchOff(c.forgetful.machine, time.Second, true)
		c.runUntil(c.now + time.Second)
		c.expectService(2 * breakLasts)
		c.runUntil(c.now + machineAbsence)
	})
}

// J78: see journal/bugs/J78-a-silent-liar-after-a-reboot.md.
func TestAllMonitorsRebootBesideADeadSeatAndASilentLiar(t *testing.T) {
	stage(t, func(c cast) {
		const span = 3 * breakLasts
		term := c.oracle.view.Term
		liars := slices.DeleteFunc(c.sitesOf(node.Executor), func(e *site) bool { return e.Variant != c.seats[0].Variant })
		c.part(span, liars, c.sites)
		c.keepDown(span, c.seats[1])
		for _, monitor := range c.sitesOf(node.Monitor) {
			c.stop(monitor)
			monitor.note = note{}
		}
		c.awaitLeaderAfter(term, breakLasts)
		c.runUntil(c.now + span)
	})
}
