package control

import (
	"fmt"
	"testing"

	"ledgerline/internal/core/monitor/judge"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// fullLoad is the cost of a round that load control leaves alone.
const fullLoad = 1000

func costOf(r *wire.Round) (cost uint32) {
	for _, bundle := range r.Writes {
		cost += bundle.Cost
	}
	return cost
}

func (c *cell) workAtItsSpeed(p *puppet) {
	p.effort += p.speed
	for c.executing(p) && p.voted < c.state.Round && p.effort >= c.costs[p.voted] {
		p.effort -= c.costs[p.voted]
		c.vote(p, 1, false)
	}
	if !c.executing(p) || p.voted == c.state.Round {
		p.effort = 0
	}
	c.attest(p, false)
}

func (c *cell) setSpeed(speed uint32, names ...string) {
	for _, p := range c.named(names) {
		p.habit = "paced"
		p.speed = speed
	}
}

func (c *cell) runAt(load uint32, ticks node.Ticks) {
	c.writes = []*wire.Bundle{{Cost: load}}
	c.run(ticks)
}

// runBraking stands in for load control, which lowers the load for a while when two variants lag.
func (c *cell) runBraking(lowered uint32, ticks node.Ticks) {
	for range ticks {
		braked := c.judge.Overtaxed()
		c.strain = judge.Strain{Waits: braked, Starved: braked}
		if braked {
			c.runAt(lowered, 1)
		} else {
			c.runAt(fullLoad, 1)
		}
	}
}

// runUntil returns how long it took at full load, or a minute, for a condition to hold.
func (c *cell) runUntil(holds func() bool) (took node.Ticks) {
	for ; took < 60*node.Second && !holds(); took++ {
		c.runAt(fullLoad, 1)
	}
	return took
}

func loadedCell(ids ...string) *cell {
	c := newCell(ids)
	c.runAt(fullLoad, node.Second)
	return c
}

func TestALoweredLoadLetsNobodyOvertakeAnEqual(t *testing.T) {
	for _, speed := range []uint32{400, 600, 750, 900} {
		for _, lowered := range []uint32{fullLoad / 4, speed * 3 / 4} {
			t.Run(fmt.Sprint(speed, " and ", lowered), func(t *testing.T) {
				c := loadedCell("a1", "b1", "c1", "a2", "b2", "c2", "d1", "d2")
				c.setSpeed(speed, "c", "d")
				c.runBraking(lowered, 60*node.Second)
				if len(c.state.Ejections) > 0 {
					t.Errorf("%d were ejected: %s", len(c.state.Ejections), c.status())
				}
			})
		}
	}
}

func TestALullLetsNobodyOvertakeAnEqual(t *testing.T) {
	for _, burst := range []node.Ticks{3, 4, 6, 10} {
		t.Run(fmt.Sprint(burst, " s"), func(t *testing.T) {
			c := loadedCell("a1", "b1", "c1", "a2", "b2", "c2")
			c.setSpeed(750, "c")
			for range 6 {
				c.runAt(fullLoad, burst*node.Second)
				c.runAt(fullLoad/3, burst*node.Second)
			}
			if len(c.state.Ejections) > 0 {
				t.Errorf("%d were ejected: %s", len(c.state.Ejections), c.status())
			}
		})
	}
}

// The liar stays behind, and spurts once a second so as to seem to be catching up.
func TestALiarThatSeemsToGainHasNoLastingShelter(t *testing.T) {
	for _, test := range []struct{ challengerIsCold, limit node.Ticks }{{0, 5 * node.Second}, {3 * node.Second, 15 * node.Second}} {
		c := loadedCell("a1", "b1", "c1", "a2", "b2", "c2", "d1")
		c.setSpeed(800, "c2", "d1")
		for elapsed := range test.limit {
			if elapsed == test.challengerIsCold {
				c.setSpeed(2*fullLoad, "d1")
			}
			c.setSpeed(fullLoad/2, "c1")
			if elapsed > 2*node.Second && elapsed%node.Second < node.Second/2 {
				c.setSpeed(3*fullLoad/2, "c1")
			}
			c.runAt(fullLoad, 1)
		}
		if !c.state.Holds("d1") {
			t.Errorf("the liar has its seat after %v: %s", test.limit.Duration(), c.status())
		}
	}
}

// The two seats fall vacant in one entry, which fills one of them and so can name nobody.
func TestAChallengerThatLagsBeginsAgainThoughItMissedTheVacancy(t *testing.T) {
	c := loadedCell("a1", "b1", "c1", "a2", "b2", "c2")
	c.setSpeed(600, "c")
	c.runAt(fullLoad, 8*node.Second)
	c.obey(t, "a1: become mute", "run 700ms", "a1: become honest", "run 1s")
	c.setSpeed(1100, "c")
	c.obey(t, "a1 c1: crash", "round")
	took := c.runUntil(func() bool { return c.judge.Voting() == wire.SeatCount })
	if took > 2*node.Second {
		t.Errorf("three vote after %v: %s", took.Duration(), c.status())
	}
}

func TestAChallengerThatStallsForAVacantSeatBeginsAgain(t *testing.T) {
	c := loadedCell("a1", "b1", "c1", "a2", "b2", "c2")
	c.setSpeed(600, "c")
	c.runAt(fullLoad, 8*node.Second)
	c.obey(t, "c2: become hung", "run 300ms", "c1: crash", "round")
	c.setSpeed(1100, "c")
	took := c.runUntil(func() bool { return c.judge.Voting() == wire.SeatCount })
	if took > node.Second {
		t.Errorf("three vote after %v: %s", took.Duration(), c.status())
	}
}

func TestAChallengerThatLosesGroundForAVacantSeatBeginsAgain(t *testing.T) {
	c := loadedCell("a1", "b1", "c1", "a2", "b2", "c2")
	c.obey(t, "c2: become mute", "c1: crash", "run 700ms")
	c.setSpeed(500, "c")
	took := c.runUntil(func() bool { return c.state.Holds("c2") })
	if took > 2*node.Second {
		t.Errorf("the seat is filled after %v: %s", took.Duration(), c.status())
	}
}

func TestSeatsThatLagTogetherStillVote(t *testing.T) {
	c := loadedCell("a1", "b1", "c1")
	c.setSpeed(750, "*")
	for range 8 * node.Second {
		c.runAt(fullLoad, 1)
		if c.control.View().Voting != wire.SeatCount {
			t.Fatalf("with a backlog of %v: %s", c.judge.Unsettled().Age.Duration(), c.status())
		}
	}
	c.obey(t, "*: become mute", "run 600ms")
	if c.control.View().Voting != 0 {
		t.Errorf("no vote arrives: %s", c.status())
	}
}
