//go:build known

package monitor_test

import (
	"testing"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

func TestALeapOfTheLeadersOwnClockHidesNoPauseOfTheMachines(t *testing.T) {
	c := newCell(t)
	c.monitor(c.view.Leader).env.WallStep += time.Hour
	c.run(node.Tenth)
	c.stepClocks(weekend)
	c.expectNoWriteDatedDaysAgo()
}

// One monitor is away, and the other follower's clock stood still through the first of two pauses.
func TestAShortPauseOfACellThatIsBehindMisdatesNoWrite(t *testing.T) {
	// The most that is promised is 65 s, and the 1.3 s for which a reading counts.
	const pause, promised = 55 * time.Second, 67 * time.Second
	c := newCell(t)
	right := c.monitor(c.loseAFollower()[0]).env
	right.Clock += pause
	c.run(2 * node.Second)
	c.stepClocks(pause)
	sent := right.Wall()
	c.submitOne(&wire.Bundle{Id: 1})
	for _, round := range c.roundsOf(node.Second) {
		age := sent.Sub(time.Unix(0, round.WallTime))
		if len(round.Writes) > 0 && age > promised {
			t.Errorf("a retention that began just now has already run for %v", age)
		}
	}
}
