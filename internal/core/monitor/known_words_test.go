//go:build known

package monitor_test

import (
	"testing"

	"ledgerline/internal/core/node"
)

// Virtual machines are paused for a weekend, which their kernels do not count as a suspension.
func TestAWriteAfterATrueStepOfTheClocksIsNotDatedDaysAgo(t *testing.T) {
	c := newCell(t)
	c.stepClocks(weekend)
	c.run(node.Second)
	c.expectNoWriteDatedDaysAgo()
}
