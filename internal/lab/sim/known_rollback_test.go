//go:build known

package sim

import (
	"testing"
	"time"
)

// No cell can tell either of these from a power cut: see journal/no-demotion.md.

// The operator does not know of the rollback.
func TestAnAdmissionAfterAnUnnoticedRollbackLosesNoWrite(t *testing.T) {
	stageOnThreeMachines(t, func(c cast) {
		c.rollBackUnnoticed()
		c.admitUntil(c.now + machineAbsence)
		c.runUntil(c.now + machineAbsence)
	})
}

// The third machine is away from before the images until after the rollback.
func TestARollbackOfEveryMachineThatHeldAWriteLosesNothing(t *testing.T) {
	stageOnThreeMachines(t, func(c cast) {
		c.switchOff(c.stale.machine, machineAbsence, true)
		rollBack := c.takeImages(c.leader.machine, c.forgetful.machine)
		c.expectService(2 * restoreLimit)
		c.switchOff(c.leader.machine, time.Second, true)
		c.switchOff(c.forgetful.machine, time.Second, true)
		rollBack()
		c.runUntil(c.now + machineAbsence)
	})
}
