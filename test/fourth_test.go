package test

import (
	"slices"
	"testing"
	"time"

	"ledgerline/internal/fault"
	"ledgerline/internal/lab/cell"
	"ledgerline/meta"
)

func hasVariant(nodes []cell.Node, variant string) bool {
	return slices.ContainsFunc(nodes, func(n cell.Node) bool { return n.Variant == variant })
}

// unseated returns the one of four variants that has no seat, once the cell is whole.
func (r *rig) unseated() string {
	r.Helper()
	s := r.awaitWhole()
	left := slices.DeleteFunc(s.Variants(), func(variant string) bool { return hasVariant(s.With("active"), variant) })
	if len(left) != 1 || len(s.With("standby")) != 6 {
		r.Fatalf("want one variant without a seat, and a pool of six: %v", s)
	}
	return left[0]
}

// unseat does a fault to a variant's active, and checks which variant is then left out.
func (r *rig) unseat(kind fault.Kind, variant, wantUnseated, wantQuarantined string) {
	r.Helper()
	r.replace(cell.On(kind, r.one("active", variant).ID), reasons[kind]...)
	// A second lie counts only once the audits have borne out those that outvoted the first.
	if wantQuarantined != "" {
		r.await("a quarantine", func(s cell.Status) bool { return s.Quarantined != "" })
	}
	s := r.awaitRestart(len(r.Account().Incidents) - 1)
	if unseated := r.unseated(); unseated != wantUnseated || s.Quarantined != wantQuarantined {
		r.Fatalf("after %s on %s, %s has no seat and %q is in quarantine; want %s and %q",
			kind, variant, unseated, s.Quarantined, wantUnseated, wantQuarantined)
	}
}

func TestALiarsSeatGoesToTheUnseatedVariant(t *testing.T) {
	r := start(t, setup{})
	for _, liar := range r.variantsInTurn() {
		r.unseat(cell.Lie, liar, liar, "")
		r.serve()
	}
	r.expectNoErrors()
}

// This is what the fourth variant is for: with three, one liar would succeed another.
func TestABackdoorInEveryCopyCostsOneSeatOnce(t *testing.T) {
	r := start(t, setup{})
	liar := r.actives()[int(*seed)%3]
	var backdoor []int
	for _, kind := range []fault.Kind{cell.Lie, fault.CorruptCheckpoints, fault.CorruptRanges} {
		f := cell.InEveryCopy(kind, liar.Variant)
		f.Forged = true
		backdoor = append(backdoor, r.inject(f))
	}
	r.await("three other variants to vote", func(s cell.Status) bool {
		return s.Voting == 3 && !hasVariant(s.With("active"), liar.Variant)
	})
	r.restoredIn(r.Account().Restore, "from the lie to three-way voting")
	r.serve()
	r.awaitAnyEffect("the first lie costs the liar its seat", backdoor...)
	r.heal(backdoor...)
	r.expectNoErrors()
	r.expectEjectedOnly(r.copiesOf(liar.Variant)...)
	if seated := slices.DeleteFunc(r.Account().Ejections, func(e cell.Ejection) bool { return !e.WasSeated }); len(seated) != 1 {
		t.Errorf("%d executors lost a seat; want one", len(seated))
	}
}

func TestWrongTwiceIsQuarantinedUntilPardoned(t *testing.T) {
	r := start(t, setup{})
	liar, spare := r.actives()[0].Variant, r.unseated()
	r.unseat(cell.Lie, liar, liar, "")
	r.unseat(cell.Kill, spare, spare, "")
	r.unseat(cell.Lie, liar, liar, liar)
	// The seat now stays with the spare, whatever that does: one variant at most is barred.
	for _, kind := range []fault.Kind{cell.Kill, cell.Lie, cell.Lie} {
		r.unseat(kind, spare, liar, liar)
	}
	r.inject(cell.On(cell.Kill, r.awaitWhole().Leader))
	r.serve()
	r.unseat(cell.Kill, spare, liar, liar)

	r.ledgerline("pardon")
	r.await("the quarantine to end", func(s cell.Status) bool { return s.Quarantined == "" })
	r.unseat(cell.Kill, spare, spare, "")
	r.unseat(cell.Lie, liar, liar, "") // The pardon cleared its record, too.
}

// With three variants each such request costs a process, and enough of them
// would use up the variant. With four, only the first does.
func TestRepeatedPoisonLeavesThreeWayVoting(t *testing.T) {
	t.Parallel()
	for _, op := range []meta.Op{meta.OpSetAttr, meta.OpStat} {
		t.Run(op.String(), func(t *testing.T) {
			r := start(t, setup{})
			r.do(meta.Request{Op: meta.OpCreate, Path: "poison"})
			victim := r.actives()[0]
			bug := cell.InEveryCopy(fault.CrashOnRequest, victim.Variant)
			bug.Path = "poison"
			incident := r.inject(bug)
			r.awaitOrdersRead(r.copiesOf(victim.Variant)...)
			poison := func() { r.do(meta.Request{Op: op, Path: bug.Path}) }
			r.await("the victim to return", func(s cell.Status) bool {
				poison()
				return s.Whole() && s.Node(victim.ID).PID != victim.PID
			})
			r.restoredIn(r.Account().Restore, "from the ejection to three-way voting")
			for range form(200, 5000) {
				poison()
				time.Sleep(lateness / 200)
			}
			if unseated, ejections := r.unseated(), r.Account().Ejections; unseated != victim.Variant || len(ejections) != 1 {
				t.Errorf("%s has no seat, after %d ejections; want %s, after one", unseated, len(ejections), victim.Variant)
			}
			r.heal(incident)
			r.expectNoErrors()
		})
	}
}
