package monitor

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"ledgerline/internal/core/monitor/rejoin"
)

// Among four or five monitors, the only one that reaches a majority may lack entries which one of its voters has. Raft
// would then elect nobody. So a monitor that has long had no leader sends those entries with its refusal of a pre-vote.
//
// The candidate takes them only at the very end of its log, which so remains the beginning of some leader's. It drops
// nothing, acknowledges nothing and learns of no commit. To Raft that is an append which came before the candidate
// left that leader's term, and whose answer was lost.

// lend sends a candidate, whose log ends at last, the first of the entries that follow in this one.
func (r *replica) lend(candidate rejoin.ID, last rejoin.Position) {
	// Of three monitors, any two that hear each other are a majority.
	if len(r.m.cell.Monitors) <= 3 || r.m.joiner.leaderless < alarmTicks || !r.counts(candidate) {
		return
	}
	term, err := r.storage.Term(uint64(last.Index))
	if err != nil || term != uint64(last.Term) || last.Index >= r.folder.Last.Index {
		return
	}
	entries, err := r.storage.Entries(uint64(last.Index)+1, uint64(r.folder.Last.Index)+1, catchUpBytes)
	if err == nil {
		r.send(refusalWithEntries(r.m.self(), candidate, r.term(), last, entries))
	}
}

// borrow takes the entries of a refusal that Raft has seen, so that none is of a later term than this monitor's.
func (r *replica) borrow(refusal *raftpb.Message) {
	r.run() // which brings the tail up to date
	if r.raft == nil || r.lead() != rejoin.Nobody || r.raft.BasicStatus().RaftState == raft.StateCandidate {
		return
	}
	if r.tail.last != logPositionIn(refusal) {
		return
	}
	r.m.env.Log().Info("taking the entries that a voter has and this log lacks", "monitor", r.m.nameOf(rejoin.ID(refusal.GetFrom())), "entries", len(refusal.Entries))
	r.step(appendToOwnLog(r.m.self(), r.term(), r.tail.last, refusal.Entries))
	_ = r.raft.ForgetLeader() // it took the sender for one
}
