//go:build known

package sim

import (
	"slices"
	"testing"
	"time"

	"ledgerline/internal/core/node"
)

// The three that meet cannot tell this from a power cut with one machine away: see journal/bugs/MON3-four-monitors-and-two-rollbacks.md.
func TestFourMonitorsLoseNoWriteToTwoRollbacksWhileItsThirdHolderIsAway(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		w := newWorld(seed, nil)
		w.monitors = 4
		_, err := w.simulate(func(w *world) {
			c := calmCast(w)
			others := slices.DeleteFunc(w.sitesOf(node.Monitor), func(m *site) bool { return m == c.leader || m == c.forgetful || m == c.stale })
			holder := others[0]
			if len(c.machines) < 4 {
				return
			}
			c.mayElectStale = true
			c.switchOff(c.stale.machine, 2*restoreLimit+time.Second, true)
			backAt := c.now + 2*restoreLimit + time.Second
			rollBack := c.takeImages(c.leader.machine, c.forgetful.machine)
			c.runUntil(backAt - time.Second)
			c.switchOff(holder.machine, machineAbsence, true)
			c.switchOff(c.leader.machine, time.Second, true)
			c.switchOff(c.forgetful.machine, time.Second, true)
			rollBack()
			c.runUntil(c.now + machineAbsence - time.Second)
		})
		if err != nil {
			t.Error(err)
		}
	}
}
