package monitor_test

import (
	"errors"
	"slices"
	"testing"

	"ledgerline/internal/core/monitor"
	"ledgerline/internal/core/node"
)

// withSnapshots returns a cell, and another whose monitors are snapshots of its own, memory and all. Cells run alike.
func withSnapshots(t *testing.T) (c, snapshots *cell, followers []string) {
	c, snapshots = newCell(t), newCell(t)
	return c, snapshots, slices.DeleteFunc(slices.Clone(c.layout.Monitors), func(id string) bool { return id == c.view.Leader })
}

// restore puts a monitor back to its snapshot, and renews its link with a peer.
func (c *cell) restore(snapshots *cell, id, peer string) *monitorNode {
	m := c.monitor(id)
	*m = *snapshots.monitor(id)
	for _, up := range []bool{false, true} {
		m.Link(c.monitor(peer).env.Self(), up)
		c.monitor(peer).Link(m.env.Self(), up)
	}
	return m
}

// With a monitor away, the other follower is still in the leader's term, and would acknowledge new entries for the ones that it has.
func TestALeaderThatIsPutBackWithItsMemoryCommitsNothingMore(t *testing.T) {
	c, snapshots, followers := withSnapshots(t)
	c.cutOff = followers[0]
	c.run(2 * node.Second)
	leader := c.restore(snapshots, c.view.Leader, followers[1])
	var failure error
	leader.env.OnFail = func(err error) { failure = err }
	for _, letter := range c.monitor(followers[1]).env.TakeSent() {
		c.deliver(c.monitor(followers[1]).env.Self(), letter)
	}
	if !errors.Is(failure, monitor.ErrForgotten) {
		t.Fatalf("the follower's first words on the new link did not stop the leader: %v", failure)
	}
}
