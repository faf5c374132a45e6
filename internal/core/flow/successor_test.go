package flow

import (
	"testing"

	"ledgerline/internal/core/node"
)

// The load is a twelfth of the rating, so no fixed part of that would help.
func TestASuccessorIsWaitedForAtItsOwnPaceAtAnyLoad(t *testing.T) {
	c := newCell(1500)
	offers := []offer{load(76), {"modest", 4, 1}, {"renewals", 4, 1}}
	c.run(long, offers...)
	c.thirdCapacity = 42
	c.run(node.Second, offers...)
	c.successorTrails = true
	first := c.run(3*node.Second, offers...)
	o := c.run(long, offers...)
	expectShare(t, "the load", o.done["a"]+o.done["modest"]+o.done["renewals"], c.thirdCapacity, 0.9, 1.05)
	if o.longestLag >= behindTicks || first.refused["modest"]+first.refused["renewals"]+o.refused["modest"]+o.refused["renewals"] > 0 {
		t.Errorf("it was %d ticks behind, with %v refused at first, and %v later", o.longestLag, first.refused, o.refused)
	}
	c.thirdCapacity = 100
	c.run(node.Second, offers...)
	expectNoRefusals(t, c.run(long, offers...))
}

func TestALiarCannotProlongTheWaitForASuccessor(t *testing.T) {
	for name, trail := range trailers {
		t.Run(name, func(t *testing.T) {
			c := newCell(1500)
			trail(c)
			c.successorTrails = true
			c.run(2*node.Second, load(950))
			c.successorTrails = false
			c.run(2*node.Second, load(950))
			expectNoRefusals(t, c.run(long, load(950)))
		})
	}
}
