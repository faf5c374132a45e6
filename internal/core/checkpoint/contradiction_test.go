package checkpoint_test

import "testing"

// The certificate that contradicted it is long forgotten, so it does not come again. The monitors decommission a store that says it is stranded.
func TestAStoreThatContradictedTheLogIsNotGivenUpAfterARestart(t *testing.T) {
	c := newCell(t, "a1", "b1", "c1")
	witness := c.add("a2", habit{flushEvery: 1})
	c.churn(5)
	c.awaitCurrent(witness)
	witness.NoteOffChain()
	witness.away = true
	c.forgetThePast()
	witness.away = false
	c.churn(20)
	if status := witness.status(); !status.OffChain || status.Stranded {
		t.Fatalf("before the restart, its status is %v", status)
	}

	c.cutPower(witness)
	c.churn(20)
	if witness.status().Stranded {
		t.Error("the store that contradicted the log asks to be rebuilt")
	}
}

func TestAStoreThatFollowsTheLogAgainForgetsTheContradiction(t *testing.T) {
	c := newCell(t, "a1", "b1", "c1")
	witness := c.add("a2", habit{flushEvery: 1})
	c.awaitCurrent(witness)
	witness.NoteOffChain()
	c.churn(5)
	c.cutPower(witness)
	if witness.status().OffChain {
		t.Error("it has applied later checkpoints, and still says that it contradicts the log")
	}
}
