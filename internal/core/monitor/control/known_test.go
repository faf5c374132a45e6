//go:build known

package control

import (
	"slices"
	"testing"
)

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

// The third seat hangs, and its challengers take 3 s to start. The standbys wait only 2.5 s for a third vote.
func TestAFalseWriteIsFoundThoughTheThirdSeatIsReplacedLate(t *testing.T) {
	for _, executors := range []string{oneSpareEach, threeVariants, twoOfEach} {
		c := cellOf(t, executors, "c2 c3: become lying", "b1: become hung", "a1 c1: become lying", "run 200ms", "a1 c1: become honest",
			"b2 b3 d1 d2: become mute", "run 3s", "b2 b3 d1 d2: become honest", "run 3s", "b1: crash", "run 1s", "b1: restart", "run 10s")
		if !slices.ContainsFunc(c.puppets, func(p *puppet) bool { return c.state.Checkpoint(p.holds).GetRound() < c.damagedIn }) {
			t.Errorf("every store has taken the damage: %s", c.status())
		}
	}
}
