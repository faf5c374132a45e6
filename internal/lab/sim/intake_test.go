package sim

import (
	"testing"
	"time"

	"ledgerline/internal/core/intake"
	"ledgerline/internal/core/node"
	"ledgerline/meta"
)

// Listings wait in the windows, and heavy requests for a follow-up's turn. The oracle judges each answer.
func TestRequestsThatWaitInAnIntakeOutlastTheLeader(t *testing.T) {
	stage(t, func(c cast) {
		listings, heavy := 2*intake.UserQuota.Bulky, 4*intake.UserQuota.FollowUps
		s, caller := &stream{w: c.world}, meta.Caller{Name: "ada"}
		gateway := c.sitesOf(node.Gateway)[0].running
		send := func(count int, r meta.Request) {
			for range count {
				r.Cursor = c.oracle.sent(&request{Request: r}).serial
				gateway.voter.submit(caller, r, s)
			}
		}
		gateway.after(0, func() {
			send(listings, meta.Request{Op: meta.OpList, Path: "/", Limit: 2})
			send(heavy, meta.Request{Op: meta.OpStat, Path: "/", Flags: meta.Heavy})
		})
		c.runUntil(c.now + c.between(0, 3*time.Millisecond))
		c.trouble(restoreLimit, c.leader)
		c.stop(c.leader)
		c.runUntil(c.now + restoreLimit)
		account := gateway.voter.connect(caller).account
		if s.answered == 0 || s.answered+s.refused != listings+heavy || account.Calls.Load()|account.CallBytes.Load() != 0 {
			c.violate(Serves, "%d were answered and %d refused, and %d still count against their caller", s.answered, s.refused, account.Calls.Load())
		}
	})
}
