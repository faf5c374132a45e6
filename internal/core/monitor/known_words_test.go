//go:build known

package monitor_test

import (
	"testing"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// Virtual machines are paused for a weekend, which their kernels do not count as a suspension.
func TestAWriteAfterATrueStepOfTheClocksIsNotDatedDaysAgo(t *testing.T) {
	c := newCell(t)
	c.stepClocks(weekend)
	c.run(node.Second)
	c.expectNoWriteDatedDaysAgo()
}

// The cell was off for a night, through which the clock of one monitor stood still. Another is away.
func TestAWriteAfterANightBesideAStoppedClockIsNotDatedHoursAgo(t *testing.T) {
	const night = 12 * time.Hour
	c := newCell(t)
	c.cutOff = "m3"
	c.run(5 * node.Second)
	c.monitor("m1").env.WallStep += night
	c.monitor("m3").env.WallStep += night
	c.cutPower()
	taken := c.orders(&wire.Bundle{Id: 1})
	age := c.monitor("m1").env.Wall().Sub(time.Unix(0, c.roundsOf(node.Second)[0].WallTime))
	if taken && age > time.Minute {
		t.Errorf("a retention that began just now has already run for %v", age)
	}
}
