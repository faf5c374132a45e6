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
