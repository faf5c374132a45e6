//go:build known

package control

import "testing"

// Two seats have outvoted a sound third, and no replay can settle that.
func TestALongLogStillWaitsForAnOperatorToChooseASide(t *testing.T) {
	c := cellOf(t, "a1 b1 c1", "a1 c1: become lying", "run 200ms", "a1 c1: become honest", "b1: restart", "run 120s")
	if len(c.state.Dissents) == 0 || c.state.Trimmed > c.state.Dissents[0].Base {
		t.Fatalf("want a dissent that holds the log: %s", c.status())
	}
	base := c.state.Dissents[0].Base
	c.control.Certifier.MeasureLog(513 << 20)
	c.obey(t, "run 1s")
	if c.state.Trimmed > base {
		t.Errorf("a recovery from the sound store would lose writes: %s", c.status())
	}
}

func TestTwoOfThreeExecutorsServeHoweverLongTheThirdIsAway(t *testing.T) {
	c := cellLongWithoutAnExecutor(32768)
	if c.control.Certifier.Full() {
		t.Error("the log is full, so the cell refuses all requests")
	}
}
