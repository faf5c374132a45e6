//go:build known

package control

import "testing"

// No copy from before the lie is left to replay it, and the liar tells no other.
func TestALieThatNoCopyCanReplayNeedsNoOperator(t *testing.T) {
	c := cellOf(t, "a1 b1 c1", "c1: become lying", "run 200ms", "c1: restart", "run 120s")
	if len(c.control.View().Alarms) > 0 {
		t.Errorf("one liar still needs an operator: %s", c.status())
	}
}

func TestALiarAboutAReadNeedsNoRoomForASecondStore(t *testing.T) {
	c := slowSweep(t, threeVariants)
	c.obey(t, "ask", "round", "c1: dissent a1 b1", "run 10s")
	if !c.mayDelete("c1") {
		t.Errorf("without that room its rebuild waits for a whole sweep: %s", c.status())
	}
}
