package checkpoint_test

import (
	"testing"

	"ledgerline/internal/core/record"
)

func TestAnExecutorSaysWhileItHasTooManyHoldings(t *testing.T) {
	const limit = 400
	c := newCell(t, "a1", "b1")
	c.memoryBytes = limit << 10
	e := c.add("c1", habit{flushEvery: 1})
	c.awaitCurrent(e)
	change := func(first, end uint64, deleted bool) {
		for ; first < end; first += 10 {
			var changes record.Batch
			for number := first; number < first+10; number++ {
				changes.Add(record.Change{Key: key("hkls"[number%4], number), Deleted: deleted})
			}
			c.cut(changes.Sorted(), nil)
		}
	}
	expect := func(want bool, when string) {
		t.Helper()
		if e.status().ShortOfMemory != want {
			t.Fatalf("%s, it is short of memory: %v", when, !want)
		}
	}
	change(0, limit, false)
	change(0, limit, false)
	expect(false, "at its limit")
	change(limit, limit+limit/8, false)
	expect(true, "an eighth over its limit")
	c.cutPower(e)
	c.churn(2)
	expect(true, "after a restart")
	change(0, limit/8-10, true)
	c.churn(40)
	expect(true, "a little over its limit")
	change(limit/8-10, limit/8, true)
	c.churn(40)
	expect(false, "back at its limit")
}
