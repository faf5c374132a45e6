//go:build known

package control

import "testing"

// This is a limit: TestTwoSeatsThatAgreeFalselyAreBelievedUntilTheThirdSpeaks shows the two histories that nobody can tell apart.
func TestARottenSeatAndALiarGiveNoWrongAnswer(t *testing.T) {
	c := cellOf(t, threeVariants, "a1 c1: become lying", "run 200ms")
	if c.judge.Settled() >= c.damagedIn {
		t.Errorf("round %d was answered falsely", c.damagedIn)
	}
}

// This is a limit: TestALoneReplayThatDiffersKeepsItsStoreAndStopsNoWrite shows the two histories that nobody can tell apart.
func TestARottenSeatAndALiarStopWritesThoughNoThirdVariantCanReplay(t *testing.T) {
	c := cellOf(t, oneSpareEach, "c2: become lying", "b1: become hung", "a1 c1: become lying", "run 200ms", "a1 c1: become honest", "b1: crash", "run 35s")
	if !c.state.HistoryIsTied() {
		t.Errorf("writes go on: %s", c.status())
	}
}
