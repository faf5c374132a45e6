//go:build known

package monitor_test

import (
	"testing"
	"time"
)

// TestNightsSwitchedOffAreNoSteps shows the monitors the same, and demands that they follow.
func TestStepsDuringRebootsAddUpToADayAtMost(t *testing.T) {
	c := newCell(t)
	c.restartIn("first")
	before := c.view.WallTime
	for _, boot := range []string{"second", "third", "fourth"} {
		c.setClocks(10*time.Hour, c.monitors...)
		c.restartIn(boot)
	}
	if gained := time.Duration(c.view.WallTime - before); gained > 24*time.Hour {
		t.Errorf("the cell has gone %v ahead with no operator", gained)
	}
}
