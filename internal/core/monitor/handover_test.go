package monitor_test

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/lab/nodetest"
)

// The follower alone reaches the executors. It acknowledges everything, and never stands.
func TestALeaderOffersTheLeadLessAndLessToAMonitorThatNeverTakesIt(t *testing.T) {
	n := newNewcomer(t, 2)
	n.replicate(2, new(raftpb.Entry))
	n.preVoter, n.voter = "m1", "m1"
	fit := &wire.Ping{Fitness: &wire.Fitness{Reaches: []string{"a1", "b1", "c1"}}}
	const seconds = 60
	offering := 0
	for range seconds {
		n.said = nil
		for range node.Second / node.Tenth {
			n.Receive(nodetest.Peer("m1", node.Monitor), &wire.Message{Body: &wire.Message_Ping{Ping: fit}})
			n.run(node.Tenth)
		}
		if n.hasSaid(raftpb.MsgTimeoutNow) {
			offering++
		}
	}
	if offering < 2 || offering > seconds/5 {
		t.Errorf("it offered the lead in %d seconds of %d", offering, seconds)
	}
}
