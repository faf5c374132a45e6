package control

import (
	"testing"

	"ledgerline/internal/core/monitor/judge"
	"ledgerline/internal/core/node"
)

// overtaxedFor returns the ticks of a span at full load in which load control may go below the rating.
func (c *cell) overtaxedFor(span node.Ticks) (ticks node.Ticks) {
	for range span {
		if c.runAt(fullLoad, 1); c.judge.Overtaxed() {
			ticks++
		}
	}
	return ticks
}

func loadedSpread(executors string) *cell {
	c := spread(executors)
	c.runAt(fullLoad, node.Second)
	return c
}

func TestASeatIsOvertaxedOnlyIfNeitherOneLiarNorOneMachineCanBeTheReason(t *testing.T) {
	for name, test := range map[string]struct {
		executors string
		slow      []string
		overtaxed bool
	}{
		"one variant":                   {"a1@x b1@y c1@z c2@x c3@y", []string{"c"}, false},
		"one machine":                   {"a1@x b1@y c1@z d1@z c2@x", []string{"c1", "d1"}, false},
		"two variants on two machines":  {"a1@x b1@y c1@z d1@x", []string{"c", "d"}, true},
		"two variants, and no more":     {"a1@x b1@y c1@z d1@z", []string{"c", "d"}, true},
		"the cell has just one machine": {"a1@x b1@x c1@x d1@x", []string{"c", "d"}, true},
	} {
		c := loadedSpread(test.executors)
		c.setSpeed(fullLoad/2, test.slow...)
		if ticks := c.overtaxedFor(15 * node.Second); ticks > 0 != test.overtaxed {
			t.Errorf("%s: it was overtaxed for %v: %s", name, ticks.Duration(), c.status())
		}
	}
}

func TestOnlyAnotherVariantsSuccessorIsWaitedForAndNotForLong(t *testing.T) {
	for successor, want := range map[string]bool{"d1": true, "c2": false} {
		c := loadedCell("a1", "b1", "c1", successor)
		c.setSpeed(fullLoad/2, successor)
		c.obey(t, "c1: crash", "round")
		waited := c.overtaxedFor(15*node.Second) > 0
		if waited != want || c.judge.Overtaxed() {
			t.Errorf("%s was waited for: %v, and still is: %v", successor, waited, c.judge.Overtaxed())
		}
	}
}

func TestAnOvertaxedSeatWaitsForItsBestExecutorAndForTheHolderAmongEquals(t *testing.T) {
	for speed, awaited := range map[uint32]string{fullLoad / 10: "d1", fullLoad * 6 / 10: "c1"} {
		c := loadedCell("a1", "b1", "c1", "d1")
		c.setSpeed(speed, "c1")
		c.setSpeed(fullLoad*6/10, "d1")
		c.runUntil(c.judge.Overtaxed)
		if third := c.judge.Third(); third.Executor != awaited {
			t.Errorf("beside a holder that does %d, it waits for %q", speed, third.Executor)
		}
	}
}

// Holding work back ends the lag, and with it the evidence.
func TestTwoVariantsThatLagAreBelievedForUnderTenSeconds(t *testing.T) {
	c := loadedCell("a1", "b1", "c1", "d1")
	c.setSpeed(fullLoad*8/10, "c", "d")
	c.runUntil(c.judge.Overtaxed)
	c.setSpeed(2*fullLoad, "c", "d")
	if ticks := c.overtaxedFor(20 * node.Second); ticks < 7*node.Second || ticks >= 10*node.Second {
		t.Errorf("it was believed for %v", ticks.Duration())
	}
}

// A store that has just been opened, or is on a slow machine, lags as these do.
func TestStandbysLagOnlyWhileUnderTwoVariantsHaveOneThatKeepsUp(t *testing.T) {
	for frozen, lags := range map[string]bool{"a2": false, "d1 d2": false, "a2 d1 d2": false, "a2 b2 d1": false, "a2 b2 d1 d2": true} {
		c := cellOf(t, "a1 b1 c1 a2 b2 c2 d1 d2", "run 1s", frozen+": become frozen", "run 5s")
		if _, standbys := c.judge.StoreLags(); standbys.Checkpoints > judge.CurrentCheckpoints/2 != lags {
			t.Errorf("with %s frozen, the standbys lag as %v", frozen, standbys)
		}
	}
}

// An honest holder would use the room to catch up.
func TestAHolderThatKeepsItsLagUnderALowerLoadIsNoLongerWaitedFor(t *testing.T) {
	c := loadedCell("a1", "b1", "c1", "d1")
	c.setSpeed(fullLoad*8/10, "c", "d")
	c.runUntil(c.judge.Overtaxed)
	c.setSpeed(fullLoad/4, "c")
	c.runAt(fullLoad/4, 3*node.Second/2)
	for range node.Second {
		if c.runAt(fullLoad/4, 1); c.judge.Third().Executor != "d1" {
			t.Fatalf("it waits for %q: %s", c.judge.Third().Executor, c.status())
		}
	}
}
