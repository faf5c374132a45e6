package monitor

import (
	"slices"
	"testing"

	"ledgerline/internal/core/wire"
)

// newPlacements has one after each of the rounds 1 to 6. Its ID is the round, and its cost is 10.
func newPlacements(checked uint64) *placements {
	p := &placements{unanswered: map[string][]*placement{}}
	for round := uint64(1); round <= 6; round++ {
		bundle := &wire.Bundle{Gateway: "g1", Id: round, Cost: 10}
		p.add(&placement{Placement: &wire.Placement{Round: round, Bundle: bundle}, gateway: "g1", id: round, round: round, checked: round == checked})
	}
	return p
}

// A gateway that is paused must not keep the others' work out.
func TestAReadIsDoneOnItsGatewaysWordOrOnceALaterRoundIsSettled(t *testing.T) {
	p := newPlacements(0)
	var owed []uint64
	for _, event := range []func(){
		func() { p.answer("g2", 100) },
		func() { p.answer("g1", 3) },
		func() { p.tick(1, 5) },
		func() { p.answer("g1", 6) },
		func() { p.tick(keepReadsTicks+1, 5) },
	} {
		event()
		owed = append(owed, p.owed)
	}
	if !slices.Equal(owed, []uint64{60, 40, 20, 10, 0}) || len(p.kept)+len(p.unanswered["g1"]) > 0 {
		t.Errorf("it owed %v, and keeps %d", owed, len(p.kept))
	}
}

// Votes spare nothing, since a liar may vote and withhold its replies.
func TestASeatIsSparedOnlyWhatItsGatewayHasAnsweredAndIsNotChecked(t *testing.T) {
	p := newPlacements(2)
	p.answer("g1", 4)
	p.tick(1, 6)
	var out shipment
	p.pick(&feed{next: 6}, &out, 0, 1)
	var sent, spared []uint64
	for _, placed := range out.placements {
		sent = append(sent, placed.Bundle.Id)
	}
	for _, bundle := range out.spared {
		spared = append(spared, bundle.Id)
	}
	if !slices.Equal(sent, []uint64{2, 4, 5}) || !slices.Equal(spared, []uint64{1, 3}) {
		t.Errorf("before round 6 it is sent %v, and spared %v", sent, spared)
	}
}
