package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/lab/simdisk"
)

// In these plots, the machines that run are left as a power cut at an earlier moment would have left them.

// Nobody says a word, so the two wait for the third, which knows better.
func TestTwoRolledBackMachinesGiveNoStaleAnswerWhileTheThirdIsAway(t *testing.T) {
	stageOnThreeMachines(t, func(c cast) {
		away := c.stale.machine
		c.switchOff(away, longAbsence+time.Second, true)
		c.runUntil(c.now + longAbsence)
		rollBack := c.takeImages(c.leader.machine, c.forgetful.machine)
		c.runUntil(c.now + 5*time.Second)
		c.expectService(time.Second)
		c.cutPowerAndLose(away)
		rollBack()
		c.runUntil(c.now + machineAbsence)
	})
}

// rollBackUnnoticed leaves the last writes only on the machine that is away. One of the others was cut off from them.
func (c cast) rollBackUnnoticed() {
	const cut = 1500 * time.Millisecond
	lagging := c.sitesOn(c.stale.machine)
	c.part(cut, lagging, without(c.sites, lagging...))
	rollBack := c.takeImages(c.forgetful.machine)
	c.expectService(cut - lookEvery)
	c.cutPowerAndLose(c.leader.machine)
	rollBack()
}

func TestAnUnnoticedRollbackLosesNoWriteUnlessAnOperatorDeniesIt(t *testing.T) {
	stageOnThreeMachines(t, func(c cast) {
		c.rollBackUnnoticed()
		c.runUntil(c.now + machineAbsence)
	})
}

const machineAbsence = 20 * time.Second

// stageOnThreeMachines runs a plot in the first few cells that have a machine for each monitor. The cell must
// then become healthy. Only if two machines were rolled back may it instead find its log stale, and ask for a recovery.
func stageOnThreeMachines(t *testing.T, plot func(cast)) {
	t.Parallel()
	for seed := range uint64(6) {
		_, err := simulate(seed, plotTrace(t), func(w *world) {
			c := calmCast(w)
			if len(c.machines) != 3 {
				return
			}
			c.mayElectStale = true
			plot(c)
			c.ends = c.now
			c.runUntil(c.now + 2*time.Second)
			stale := slices.ContainsFunc(c.oracle.view.Alarms, func(alarm string) bool { return strings.Contains(alarm, "`ledgerline recover`") })
			if !stale || !c.leader.diskHarmed {
				w.awaitCalm()
			}
		})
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
