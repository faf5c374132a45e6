package sim

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// Two seats are all that is left of the executors, so the log cannot be trimmed. A resync
// needs new checkpoints, of which a full cell cuts none until somebody is there to use them.
func TestAFullCellRefusesWithAnAlarmAndIsWholeAfterAnEmptyReturn(t *testing.T) {
	const bound, filling, refusing, mending = 16, 16 * time.Second, 3 * time.Second, 20 * time.Second
	stage(t, func(c cast) {
		// The first seats may share a machine for a moment. With only those, the log rightly stays untrimmed for good.
		for range 10 {
			a, b, d := c.seats[0].machine, c.seats[1].machine, c.seats[2].machine
			if len(c.machines) < len(c.seats) || a != b && b != d && a != d {
				break
			}
			c.runUntil(c.now + time.Second)
			c = castOf(c.world)
		}
		full := func() bool {
			return slices.ContainsFunc(c.oracle.view.Alarms, func(alarm string) bool { return strings.Contains(alarm, "for the log to be trimmed") })
		}
		c.world.cell.MaxUntrimmed = bound
		absent := c.seats[0]
		c.keepDown(filling+refusing, absent)
		for _, standby := range c.standbys {
			c.keepDown(filling+refusing+mending, standby)
		}
		absent.disk = newDisk()
		absent.diskHarmed = true
		c.runUntil(c.now + 2*time.Second)
		c.expectService(time.Second)
		c.runUntil(c.now + filling - 3*time.Second)

		confirmed, certified := c.oracle.confirmed, c.oracle.view.Certified
		c.runUntil(c.now + refusing - lookEvery)
		if !full() || c.oracle.confirmed != confirmed || c.oracle.view.Certified != certified {
			c.violate(Truthful, "a full cell has no alarm, or goes on growing\nThe last view: %v", c.oracle.view)
		}

		c.runUntil(c.now + mending - 2*time.Second)
		c.expectService(time.Second)
		if full() || c.oracle.view.Voting != 3 {
			c.violate(Recovers, "the executor that returned has not mended the cell\nThe last view: %v", c.oracle.view)
		}
		c.runUntil(c.now + 2*time.Second)
		c.world.cell.MaxUntrimmed = 0
	})
}
