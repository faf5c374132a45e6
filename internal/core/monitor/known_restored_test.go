//go:build known

package monitor_test

import (
	"testing"

	"ledgerline/internal/core/node"
)

// No cell can tell this from a pause of that machine: see journal/bugs/J2-a-machine-put-back-with-its-memory.md.
func TestAFollowerThatIsPutBackWithItsMemoryLosesNoRound(t *testing.T) {
	c, snapshots, followers := withSnapshots(t)
	first := c.view.Leader
	c.cutOff = followers[0]
	c.run(2 * node.Second)
	c.cutOff = first
	c.restore(snapshots, followers[1], followers[0])
	c.run(3 * node.Second)
	if c.view.Leader != first {
		t.Fatalf("%s leads without the rounds that were committed since the snapshot", c.view.Leader)
	}
}
