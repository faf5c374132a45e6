package monitor

import (
	"go.etcd.io/raft/v3/raftpb"

	"ledgerline/internal/core/monitor/rejoin"
)

// This file has all that the monitor asks of the Raft library beyond its calls. The library has none that
// ends a term, or that starts an election while the followers still hear a leader. The protocol has a
// message for each, so the monitor makes those itself. Neither carries a vote or an acknowledgement, so
// they can cost an election and no more. raftcontract_test.go holds each version of the library to that.

// newsOfTerm is a rejection from a later term, from which its receiver learns only of that term.
func newsOfTerm(from, to rejoin.ID, term uint64) *raftpb.Message {
	return &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(uint64(from)), To: new(uint64(to)), Term: new(term), Reject: new(true)}
}

// orderToStand is what ends a transfer of the lead. Its receiver asks for votes at once, and is heard although a leader is.
func orderToStand(from, to rejoin.ID, term uint64) *raftpb.Message {
	return &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(uint64(from)), To: new(uint64(to)), Term: new(term)}
}

// refusalWithEntries refuses a pre-vote. The library ignores the entries, and so do earlier releases.
func refusalWithEntries(from, to rejoin.ID, term uint64, after rejoin.Position, entries []*raftpb.Entry) *raftpb.Message {
	return &raftpb.Message{
		Type: raftpb.MsgPreVoteResp.Enum(), From: new(uint64(from)), To: new(uint64(to)), Term: new(term), Reject: new(true),
		LogTerm: new(uint64(after.Term)), Index: new(uint64(after.Index)), Entries: entries,
	}
}

// appendToOwnLog adds entries to the log of a monitor that does not lead. It commits none, and its answer goes to no peer.
func appendToOwnLog(self rejoin.ID, term uint64, after rejoin.Position, entries []*raftpb.Entry) *raftpb.Message {
	return &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(uint64(self)), To: new(uint64(self)), Term: new(term),
		LogTerm: new(uint64(after.Term)), Index: new(uint64(after.Index)), Entries: entries,
	}
}

// cancelChanges applies each committed change of membership as one that names no node, which is how the
// library says to cancel it. Its own would hold only once applied, which is too late for rejoin.Roster.
func (r *replica) cancelChanges(applied []*raftpb.Entry) {
	for _, entry := range applied {
		if entry.GetType() != raftpb.EntryNormal {
			r.raft.ApplyConfChange(new(raftpb.ConfChange))
		}
	}
}
