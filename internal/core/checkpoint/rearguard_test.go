package checkpoint_test

import (
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// In a cell that has stopped, such a source never reaches the range's checkpoint, and the resync would wait out its deadline.
func TestAResyncIsNotDelayedByStandbysThatAreHeldBack(t *testing.T) {
	c := newCell(t, "a1", "b1", "c1")
	standbys := []*executor{c.add("a2", habit{flushEvery: 1}), c.add("b2", habit{flushEvery: 1}), c.add("c2", habit{flushEvery: 1})}
	c.forgetThePast()
	for _, e := range standbys {
		e.heldAt = new(c.certified())
	}
	c.churn(2)
	newcomer := c.add("d1", habit{flushEvery: 1})
	c.run(4 * node.Second)
	status := newcomer.status()
	if status.Phase != wire.Status_WHOLE && status.GetProgress().GetRecords() == 0 {
		t.Errorf("it has copied nothing: %v", status)
	}
}
