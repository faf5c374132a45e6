//go:build known

package control

import (
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// journal/bugs/J80-slow-or-lying.md explains these.

func TestThreeVoteThoughOneOfThreeVariantsCannotDoTheLoad(t *testing.T) {
	c := loadedCell("a1", "b1", "c1", "a2", "b2", "c2")
	c.setSpeed(750, "c")
	c.runBraking(fullLoad/2, 30*node.Second)
	if c.judge.Voting() < wire.SeatCount {
		t.Errorf("the third seat is behind by %v", c.judge.Behind(2).Duration())
	}
}

func TestAHolderThatIsBarelyTooSlowIsNotOvertakenByItsEqual(t *testing.T) {
	c := loadedCell("a1", "b1", "c1", "a2", "b2", "c2")
	c.setSpeed(980, "c")
	c.runBraking(fullLoad/2, 60*node.Second)
	if len(c.state.Ejections) > 0 {
		t.Errorf("an equal overtook it %d times", len(c.state.Ejections))
	}
}

func TestALiarThatAlwaysTrailsLosesItsSeat(t *testing.T) {
	c := loadedCell("a1", "b1", "c1", "d1")
	c.obey(t, "c1: become trailing", "run 60s")
	if c.state.Holds("c1") {
		t.Errorf("it keeps its seat: %s", c.status())
	}
}

// TS6a.
func TestOthersPausesAreNoShelter(t *testing.T) {
	c := nineExecutors()
	c.runPausing(60*node.Second, 7*node.Tenth, func() node.Ticks { return 23 * node.Tenth })
	c.obey(t, "*: become honest", "c: turn lurching")
	for range 2 {
		for _, ids := range []string{"a1 d2", "b1 a2", "d1 b2", "a3"} {
			c.obey(t, ids+": become hung", "run 700ms", ids+": become honest", "run 100ms")
		}
	}
	if c.state.Holds("c1") {
		t.Errorf("after 6 s it keeps its seat: %s", c.status())
	}
}

// J81a.
func TestARestartedCellAnswersOnceTwoVariantsHaveOpenedTheirStores(t *testing.T) {
	c := loadedCell("a1", "b1", "c1", "a2", "b2", "c2", "d1")
	c.run(20 * node.Second)
	c.elect()
	c.reopen(map[string]uint32{"a1": 3, "b1": 7, "c1": 8, "a2": 3, "b2": 3, "c2": 3, "d1": 3}, 6)
	if stalled := c.judge.Stalled(); stalled > node.Second {
		t.Errorf("it still waits for its holders, 3 s after four variants opened: %s", c.status())
	}
}
