//go:build known

package monitor_test

import (
	"testing"

	"ledgerline/internal/core/node"
)

// Virtual machines are paused for a weekend with all their clocks, and the time of day is then set right.
func TestAWriteAfterATrueStepThatNoClockCountedIsNotDatedDaysAgo(t *testing.T) {
	c := newCell(t)
	c.setClocks(weekend)
	c.run(node.Second)
	c.expectNoWriteDatedDaysAgo()
}
