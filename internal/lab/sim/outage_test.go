package sim

import (
	"testing"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/fault"
)

// Each of these once left a cell on real processes without three votes for over 5 s (journal/long-outages.md).
const outageSpan = 7 * time.Second

func (c cast) restartEveryMachine() {
	const span = 300 * time.Millisecond
	for _, m := range c.machines {
		c.switchOff(m, span, true)
	}
	c.runUntil(c.now + span)
}

func (c cast) pauseSeat(seat *site) {
	c.trouble(outageSpan, seat)
	c.freeze(outageSpan, seat)
}

// expectNewLeader lets time pass until the views from before a restart are out of date.
func (c cast) expectNewLeader() {
	term := c.oracle.view.Term
	for end := c.now + 2*time.Second; c.broken == nil && c.oracle.view.Term == term; {
		c.runUntil(c.now + lookEvery)
		if c.now > end {
			c.violate(Serves, "no monitor leads")
		}
	}
}

func TestThreeVoteSoonAfterFaultsThatOverlap(t *testing.T) {
	for name, faults := range map[string]func(cast) (lost []*site){
		"a seat is cut off across a restart": func(c cast) []*site {
			others := without(c.sites, c.seats[0])
			c.trouble(outageSpan, c.seats[0])
			c.sever(outageSpan, c.seats[:1], others)
			c.sever(outageSpan, others, c.seats[:1])
			c.restartEveryMachine()
			return c.seats[:1]
		},
		"a seat sends everything a second late": func(c cast) []*site {
			c.trouble(outageSpan+time.Second, c.seats[0])
			c.set(fault.Setting{Kind: fault.Dawdle, Span: time.Second}, outageSpan, c.seats[0])
			return c.seats[:1]
		},
		"two seats restart with no store": func(c cast) []*site {
			c.awaitForgetting()
			for _, seat := range c.seats[:2] {
				c.stop(seat)
				seat.disk = newDisk()
				seat.diskHarmed = true
				c.trouble(outageSpan, seat)
				c.sever(outageSpan, c.sitesOf(node.Executor), []*site{seat}) // its resync takes long
			}
			c.restartEveryMachine()
			return c.seats[:2]
		},
		"only a dead and a paused seat could give the successor its checkpoint": func(c cast) []*site {
			c.pauseSeat(c.seats[0])
			c.runUntil(c.now + 200*time.Millisecond)
			c.keepDown(outageSpan, c.seats[1])
			return c.seats[:2]
		},
		"a second seat pauses, and the first one's successor dies": func(c cast) []*site {
			first := c.holder(0)
			second := c.holder(1)
			c.pauseSeat(first)
			c.runUntil(c.now + 1300*time.Millisecond)
			c.pauseSeat(second)
			for end := c.now + restoreLimit; c.holder(0) == first && c.now < end; {
				c.runUntil(c.now + lookEvery)
			}
			successor := c.holder(0)
			c.keepDown(outageSpan, successor)
			return []*site{second, successor}
		},
	} {
		t.Run(name, func(t *testing.T) {
			stage(t, func(c cast) {
				c.expectThreeVotes(faults(c)...)
				c.runUntil(c.now + outageSpan)
			})
		})
	}
}

func TestASeatThatIsAFifthOfASecondSlowStillVotes(t *testing.T) {
	stage(t, func(c cast) {
		c.set(fault.Setting{Kind: fault.Dawdle, Span: 200 * time.Millisecond}, outageSpan, c.seats[0])
		c.stop(c.leader)
		c.expectNewLeader()
		c.expectThreeVotes()
		for end := c.now + outageSpan; c.broken == nil && c.now < end; {
			c.runUntil(c.now + lookEvery)
			if c.oracle.view.Voting < wire.SeatCount {
				c.violate(Restored, "%d seats vote", c.oracle.view.Voting)
			}
		}
	})
}
