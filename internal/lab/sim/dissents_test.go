package sim

import (
	"testing"
	"time"

	"ledgerline/internal/core/wire"
	"ledgerline/internal/fault"
)

// The oracle holds every replay to the certified history.
func TestReplaysSettleALiarsDissentWithoutAnOperator(t *testing.T) {
	for name, lag := range map[string]time.Duration{"a prompt lie": 0, "a late one": 600 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			stage(t, func(c cast) {
				c.awaitForgetting() // the first seats have then moved to where they stay
				liar := c.holder(0)
				liar.lied = true
				c.set(fault.Setting{Kind: fault.Lag, Span: lag}, 2*time.Second, liar)
				c.set(fault.Setting{Kind: fault.LieWrites}, 2*time.Second, liar)
				c.expectThreeVotes(liar)
				c.expectService(2 * time.Second)
				if c.result.Counts["dissents closed"] == 0 {
					c.violate(Recovers, "no replay has ended the dissent\nThe last view: %v", c.oracle.view)
				}
			})
		})
	}
}

// The rounds just after the admission lack the absent machine's vote, and a leap is among them.
func TestAReplayPassesTheLeapOfAnAdmission(t *testing.T) {
	stageMachines(t, func(c cast) {
		const absence = 10*time.Second + 2*breakLasts
		boots := c.now + absence
		c.cutPowerOfAll(absence)
		c.admitUntil(boots - 5*time.Second)
		c.runUntil(boots - time.Second)
		for _, member := range c.oracle.view.Members {
			if member.Role == wire.Member_REBUILDING && member.Replay != nil && member.Replay.Base+30 < c.oracle.view.Certified {
				c.violate(Recovers, "the replay by %s stands still\nThe last view: %v", member.Id, c.oracle.view)
			}
		}
		c.runUntil(boots)
	})
}
