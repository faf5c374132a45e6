package logcheck

import (
	"testing"

	"ledgerline/internal/core/node"
)

// A liar and a dead machine explain the silence of b1 and c1, but not that of a1 as well.
func TestALeaderDoesNotWaitForADecommissionedExecutorThatWaitsForIt(t *testing.T) {
	cell := new(node.Cell)
	for _, id := range []string{"a1", "b1", "c1", "a2", "b2"} {
		cell.Executors = append(cell.Executors, node.Member{ID: id, Variant: id[:1], Machine: id})
	}
	for _, excused := range []bool{false, true} {
		c := New(cell, "m1", 1)
		c.verdicts["a2"] = confirms
		c.verdicts["b2"] = confirms
		c.Excuse("a1", excused)
		for range anyTicks {
			c.Tick(nil)
		}
		if c.Passed() != excused {
			t.Errorf("a1 is excused: %v; the check has passed: %v", excused, c.Passed())
		}
	}
}
