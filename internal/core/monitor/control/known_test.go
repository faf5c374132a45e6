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
