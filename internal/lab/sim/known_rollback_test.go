//go:build known

package sim

import (
	"slices"
	"testing"
	"time"

	"ledgerline/internal/lab/simdisk"
)

// In both plots, the machines that run are left as a power cut at an earlier moment would have left them.
// The cell has promised to serve after that power cut, and only the machine that is away knows better.

// Nobody says a word: the old logs' marker admits the two monitors.
func TestTwoRolledBackMachinesGiveNoStaleAnswerWhileTheThirdIsAway(t *testing.T) {
	stageOnThreeMachines(t, func(c cast) {
		away := c.stale.machine
		c.switchOff(away, demotionTakes+time.Second, true)
		c.runUntil(c.now + demotionTakes)
		rollBack := c.takeImages(c.leader.machine, c.forgetful.machine)
		c.runUntil(c.now + 5*time.Second)
		c.expectService(time.Second)
		c.cutPowerAndLose(away)
		rollBack()
		c.runUntil(c.now + machineAbsence)
	})
}

// The operator does not know of the rollback, and the other machine that runs was cut off from the last writes.
func TestAnAdmissionAfterAnUnnoticedRollbackLosesNoWrite(t *testing.T) {
	stageOnThreeMachines(t, func(c cast) {
		const cut = 1500 * time.Millisecond
		lagging := c.sitesOn(c.stale.machine)
		c.part(cut, lagging, without(c.sites, lagging...))
		rollBack := c.takeImages(c.forgetful.machine)
		c.expectService(cut - lookEvery)
		c.cutPowerAndLose(c.leader.machine)
		rollBack()
		c.admitUntil(c.now + machineAbsence)
		c.runUntil(c.now + machineAbsence)
	})
}

const machineAbsence = 20 * time.Second

// stageOnThreeMachines runs a plot in the first few cells that have a machine for each monitor.
func stageOnThreeMachines(t *testing.T, plot func(cast)) {
	for seed := range uint64(6) {
		_, err := simulate(seed, plotTrace(t), staged(func(c cast) {
			if len(c.machines) == 3 {
				c.mayElectStale = true
				plot(c)
			}
		}))
		if err != nil {
			t.Error(err)
		}
	}
}

func (c cast) sitesOn(machines ...*machine) []*site {
	return slices.DeleteFunc(slices.Clone(c.sites), func(s *site) bool { return !slices.Contains(machines, s.machine) })
}

// takeImages returns a function that puts some machines' present disks back.
func (c cast) takeImages(machines ...*machine) (rollBack func()) {
	images := map[*site]*simdisk.Disk{}
	for _, s := range c.sitesOn(machines...) {
		images[s] = s.disk.Backup()
	}
	return func() {
		for s, image := range images {
			s.disk = image
			s.diskHarmed = true
		}
	}
}

// cutPowerAndLose is a power cut after which one machine stays away.
func (c cast) cutPowerAndLose(away *machine) {
	c.switchOff(away, machineAbsence, true)
	for _, m := range c.machines {
		if m != away {
			c.switchOff(m, time.Second, true)
		}
	}
}
