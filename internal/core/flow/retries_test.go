package flow

import (
	"fmt"
	"testing"

	"ledgerline/internal/core/node"
)

// outages hold up a load for a time, after which all that has gathered comes at once.
var outages = map[string]func(c *cell, length node.Ticks, offered uint32){
	"an election": func(c *cell, length node.Ticks, offered uint32) {
		c.clock += length.Duration()
		c.elect()
		c.run(2)
		c.run(1, load(offered*uint32(length)))
	},
	"a pause of the leader": func(c *cell, length node.Ticks, offered uint32) {
		c.clock += length.Duration()
		c.run(2)
		c.run(1, load(offered*uint32(length)))
	},
	// Its clients keep what is refused for want of a majority.
	"no majority": func(c *cell, length node.Ticks, offered uint32) {
		capacity := c.capacity
		c.capacity = 0
		c.run(length)
		c.capacity = capacity
		c.run(2*node.Tenth, load(offered+offered*uint32(length)/uint32(2*node.Tenth)))
	},
	"a stall of the seats": func(c *cell, length node.Ticks, offered uint32) {
		capacity := c.capacity
		c.capacity = 0
		c.run(length, load(offered))
		c.capacity = capacity
	},
}

// A machine that was killed a while ago trails as a liar does (journal/refusals-that-feed-themselves.md).
func TestALoadWithinTheRatingIsNotRefusedForTheBurstAfterAnOutage(t *testing.T) {
	for name, outage := range outages {
		for how, trail := range trailers {
			for _, offered := range []uint32{900, 1000} {
				t.Run(fmt.Sprint(name, ", ", how, ", at ", offered), func(t *testing.T) {
					for _, length := range []node.Ticks{3 * node.Tenth, 8 * node.Tenth, node.Second, 2 * node.Second} {
						c := newCell(1500)
						c.retries, c.latency = true, 3
						c.run(2*node.Second, load(offered))
						trail(c)
						outage(c, length, offered)
						if length >= node.Second { // nothing waits for that long
							c.run(2*node.Second, load(offered))
						}
						if o := c.run(4*node.Second, load(offered)); len(o.refused) > 0 {
							t.Errorf("after %v it refused %v, and did %v", length.Duration(), o.refused, o.done)
						}
					}
				})
			}
		}
	}
}

// Each of these can cause refusals, which must end when it is no longer believed.
func TestRetriesDoNotTurnAnotherReasonToWaitIntoAnOverload(t *testing.T) {
	for name, lasts := range map[string]func(c *cell, lasts bool){
		"a successor": func(c *cell, lasts bool) { c.successorTrails = lasts },
		"two lag":     func(c *cell, lasts bool) { c.twoLag = lasts },
		"all crawl":   func(c *cell, lasts bool) { c.capacity = map[bool]uint32{true: 200, false: 1500}[lasts] },
	} {
		for how, trail := range trailers {
			for _, offered := range []uint32{900, 1000} {
				c := newCell(1500)
				c.retries, c.latency = true, 3
				trail(c)
				c.run(2*node.Second, load(offered))
				lasts(c, true)
				c.run(2*node.Second, load(offered))
				lasts(c, false)
				c.run(mostShortfall+node.Second, load(offered))
				if o := c.run(4*node.Second, load(offered)); len(o.refused) > 0 {
					t.Errorf("%s, %s, at %d: refused %v, and did %v", name, how, offered, o.refused, o.done)
				}
			}
		}
	}
}

func TestRetriesDoNotProlongTheRefusalsOfAnOverload(t *testing.T) {
	for name, trail := range trailers {
		for _, offered := range []uint32{900, 1000} {
			t.Run(fmt.Sprint(name, ", at ", offered), func(t *testing.T) {
				c := newCell(1500)
				c.retries = true
				c.run(long, load(3000))
				trail(c)
				c.run(node.Second, load(3000))
				c.run(3*node.Second, load(offered))
				expectNoRefusals(t, c.run(long, load(offered)))
			})
		}
	}
}

func TestAnOverloadOfClientsThatRetryStillWaitsForAnOvertaxedSeat(t *testing.T) {
	c := newCell(1500)
	c.retries, c.thirdCapacity = true, 600
	c.run(long, load(500))
	c.twoLag = true
	c.run(long, load(1500))
	if o := c.run(long, load(1500)); o.longestLag >= behindTicks {
		t.Errorf("it was %d ticks behind", o.longestLag)
	}
}

func TestAStoreThatTrailsLeavesAFullCellItsRating(t *testing.T) {
	c := newCell(1500)
	c.run(long, load(3000))
	c.storeLag = trailStoreLag + 1
	expectShare(t, "the load, of its rating,", c.run(long, load(3000)).done["a"], 1000, 0.98, 1.1)
}

func TestAStoreThatTrailsCostsNothingWhileTwoVariantsLag(t *testing.T) {
	c := newCell(1500)
	c.storeLag = trailStoreLag + 1
	c.run(2*node.Second, load(950))
	c.twoLag = true
	expectNoRefusals(t, c.run(long, load(950)))
}
