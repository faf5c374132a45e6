package control

import (
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

func TestRoundsThatNobodyCouldCheckStayOnRecord(t *testing.T) {
	for _, executors := range []string{"a1 b1 c1", "a1 b1 c1 c2"} {
		c := cellOf(t, executors)
		if len(c.state.Unchecked) > 0 {
			t.Fatalf("three seats have voted on all rounds, and %v are unchecked", c.state.Unchecked)
		}
		if executors != "a1 b1 c1" {
			c.obey(t, "c2: become lying")
		}
		c.obey(t, "b1: become hung", "a1 c1: become lying", "run 200ms", "a1 c1: become honest", "b1: crash", "run 40s", "elect", "b1: restart", "run 10s")
		names := func(u *wire.Unchecked) bool { return u.FirstRound <= c.damagedIn && c.damagedIn <= u.LastRound }
		if !slices.ContainsFunc(c.state.Unchecked, names) {
			t.Errorf("among %s, the false round %d is not in %v: %s", executors, c.damagedIn, c.state.Unchecked, c.status())
		}
	}
}

func TestRoundsThatWereReplayedAreNotOnRecord(t *testing.T) {
	for _, executors := range []string{threeVariants, fourVariants} {
		c := cellOf(t, executors, "b1: become hung", "run 1s", "b1: crash", "run 10s", "b1: restart", "run 40s")
		if len(c.state.Unchecked) > 0 {
			t.Errorf("among %s, %v are unchecked", executors, c.state.Unchecked)
		}
	}
}

func TestNoRoundWithoutAThirdSeatIsLeftOffTheRecord(t *testing.T) {
	for _, phase := range []string{"run 10ms", "run 100ms", "run 200ms"} {
		c := cellOf(t, "a1 b1 c1", phase, "b1: crash", "run 10s")
		if len(c.state.Unchecked) != 1 {
			t.Errorf("after %q, one outage is on record as %v", phase, c.state.Unchecked)
		}
	}
}

func TestNoReplayForALateSeatBeginsBeforeAnImportedCellsFirstLeap(t *testing.T) {
	c := newCell(strings.Fields(threeVariants))
	c.layout.ImportedAt = 1
	var bases []uint64
	c.onCommit = func(entry *wire.Control, _ []*wire.Seat) {
		for _, d := range entry.GetDissents() {
			bases = append(bases, d.Base)
		}
	}
	c.obey(t, "b: become hung", "run 10s")
	if len(bases) == 0 || slices.Contains(bases, 0) {
		t.Errorf("the replays begin at the checkpoints %v", bases)
	}
}

func TestALateSeatLeavesNothingUncheckedInAnImportedCell(t *testing.T) {
	for _, lateness := range []string{"run 400ms", "run 1s", "run 3s"} {
		c := newCellWith(&node.Cell{Imported: true}, strings.Fields(threeVariants))
		c.obey(t, "b: become hung", lateness, "b: become honest", "run 40s")
		if len(c.state.Unchecked) > 0 {
			t.Errorf("after %q, %v are unchecked", lateness, c.state.Unchecked)
		}
	}
}
