package monitor

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"ledgerline/internal/core/monitor/rejoin"
)

// contradictionIn says how a message from a current leader contradicts this log, or returns "". That takes more
// lost disks than are covered, or a false word from an operator. Raft must not see such a message: it
// would panic, or acknowledge entries that it does not have, or replace what may be the only true log.
func (r *replica) contradictionIn(message *raftpb.Message) string {
	var claimed rejoin.Position
	switch message.GetType() {
	case raftpb.MsgHeartbeat:
		if message.GetCommit() <= uint64(r.tail.last.Index) {
			return ""
		}
		return fmt.Sprintf("it ends at entry %d, and the leader counts on %d", r.tail.last.Index, message.GetCommit())
	case raftpb.MsgSnap:
		claimed = positionOf(message.GetSnapshot().GetMetadata())
	default:
		claimed = logPositionIn(message)
		for _, entry := range message.Entries {
			if entry.GetIndex() <= r.m.applied.Index {
				claimed = positionOf(entry)
			}
		}
	}
	if !r.committedAnother(claimed) {
		return ""
	}
	return fmt.Sprintf("it has committed another entry %d than the leader's", claimed.Index)
}

// committedAnother reports whether this log is known to have committed a different entry at a position's index.
func (r *replica) committedAnother(p rejoin.Position) bool {
	if uint64(p.Index) > r.m.applied.Index {
		return false
	}
	own, err := r.storage.Term(uint64(p.Index))
	if err != nil { // it has been trimmed, but terms never fall along a log
		return uint64(p.Term) > r.m.applied.Term
	}
	return own != uint64(p.Term)
}

// stayOut leaves Raft until the monitor restarts. Either log may be the true one, so this one is kept.
func (r *replica) stayOut() {
	r.m.env.Log().Error("this log contradicts the leader's", "detail", r.contradiction)
	r.raft = nil
	r.m.stepDown()
}
