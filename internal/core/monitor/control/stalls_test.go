package control

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"ledgerline/internal/core/node"
)

// runPausing pauses each honest executor for so long, with gaps that are drawn.
func (c *cell) runPausing(span, pause node.Ticks, gap func() node.Ticks) {
	next := make([]node.Ticks, len(c.puppets))
	for i := range next {
		next[i] = c.now + gap()*node.Ticks(i+1)/node.Ticks(len(next))
	}
	for range span {
		for i, p := range c.puppets {
			switch {
			case c.now < next[i]:
			case p.habit == "hung":
				p.habit, next[i] = "honest", c.now+gap()
			default:
				p.habit, next[i] = "hung", c.now+pause
			}
		}
		c.run(1)
	}
}

func nineExecutors() *cell {
	return loadedCell("a1", "b1", "c1", "d1", "a2", "b2", "c2", "d2", "a3")
}

func TestExecutorsThatArePausedAlikeEjectNobody(t *testing.T) {
	for _, test := range []struct{ pause, every node.Ticks }{{9, 63}, {8, 100}, {12, 100}, {12, 300}, {7, 30}} {
		t.Run(fmt.Sprint(test.pause, " tenths in ", test.every), func(t *testing.T) {
			t.Parallel()
			c := nineExecutors()
			random := rand.New(rand.NewPCG(1, 1))
			mean := (test.every - test.pause) * node.Tenth
			c.runPausing(180*node.Second, test.pause*node.Tenth, func() node.Ticks { return mean/4 + node.Ticks(random.Int64N(int64(mean*3/2))) })
			if len(c.state.Ejections) > 0 {
				t.Errorf("%d were ejected: %v", len(c.state.Ejections), c.state.Ejections)
			}
		})
	}
}

func TestTheOthersPausesAreNoLastingShelter(t *testing.T) {
	for habit, limit := range map[string]node.Ticks{"mute": 5 * node.Second, "slow": 5 * node.Second, "lurching": 12 * node.Second} {
		c := nineExecutors()
		gap := func() node.Ticks { return 54 * node.Tenth }
		c.runPausing(60*node.Second, 9*node.Tenth, gap)
		c.obey(t, "*: become honest", "c: turn "+habit)
		c.runPausing(limit, 9*node.Tenth, gap)
		if c.state.Holds("c1") {
			t.Errorf("a liar that is %s has its seat after %v: %s", habit, limit.Duration(), c.status())
		}
	}
}

func TestPausesOfAllAtOnceAreNoShelter(t *testing.T) {
	c := nineExecutors()
	for range 3 {
		c.obey(t, "*: become hung", "run 1500ms", "*: become honest", "run 300ms")
	}
	c.obey(t, "c: turn lurching", "run 3s")
	if c.state.Holds("c1") || len(c.state.Ejections) != 1 {
		t.Errorf("%s, after %v", c.status(), c.state.Ejections)
	}
}

func TestPausesThatAreOverAreNoLastingShelter(t *testing.T) {
	c := nineExecutors()
	c.runPausing(60*node.Second, 7*node.Tenth, func() node.Ticks { return 23 * node.Tenth })
	c.obey(t, "*: become honest", "c: turn lurching", "run 6s")
	if c.state.Holds("c1") || len(c.state.Ejections) != 1 {
		t.Errorf("%s, after %v", c.status(), c.state.Ejections)
	}
}

func TestALiarsOwnPausesAreNoExcuse(t *testing.T) {
	c := loadedCell("a1", "b1", "c1", "d1", "c2", "c3", "c4", "c5")
	for range 20 {
		c.obey(t, "c2 c3 c4 c5: become hung", "run 1s", "c: become honest", "run 100ms")
	}
	c.obey(t, "c: turn lurching", "run 3s")
	if !c.state.Holds("d1") {
		t.Error(c.status())
	}
}
