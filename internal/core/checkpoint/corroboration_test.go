package checkpoint_test

import "testing"

// Every copy of a third variant is away. The cell fails the test if the newcomer is ever whole with the altered record.
func TestARottenCopyAndALiarCannotMisleadAResyncThatOnlyTwoVariantsServe(t *testing.T) {
	c := newCell(t, "a1", "b1", "c1")
	c.forgetThePast()
	alter(t, c.executors[0], key(tables[0], numbers))
	alter(t, c.executors[2], key(tables[0], numbers))
	c.executors[1].away = true
	newcomer := c.add("b2", habit{flushEvery: 1})
	c.churn(100)
	if !newcomer.status().AwaitsFellow {
		t.Error("it does not say what it waits for")
	}
}

// No third variant has a copy, so only a2 can tell.
func TestAResyncFromTwoVariantsAsksASecondCopyOfEach(t *testing.T) {
	for _, id := range []string{"b1", "b2", "b3", "b4"} {
		c := newCell(t, "a1", "c1", "a2", "c2")
		c.forgetThePast()
		for _, i := range []int{0, 1, 3} {
			alter(t, c.executors[i], key(tables[0], numbers))
		}
		c.add(id, habit{flushEvery: 1})
		c.churn(100)
	}
}

func TestAResyncThatWaitedForItsFellowEndsWhenThatReturns(t *testing.T) {
	c := newCell(t, "a1", "b1", "c1")
	c.forgetThePast()
	c.executors[1].away = true
	newcomer := c.add("b2", habit{flushEvery: 1})
	c.churn(20)
	c.executors[1].away = false
	c.awaitCurrent(newcomer)
}

// The one that is away may be the liar's.
func TestAResyncDoesNotWaitForAnotherVariant(t *testing.T) {
	c := newCell(t, "a1", "b1", "c1")
	c.forgetThePast()
	c.executors[2].away = true
	c.awaitCurrent(c.add("b2", habit{flushEvery: 1}))
}

// One of the two variants that are away is honest, so to wait for them gives no liar a veto.
func TestAResyncWaitsForAWitnessWhileTwoVariantsAreAway(t *testing.T) {
	for _, rotten := range []bool{true, false} {
		c := newCell(t, "a1", "b1", "c1", "d1")
		c.forgetThePast()
		if rotten {
			alter(t, c.executors[0], key(tables[0], numbers))
			alter(t, c.executors[1], key(tables[0], numbers))
		}
		c.executors[2].away, c.executors[3].away = true, true
		newcomer := c.add("e1", habit{flushEvery: 1})
		c.churn(100)
		if !newcomer.status().AwaitsFellow {
			t.Error("it does not say what it waits for")
		}
		if !rotten {
			c.executors[2].away = false
			c.awaitCurrent(newcomer)
		}
	}
}
