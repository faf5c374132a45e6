//go:build known

package monitor_test

import (
	"testing"

	"ledgerline/internal/core/node"
)

// TS3a.
func TestTwoPausesOfTheSeatsMakeNoWaitUsual(t *testing.T) {
	c := newCell(t)
	for range 2 {
		c.holdVotes(true)
		c.run(6 * node.Tenth)
		c.holdVotes(false)
		c.run(4 * node.Tenth)
	}
	c.holdVotes(true)
	if passed := c.leaseMillisIn(node.Second); passed > 210 {
		t.Errorf("%d ms of lease time passed while no renewal was answered", passed)
	}
}
