package flow

import (
	"testing"

	"ledgerline/internal/core/node"
)

// A window that the liar has kept small is full for a moment whenever it lets go, which must not pass for a new sign.
func TestALiarCannotKeepAShortfallAliveByTrailingInFits(t *testing.T) {
	for _, latency := range []node.Ticks{0, 3, 10} {
		for _, on := range []node.Ticks{3, 40} {
			for _, off := range []node.Ticks{5, 12, 60} {
				c := newCell(500)
				c.latency = latency
				c.run(long, load(900))
				c.capacity = 1200
				for began := c.now; c.now-began < long+lingerTicks+node.Tenth; {
					c.slowestLag = trailing
					c.run(on, load(900))
					c.slowestLag = 0
					c.run(off, load(900))
				}
				if c.gate.Starved() {
					t.Errorf("with a latency of %d, it lasts if the liar trails for %d ticks and then lets go for %d", latency, on, off)
				}
			}
		}
	}
}

// A lying holder need only trail until its cold challenger slips.
func TestBeliefInAMomentOfTwoVariantsLagMustBeEarnedBack(t *testing.T) {
	c := newCell(1500)
	var o outcome
	for range 4 {
		c.twoLag = true
		c.run(1, load(900))
		c.twoLag, c.storeLag = false, trailStoreLag+1
		o = c.run(long, load(900))
	}
	expectShare(t, "the load", o.done["a"], 900, 0.95, 1.05)
}

// Two seats were on a slow machine, and one has been moved.
func TestAShortfallEndsWithTheHoldersThatShowedIt(t *testing.T) {
	c := newCell(300)
	c.thirdCapacity = 200
	c.run(long, load(900))
	for c.gate.brake.shortfall.left < mostShortfall/2 {
		c.run(1, load(900))
	}
	c.capacity = 1500
	c.holders++
	c.run(node.Second, load(900))
	expectNoRefusals(t, c.run(long, load(900)))
}
