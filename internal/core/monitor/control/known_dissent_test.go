//go:build known

package control

import "testing"

func TestTheLogWaitsForAnOperatorToChooseASideWhileItHasRoom(t *testing.T) {
	c := cellOf(t, "a1 b1 c1", "a1 c1: become lying", "run 200ms", "a1 c1: become honest", "b1: restart", "run 120s")
	if len(c.state.Dissents) == 0 || c.state.HistoryIsTied() {
		t.Fatalf("want a dissent without a tie: %s", c.status())
	}
	base := c.state.Dissents[0].Base
	if c.state.Trimmed > base {
		t.Errorf("a recovery from the sound store would lose writes: %s", c.status())
	}
}
