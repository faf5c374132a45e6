//go:build known

package sim

import (
	"testing"
	"time"

	"ledgerline/internal/fault"
)

// The demotion is in the leader's log and can commit nowhere. Only the term that proposed it may withdraw it.
func TestADemotionThatOutlivesItsTermShutsNobodyOut(t *testing.T) {
	stage(t, func(c cast) {
		const absence, hang = 4 * time.Second, 20 * time.Second
		returns := c.now + absence
		c.part(absence, []*site{c.stale}, without(c.sites, c.stale))
		c.runUntil(c.now + 1500*time.Millisecond)
		ends := c.now + hang
		c.set(fault.Setting{Kind: fault.HungDisk}, hang, c.forgetful)
		c.runUntil(returns - time.Second)
		c.stop(c.leader)
		c.runUntil(returns)
		c.expectService(2 * restoreLimit)
		c.runUntil(ends)
	})
}
