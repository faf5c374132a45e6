package monitor

import (
	"io"
	"log"
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/monitor/rejoin"
)

// These tests are of the library alone. If a new version fails one, raftcontract.go must change with it.

// bareRaft is three nodes, of which the first leads. Like a monitor's followers, none is ever ticked.
type bareRaft struct {
	t        *testing.T
	nodes    []*raft.RawNode
	storages []*raft.MemoryStorage
}

func newBareRaft(t *testing.T) *bareRaft {
	b := &bareRaft{t: t}
	for id := range uint64(3) {
		storage := raft.NewMemoryStorage()
		b.must(storage.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(uint64(1)), Term: new(uint64(1)), ConfState: voters(3)}}))
		n, err := raft.NewRawNode(&raft.Config{
			ID: id + 1, Storage: storage, HeartbeatTick: 1, ElectionTick: 10, MaxSizePerMsg: 1 << 20, MaxInflightMsgs: 16,
			CheckQuorum: true, PreVote: true, Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
		})
		b.must(err)
		b.nodes = append(b.nodes, n)
		b.storages = append(b.storages, storage)
	}
	b.must(b.nodes[0].Campaign())
	b.settle()
	return b
}

func (b *bareRaft) must(err error) {
	b.t.Helper()
	if err != nil {
		b.t.Fatal(err)
	}
}

func (b *bareRaft) settle() {
	for slices.ContainsFunc(b.nodes, (*raft.RawNode).HasReady) {
		for i, n := range b.nodes {
			ready := n.Ready()
			b.must(b.storages[i].Append(ready.Entries))
			(&replica{raft: n}).cancelChanges(ready.CommittedEntries)
			n.Advance(ready)
			for _, m := range ready.Messages {
				b.must(b.nodes[m.GetTo()-1].Step(m))
			}
		}
	}
}

func (b *bareRaft) expectLeader(id, term uint64) {
	b.t.Helper()
	for _, n := range b.nodes {
		if status := n.BasicStatus(); status.Lead != id || status.GetTerm() != term {
			b.t.Errorf("want %d to lead in term %d: %+v", id, term, status)
		}
	}
}

func TestNewsOfATermEndsALeadershipAndCountsForNothingElse(t *testing.T) {
	b := newBareRaft(t)
	leader := b.nodes[0]
	term := leader.BasicStatus().GetTerm() + skippedTerms
	b.must(leader.Step(newsOfTerm(2, 1, term)))
	status := leader.BasicStatus()
	if status.RaftState != raft.StateFollower || status.GetTerm() != term || status.Lead != raft.None || status.GetVote() != raft.None {
		t.Errorf("its status is %+v", status)
	}
	leader.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id != 1 && progress.Match != 0 {
			t.Errorf("it still counts on %d for entry %d", id, progress.Match)
		}
	})

	b.must(leader.Step(orderToStand(2, 1, term)))
	if state := leader.BasicStatus().RaftState; state != raft.StateCandidate {
		t.Errorf("before any vote it is in %v", state)
	}
	b.settle()
	b.expectLeader(1, term+1)
}

func TestAFollowerThatIsToldToStandIsElectedAlthoughALeaderIsHeard(t *testing.T) {
	b := newBareRaft(t)
	term := b.nodes[0].BasicStatus().GetTerm()
	b.must(b.nodes[1].Campaign())
	b.settle()
	if b.nodes[0].BasicStatus().RaftState != raft.StateLeader {
		t.Fatal("Campaign unseats a leader, so orderToStand is not needed")
	}

	b = newBareRaft(t)
	b.must(b.nodes[1].Step(orderToStand(1, 2, term)))
	b.settle()
	b.expectLeader(2, term+1)
}

func TestChangesOfMembershipAreCarriedAndChangeNoVoter(t *testing.T) {
	b := newBareRaft(t)
	for _, change := range []rejoin.Change{
		{Succeeded: 2, Generations: rejoin.Generations{2: 1}},
	} {
		entry, err := entryFor(change)
		b.must(err)
		b.must(b.nodes[0].ProposeConfChange(entry))
		b.settle()
		status := b.nodes[2].Status()
		last, err := b.storages[2].Entries(status.GetCommit(), status.GetCommit()+1, 1<<20)
		b.must(err)
		carried, err := changeIn(last[0])
		if err != nil || carried != change || len(status.Config.Voters.IDs()) != 3 {
			t.Errorf("%+v arrived as %+v (%v), and left the voters %v", change, carried, err, status.Config.Voters)
		}
	}
}

func TestLentEntriesLengthenALogAndChangeNothingElse(t *testing.T) {
	b := newBareRaft(t)
	follower, last := b.nodes[1], lastIn(b.storages[1])
	before := follower.BasicStatus()
	entries := []*raftpb.Entry{{Term: new(before.GetTerm()), Index: new(uint64(last.Index) + 1)}}
	b.must(follower.Campaign())
	b.must(follower.Step(refusalWithEntries(3, 2, before.GetTerm(), last, entries)))
	b.settle()
	if lastIn(b.storages[1]) != last {
		t.Fatal("the library took the entries of a refusal")
	}

	b.must(follower.Step(appendToOwnLog(2, before.GetTerm(), last, entries)))
	b.must(follower.ForgetLeader())
	b.settle()
	after := follower.BasicStatus()
	if lastIn(b.storages[1]) != positionOf(entries[0]) || after.Lead != raft.None || !proto.Equal(after.HardState, before.HardState) {
		t.Errorf("its log ends at %v, and its status is %+v", lastIn(b.storages[1]), after)
	}
	if matched := (&replica{raft: b.nodes[0]}).matched(2); matched != uint64(last.Index) {
		t.Errorf("the leader counts on it for entry %d", matched)
	}
}
