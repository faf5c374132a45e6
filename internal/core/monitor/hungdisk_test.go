package monitor_test

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"ledgerline/internal/core/node"
)

func TestAFollowerWhoseDiskHangsPilesUpNoEntries(t *testing.T) {
	n := newNewcomer(t, 1)
	term := new(uint64(peersTerm))
	n.replicate(2, new(raftpb.Entry))
	offer := func(index uint64) {
		n.tell("m1", raftpb.MsgApp, &raftpb.Message{Term: term, LogTerm: term, Index: new(index - 1), Entries: []*raftpb.Entry{{Term: term, Index: new(index)}}})
		n.Flush()
	}
	hasTaken := func(index uint64) bool {
		n.settle()
		return slices.ContainsFunc(n.said, func(m *raftpb.Message) bool {
			return m.GetType() == raftpb.MsgAppResp && !m.GetReject() && m.GetIndex() == index
		})
	}
	offer(3)
	for range 10 * node.Second { // the write is not run
		n.tell("m1", raftpb.MsgHeartbeat, &raftpb.Message{Term: term})
		n.Tick()
		n.Flush()
	}
	offer(4)
	if !hasTaken(3) || hasTaken(4) {
		t.Fatalf("it has taken what came before the hang: %v, and what came late in it: %v", hasTaken(3), hasTaken(4))
	}
	offer(4)
	if !hasTaken(4) {
		t.Error("it takes nothing once its disk is well")
	}
}
