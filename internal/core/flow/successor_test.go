package flow

import (
	"testing"

	"ledgerline/internal/core/node"
)

func TestASuccessorIsWaitedForWithinTheRatingButOnlyOnTheLoan(t *testing.T) {
	c := newCell(1500)
	offers := []offer{load(850), {"modest", 20, 1}, {"renewals", 20, 1}}
	c.run(long, offers...)
	c.slowestLag, c.successorTrails = trailing, true
	o := c.run(long, offers...)
	expectShare(t, "at first the load, of its rating,", o.done["a"]+o.done["modest"], 1000, 0.25, 0.5)
	delete(o.refused, "a")
	expectNoRefusals(t, o)
	c.run(long, offers...)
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
