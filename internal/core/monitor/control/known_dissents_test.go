//go:build known

package control

import "testing"

// The sound seat is ejected for a stat, and so never votes on the chmod that spreads the rot.
func TestReplaysThatContradictAWriteAfterADisputedReadStopWrites(t *testing.T) {
	for _, executors := range []string{threeVariants, fourVariants} {
		c := cellOf(t, executors, "b1: become mute", "ask", "round", "b1: dissent a1 c1", "round", "a1 c1: work lying", "run 40s")
		if len(c.state.Dissents) == 0 || c.state.Dissents[0].Lapsed() {
			t.Fatalf("no replay contradicted the write: %s", c.status())
		}
		if !c.state.HistoryIsTied() || c.state.Trimmed > c.state.Dissents[0].Base {
			t.Errorf("writes go on, or the log that a recovery needs is gone: %s", c.status())
		}
	}
}

// c1 lies about a read, and then about a write that too few standbys can replay. The first case passes, and shows what the second should do.
func TestAFrozenStoreNeedsNoOrderThoughAWitnessIsRebuilt(t *testing.T) {
	for name, mishap := range map[string][]string{
		"its witnesses are audited": nil,
		"a witness is rebuilt":      {"a1: crash", "a1: damaged", "run 1s", "a1: restart"},
	} {
		t.Run(name, func(t *testing.T) {
			c := slowSweep(t, "a1 b1 c1 a2")
			c.obey(t, "ask", "round", "c1: dissent a1 b1", "run 1s", "c1: restart", "run 1s")
			c.obey(t, "c1: become lying", "run 200ms", "c1: restart", "run 1s")
			if !c.state.Frozen("c1") || !c.state.Suspected("a1") {
				t.Fatalf("the second store is not frozen, or its witness has been audited: %s", c.status())
			}
			c.obey(t, mishap...)
			c.obey(t, "run 120s", "c1: restart", "run 10s")
			if !c.state.Holds("c1") {
				t.Errorf("after six sweeps the seat still waits for an order: %s", c.status())
			}
		})
	}
}

// The replay by a3 has contradicted the certified history, so only an order with --distrust should choose against it.
func TestAPlainRebuildKeepsTheStoreOfAReplayerThatDiffered(t *testing.T) {
	c := cellOf(t, threeVariants, "b1: become mute", "ask", "round", "b1: dissent a1 c1", "round", "a1 c1: work lying", "run 40s")
	if !c.state.Frozen("a3") || c.mayDelete("a3") {
		t.Fatalf("its store is not being kept: %s", c.status())
	}
	_ = c.do("a3: rebuild") // a refusal keeps the store too
	c.obey(t, "run 1s", "a3: restart", "run 5s")
	if c.mayDelete("a3") {
		t.Errorf("the sound store was given up although nobody chose a side: %s", c.status())
	}
}
