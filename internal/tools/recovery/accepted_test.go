package recovery

import (
	"errors"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"ledgerline/internal/core/monitor/raftlog"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/osdisk"
	"ledgerline/internal/daemon/warden"
)

// follower writes and gathers the folder of a monitor that has saved every round so far, in some term, and knows of the commit of only the first.
func (p *past) follower(id string, term, committed uint64) *Folder {
	dir := p.t.TempDir()
	genesis := &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(uint64(1)), Term: new(uint64(1))}}
	log, _, err := raftlog.Open(osdisk.Dir(warden.DataDir(dir, p.cell.Name, id)), genesis)
	if err != nil {
		p.t.Fatal(err)
	}
	saved := &raftpb.Message{Term: new(term), Commit: new(committed + 1)}
	for _, r := range p.rounds {
		saved.Entries = append(saved.Entries, &raftpb.Entry{Term: new(term), Index: new(r.Number + 1), Data: r.Round})
	}
	err = errors.Join(log.Save([]*raftpb.Message{saved}), log.Close())
	if err != nil {
		p.t.Fatal(err)
	}
	return Gather(p.machine(dir)).Folders[0]
}

// The leader's disk is lost, and so are the journals of the seats that confirmed the last rounds.
func TestRoundsThatOnlyAFollowerHadSavedAreRecovered(t *testing.T) {
	p := newPast(t).runTo(27)
	p.commit(&wire.Control{Revoke: []string{"mallory's"}})
	recovered := p.expectLog(28, acceptLoss, p.folder("e3", 2, 23), p.folder("e4", 2, 0), p.follower("m2", 2, 25))
	if recovered.RecoveredThrough != 28 || !slices.Equal(recovered.Revoked, []string{"mallory's"}) {
		t.Errorf("the state is %v", recovered)
	}
}

func TestSavedRoundsGiveWayToThoseThatReplacedThem(t *testing.T) {
	p := newPast(t).runTo(23)
	deposed := p.branch().runTo(29).follower("m1", 2, 23)
	p.runTo(26)
	p.expectLog(26, acceptLoss, p.folder("e3", 2, 23), p.folder("e4", 2, 0), deposed, p.follower("m2", 3, 23))
	p.expectLog(26, Choices{}, append(p.seats(2, 26), deposed)...)
}

func TestSavedRoundsCloseAGapInTheJournals(t *testing.T) {
	p := newPast(t).runTo(26)
	follower := p.follower("m2", 2, 24)
	gapped := p.runTo(29).folder("e1", 2, 29)
	gapped.Rounds = gapped.Rounds[26:]
	p.expectLog(29, Choices{}, gapped, p.folder("e2", 2, 24), p.folder("e3", 2, 24), follower)
}

// The rounds of a deposed leader may never have been committed.
func TestSavedRoundsLiftNoDoubt(t *testing.T) {
	p := newPast(t).runTo(23)
	branch := p.branch()
	branch.commit(&wire.Control{Seatings: []*wire.Seating{{Index: 0, Seat: &wire.Seat{Executor: "e4", Base: 2}}}})
	deposed := branch.runTo(29).follower("m1", 2, 23)
	without := []*Folder{p.folder("e2", 2, 23), p.folder("e3", 2, 23), p.folder("e4", 2, 23), deposed}
	p.expectDoubt("the journal of e1 is missing", slices.Concat(without, p.standbys(without))...)

	old := p.seats(2, 23)
	trimmed := &Folder{Name: "m2", Node: "m2", Rounds: p.runTo(90).rounds[26:], LastRound: 90}
	p.expectDoubt("m2 goes on to round 90", slices.Concat(old, p.standbys(old), []*Folder{deposed, trimmed})...)
}
