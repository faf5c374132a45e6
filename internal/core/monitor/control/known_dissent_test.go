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
