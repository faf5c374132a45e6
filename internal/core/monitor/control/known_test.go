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

func TestARottenSeatAndALiarAreFoundThoughTheThirdSeatNeverAnswers(t *testing.T) {
	c := cellOf(t, twoOfEach, "b1: become hung", "a1 c1: become lying", "run 200ms", "a1 c1: become honest", "b1: crash", "run 1s", "b1: restart", "run 10s")
	if c.state.Checkpoint(c.puppet("a2").holds).Round >= c.damagedIn {
		t.Errorf("the rearguard has taken the damage too: %s", c.status())
	}
}
