package recovery

import (
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/core/voter"
)

func TestFoldersThatAgreeProveNothingWithoutTheGateways(t *testing.T) {
	p := newPast(t).runTo(25)
	seats := p.seats(2, 25)
	folders := slices.Concat(seats, p.standbys(seats))
	p.confirmed["g1"] = voter.Confirmed{Term: 2, Round: 25}
	if _, report := p.decideOnOnly(Choices{}, folders...); !strings.Contains(report, saysNothing) {
		t.Errorf("with every confirmed round:\n%s", report)
	}
	p.confirmed["g1"] = voter.Confirmed{Term: 2, Round: 26}
	p.expectDoubt("g1 confirmed one in round 26", folders...)
	p.confirmed["g1"] = voter.Confirmed{Term: 2, Round: 26, AtMost: true}
	p.expectDoubt("g1 saw round 26", folders...)
	delete(p.confirmed, "g1")
	p.expectDoubt("how far g1 confirmed", folders...)
}

func TestTheNoteOnAGatewaysFormerMachineRemovesNoDoubt(t *testing.T) {
	p := newPast(t).runTo(25)
	seats := p.seats(2, 25)
	origin := Origin{Cluster: p.leader.Trust.Fingerprint(), Cell: p.cell.Name}
	present := &Gathered{Origin: origin, Machine: p.node("g1").Machine, Folders: slices.Concat(seats, p.standbys(seats)), Confirmed: p.confirmed}
	expectLossless := func(want bool, formerRound uint64) {
		t.Helper()
		former := &Gathered{Origin: origin, Machine: "former", Confirmed: map[string]voter.Confirmed{"g1": {Term: 2, Round: formerRound}}}
		for _, gathered := range [][]*Gathered{{present, former}, {former, present}} {
			if got := must(Decide(p.cell, p.leader.Trust, gathered, Choices{})).isLossless(); got != want {
				t.Errorf("with the file of %s last, it is lossless: %v", gathered[1].Machine, got)
			}
		}
	}
	p.confirmed["g1"] = voter.Confirmed{Term: 2, Round: 25}
	expectLossless(true, 20)
	expectLossless(false, 26)
	p.confirmed["g1"] = voter.Confirmed{Term: 2, Round: 26}
	expectLossless(false, 20)
	delete(p.confirmed, "g1")
	expectLossless(false, 20)
}

func TestTheNoteOfAGatewayThatHasLeftAndComeBackRemovesNoDoubt(t *testing.T) {
	p := newPast(t).runTo(25)
	seats := p.seats(2, 25)
	p.confirmed["g1"] = voter.Confirmed{Term: 2, Round: 20}
	p.cell.Node("g1").Moves = 2
	origin := Origin{Cluster: p.leader.Trust.Fingerprint(), Cell: p.cell.Name}
	for moves, want := range map[uint64]bool{0: false, 2: true} {
		gathered := &Gathered{Origin: origin, Machine: p.node("g1").Machine, Folders: slices.Concat(seats, p.standbys(seats)), Confirmed: p.confirmed, Moves: map[string]uint64{"g1": moves}}
		if got := must(Decide(p.cell, p.leader.Trust, []*Gathered{gathered}, Choices{})).isLossless(); got != want {
			t.Errorf("with a note from after %d moves, it is lossless: %v", moves, got)
		}
	}
}
