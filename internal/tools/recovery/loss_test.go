package recovery

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/wire"
)

const saysNothing = "What may be lost:\n  - Nothing."

func (p *past) seats(checkpoint, round uint64) []*Folder {
	return []*Folder{p.folder("e1", checkpoint, round), p.folder("e2", checkpoint, round), p.folder("e3", checkpoint, round)}
}

func (p *past) expectDoubt(words string, folders ...*Folder) {
	p.t.Helper()
	log, report := p.decideOnOnly(Choices{}, folders...)
	if log != nil || !strings.Contains(report, words) || strings.Contains(report, saysNothing) {
		p.t.Errorf("want a doubt that says %q:\n%s", words, report)
	}
	log, report = p.decideOnOnly(acceptLoss, folders...)
	if log == nil || strings.Contains(report, saysNothing) {
		p.t.Errorf("want a log, and a warning:\n%s", report)
	}
}

func TestAStandbyThatIsNotSeenMayHaveTakenOver(t *testing.T) {
	p := newPast(t).runTo(25)
	seats := p.seats(2, 25)
	standbys := p.standbys(seats)
	_, report := p.decideOnOnly(Choices{}, slices.Concat(seats, standbys)...)
	if !strings.Contains(report, saysNothing) {
		t.Errorf("with every folder:\n%s", report)
	}
	p.expectDoubt("e4, e5, e6, e7, e8, e9 are missing", seats...)
	others := slices.Concat(seats, standbys[1:])
	p.expectDoubt("of e4 are missing", others...)
	for _, spoil := range []func(*Folder){
		func(f *Folder) { f.Certificates = nil },
		func(f *Folder) { f.Trouble = "the journal is damaged" },
		func(f *Folder) { f.Name = "e4@elsewhere" },
		func(f *Folder) { setAside(f, 1) },
	} {
		f := p.folder("e4", 2, 0)
		spoil(f)
		p.expectDoubt("of e4 are missing", append(others, f)...)
	}
}

// All the executors' folders are old, and the monitor has trimmed the rounds that follow them.
func TestAMonitorsLaterRoundsAreNotDroppedInSilence(t *testing.T) {
	p := newPast(t).runTo(25)
	seats := p.seats(2, 25)
	folders := slices.Concat(seats, p.standbys(seats))
	p.runTo(90)
	trimmed := &Folder{Name: "m1", Node: "m1", Rounds: p.rounds[60:], LastRound: 90}
	p.expectDoubt("m1 goes on to round 90", append(folders, trimmed)...)
}

func TestAStaleBranchIsNoLoss(t *testing.T) {
	p := newPast(t).runTo(22)
	stale := &Folder{Name: "m1", Node: "m1", Rounds: p.branch().runTo(60).rounds, LastRound: 60}
	p.runTo(27)
	p.expectLog(27, Choices{}, append(p.seats(2, 27), stale)...)
}

func TestRoundsThatAreLeftOutAreALoss(t *testing.T) {
	p := newPast(t).runTo(29)
	gapped := p.folder("e4", 2, 29)
	gapped.Rounds = gapped.Rounds[26:]
	log, report := p.decide(Choices{Without: []string{"e4"}}, append(p.seats(2, 24), gapped)...)
	if log == nil || strings.Contains(report, saysNothing) {
		t.Errorf("committed rounds were given up:\n%s", report)
	}
}

// The copy of the monitors' state is older than the revocation, and the newest checkpoint is newer.
func TestARevocationThatOnlyTheJournalsHoldIsKept(t *testing.T) {
	p := newPast(t).runTo(12)
	p.commit(&wire.Control{Revoke: []string{"mallory's"}})
	p.runTo(25)
	folders := p.seats(2, 25)
	folders[0].Rounds[5].Round = must(proto.Marshal(&wire.Round{Control: &wire.Control{Revoke: []string{"the administrator's"}}}))
	recovered := p.expectLog(25, Choices{}, folders...)
	if !slices.Equal(recovered.Revoked, []string{"mallory's"}) {
		t.Errorf("the new log revokes %q", recovered.Revoked)
	}
}

// A read waits for no journal, so a client may have seen such rounds. A follower may not know that they were committed.
func TestRoundsThatOnlyAMonitorsLogHoldsAreKept(t *testing.T) {
	p := newPast(t).runTo(24)
	seats := p.seats(2, 24)
	p.runTo(28)
	follower := &Folder{Name: "m2", Node: "m2", Rounds: p.rounds[:26], Accepted: p.rounds[26:], LastRound: 26}
	p.expectLog(28, Choices{}, append(seats, follower)...)
}

func TestOnlyALogThatIsShownToBeWholeIsCalledLossless(t *testing.T) {
	p := newPast(t).runTo(25)
	isLossless := func(choices Choices) bool {
		s := p.expectLog(25, choices, p.seats(2, 25)...)
		return s.LosslessRecovery == s.RecoveredAt
	}
	if !isLossless(Choices{}) || isLossless(acceptLoss) {
		t.Error("the log must be lossless just if no loss was accepted")
	}
	p.state.RecoveredAt, p.state.RecoveredThrough = 1, 25
	p.copyState()
	if isLossless(Choices{}) {
		t.Error("the loss of an earlier recovery, which never leapt, is forgotten")
	}
}
