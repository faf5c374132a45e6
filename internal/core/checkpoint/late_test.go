package checkpoint_test

import (
	"testing"

	"ledgerline/internal/core/wire"
)

// delayRanges has each answer arrive some checkpoints late. The function that it returns passes one checkpoint.
func delayRanges(c *cell, by func() uint64) (pass func()) {
	due := map[uint64][]func(){}
	c.delays = func(_ *executor, deliver func()) {
		at := c.certified() + by()
		due[at] = append(due[at], deliver)
	}
	return func() {
		for _, deliver := range due[c.certified()] {
			deliver()
		}
		c.churn(1)
	}
}

func TestAStoreDoesNotWaitForARangeThatIsLate(t *testing.T) {
	c := newCell(t, "a1", "b1", "c1")
	c.forgetThePast()
	pass := delayRanges(c, func() uint64 { return 3 })
	e := c.add("d1", habit{flushEvery: 1})
	for e.Durable(c.certified()) == nil || e.status().Applied == 0 {
		pass()
		if s := e.status(); s.Phase == wire.Status_REBUILDING && s.Applied < c.certified() {
			t.Fatalf("it is at checkpoint %d of %d", s.Applied, c.certified())
		}
	}
}

// The cell fails the test if the newcomer is ever whole with another state. Some ranges are later than the changes stay in memory.
func TestLateRangesLeaveTheCellsStateWheneverThePowerIsCut(t *testing.T) {
	for _, h := range []habit{{1, false}, {3, true}} {
		for cutAfter := range 30 {
			c := newCell(t, "a1", "b1", "c1")
			c.forgetThePast()
			pass := delayRanges(c, func() uint64 { return c.random.Uint64N(10) })
			e := c.add("d1", h)
			for range cutAfter {
				pass()
			}
			c.cutPower(e)
			for e.Durable(c.certified()).GetNumber() != c.certified() {
				pass()
			}
		}
	}
}
