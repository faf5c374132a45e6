//go:build known

package flow

import (
	"testing"

	"ledgerline/internal/core/node"
)

// journal/one-flow-controller.md explains these.

// The two fastest seats do the rating in weight, and the third does a third of that.
func TestAFloodOfUsersGivesWayToAHolderThatCannotDoItsRatedWeight(t *testing.T) {
	for what, cost := range map[string]Cost{"heavy renames": heavyRename, "listings": longListing} {
		c := newCell(ratedCalls)
		c.thirdCapacity = ratedCalls / 3
		c.users = func() { c.flood(100, cost, 10) }
		var behind node.Ticks
		for range 8 * node.Second {
			if c.run(1).longestLag >= behindTicks {
				behind++
			}
		}
		if behind > node.Second {
			t.Errorf("beside %s, the slow holder was behind for %v", what, behind.Duration())
		}
	}
}

func TestWorkWaitsLittleAtTheSeatsOfAFullCellWithSlowDisks(t *testing.T) {
	for _, capacity := range []uint32{20, 100, 800} {
		for _, latency := range []node.Ticks{node.Tenth, 4 * node.Tenth} {
			c := newCell(capacity)
			c.latency = latency
			c.run(long, load(capacity/10))
			c.run(long, load(2*capacity))
			if o := c.run(long, load(2*capacity)); o.longestWait > latency+2*node.Tenth {
				t.Errorf("with a capacity of %d and a latency of %d, work waited %d ticks", capacity, latency, o.longestWait)
			}
		}
	}
}

// The window that a slow sync has opened takes the seats longer than MaxWait, and the leader refuses without regard to names.
func TestASlowSyncInAFullCellCostsALightNameNothing(t *testing.T) {
	const capacity = 10
	offers := []offer{{name: "heavy", weight: 3 * capacity}, {name: "light", weight: 1, gateway: 1}}
	var refused uint32
	for before := node.Ticks(0); before < 4*node.Second; before += node.Second / 4 {
		c := newCell(capacity)
		c.run(before, offers...)
		c.commitTicks = 2 * node.Tenth
		c.latency = 2 * node.Tenth
		refused += c.run(3*node.Second, offers...).refused["light"]
		c.commitTicks = 0
		c.latency = 0
		refused += c.run(4*node.Second, offers...).refused["light"]
	}
	if refused > 0 {
		t.Errorf("the light name was refused a weight of %d", refused)
	}
}
