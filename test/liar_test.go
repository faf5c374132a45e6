package test

import (
	"testing"
	"time"

	"ledgerline/internal/daemon/osdisk"
	"ledgerline/internal/fault"
	"ledgerline/internal/lab/cell"
	"ledgerline/internal/lab/workload"
	"ledgerline/meta"
)

// By its end every active has been replaced, so the checker's oldest handles
// are tried on executors that never opened them.
func TestEachVariantLiesFirst(t *testing.T) {
	r := start(t, setup{})
	var liars []string
	for _, variant := range r.variantsInTurn() {
		liar := r.one("active", variant)
		var delays []int
		for _, honest := range r.actives() {
			if honest.ID != liar.ID {
				delays = append(delays, r.inject(cell.On(fault.Dawdle, honest.ID).By(30*time.Millisecond)))
				r.awaitEffect(delays[len(delays)-1])
			}
		}
		liars = append(liars, liar.ID)
		r.replace(cell.On(cell.Lie, liar.ID), "wrong")
		r.heal(delays...)
	}
	r.expectNoErrors()
	r.expectEjectedOnly(liars...)
}

func TestEachKindOfLieIsFound(t *testing.T) {
	r := start(t, setup{})
	for _, kind := range []fault.Kind{fault.LieWrites, fault.LieReads, fault.LieChanges} {
		lie := r.inject(cell.Of(kind, workload.Active))
		if e := r.awaitEjection(lie, "wrong"); !e.Rebuilt || len(e.Evidence) == 0 {
			t.Errorf("%s: rebuilt is %v, with %d pieces of evidence", kind, e.Rebuilt, len(e.Evidence))
		}
		r.restoredIn(r.incident(lie).Restore, "from the lie to three-way voting")
		victim := r.incident(lie).Victim
		if now := r.awaitRestart(lie).Node(victim.ID); now.Incarnation <= victim.Incarnation {
			t.Errorf("%s kept its key", victim.ID)
		}
	}
	r.expectNoErrors()
}

func TestStandbyBreaksATie(t *testing.T) {
	t.Parallel()
	for _, kind := range []fault.Kind{fault.Hang, cell.Pause} {
		t.Run(string(kind), func(t *testing.T) {
			r := start(t, setup{})
			actives := r.actives()
			r.awaitEffect(r.inject(cell.On(kind, actives[0].ID)))
			r.awaitEjection(r.inject(cell.On(cell.Lie, actives[1].ID)), "wrong")
			r.serve()
			r.finish()
			r.expectEjectedOnly(actives[0].ID, actives[1].ID)
		})
	}
}

func TestTieWaitsForAStandby(t *testing.T) {
	r := start(t, noStandbys)
	actives := r.actives()
	absence := r.inject(cell.On(cell.Kill, actives[0].ID).Lasting(untilHealed))
	r.await("two-way voting", func(s cell.Status) bool { return s.Voting == 2 })
	lie := r.inject(cell.On(cell.Lie, actives[1].ID))
	r.awaitEffect(lie)
	for end := time.Now().Add(lateness); time.Now().Before(end); time.Sleep(lateness / 4) {
		r.expectRefusals()
	}
	r.expectEjectedOnly(actives[0].ID) // when two differ, neither is blamed
	r.heal(absence)
	r.awaitEjection(lie, "wrong")
	r.serve()
	r.finish()
	r.expectEjectedOnly(actives[0].ID, actives[1].ID)
}

// With no variant in reserve, one liar succeeds another until none is left.
func TestEveryCopyOfAVariantLies(t *testing.T) {
	t.Parallel()
	begin := func(t *testing.T) (r *rig, liars, honest string) {
		r = start(t, setup{up: threeVariants})
		r.age()
		variants := r.Status().Variants()
		return r, variants[int(*seed)%len(variants)], variants[int(*seed+1)%len(variants)]
	}
	t.Run("in ranges alone", func(t *testing.T) {
		r, liars, _ := begin(t)
		ranges := r.forge(fault.CorruptRanges, liars)
		served := r.resyncUntilStruck(ranges, liars)
		r.await("the forger to be judged", func(cell.Status) bool { return len(r.Account().Ejections) > 0 })
		r.heal(ranges)
		r.expectEjectedOnly(r.copiesOf(liars)...)
		r.expectUnpoisoned(served)
	})
	t.Run("in everything", func(t *testing.T) {
		r, liars, honest := begin(t)
		// The lies move seats, so the standby must be gone before they begin.
		wiped := r.one("standby", honest)
		hold := r.inject(cell.On(fault.StallResync, wiped.ID))
		absence := r.takeDown(wiped.ID)
		r.must(r.BehindTheWardens(osdisk.Dir(wiped.Dir).Wipe))

		lie, checkpoints, ranges := r.forge(cell.Lie, liars), r.forge(fault.CorruptCheckpoints, liars), r.forge(fault.CorruptRanges, liars)
		r.excuse("a liar may be ejected before it is asked to serve", checkpoints, ranges)
		r.awaitEffect(lie)
		r.heal(absence)
		r.awaitCopying(wiped, hold)
		r.heal(hold)
		r.await(wiped.ID+" to become current", func(s cell.Status) bool { return isCurrent(s.Node(wiped.ID)) })
		r.await("a liar to be ejected for each copy", func(cell.Status) bool { return len(r.Account().Ejections) >= len(r.copiesOf(liars)) })
		time.Sleep(form(lateness, time.Minute))
		r.heal(lie, checkpoints, ranges)
		r.expectEjectedOnly(r.copiesOf(liars)...)
		r.expectUnpoisoned(wiped)
	})
}

// forge has every copy of a variant misbehave, and sign what it has falsified.
func (r *rig) forge(kind fault.Kind, variant string) (incident int) {
	r.Helper()
	f := cell.InEveryCopy(kind, variant)
	f.Forged = true
	return r.inject(f)
}

// expectUnpoisoned seats a copy and ends the drill. If its resync was poisoned, the final reading of every file outvotes it.
func (r *rig) expectUnpoisoned(rebuilt cell.Node) {
	r.Helper()
	r.seat(rebuilt)
	r.expectNoErrors()
	if r.Status().Node(rebuilt.ID).Role != "active" {
		r.Errorf("%s did not keep its seat", rebuilt.ID)
	}
	for _, e := range r.Account().Ejections {
		if e.Node == rebuilt.ID {
			r.Errorf("%s was ejected as %s: %s", e.Node, e.Reason, e.Detail)
		}
	}
}

// seat makes a copy active, by killing the other copies of its variant. That takes a cell of three
// variants. It may hold the seat already, since a holder that has outvoted two liars gives way to another copy.
func (r *rig) seat(standby cell.Node) {
	r.Helper()
	var absences []int
	active := r.one("active", standby.Variant)
	for _, id := range r.copiesOf(standby.Variant) {
		if id != standby.ID && id != active.ID {
			absences = append(absences, r.inject(cell.On(cell.Kill, id).Lasting(untilHealed)))
			r.await(id+" to be down", func(s cell.Status) bool { return s.Node(id).Role != "standby" })
		}
	}
	if active.ID != standby.ID {
		absences = append(absences, r.inject(cell.On(cell.Kill, active.ID).Lasting(untilHealed)))
	}
	r.await(standby.ID+" to vote, and to be in no doubt", func(s cell.Status) bool {
		return s.Voting == 3 && s.Node(standby.ID).Role == "active" && !givesWay(s)
	})
	r.heal(absences...)
}

// The successor has the same bug, and survives only if it never executes the request.
func TestRequestCrashesOneProcess(t *testing.T) {
	r := start(t, setup{up: threeVariants})
	for i, request := range []meta.Request{{Op: meta.OpCreate, Path: "poison"}, {Op: meta.OpStat, Path: "poison"}} {
		before := r.awaitWhole()
		victim := before.With("active")[i]
		f := cell.InEveryCopy(fault.CrashOnRequest, victim.Variant)
		f.Path = request.Path
		bug := r.inject(f)
		r.awaitOrdersRead(r.copiesOf(victim.Variant)...)
		r.do(request)
		r.await("the victim to return", func(s cell.Status) bool { return s.Whole() && s.Node(victim.ID).PID != victim.PID })
		r.serve()
		for _, n := range before.Nodes {
			if n.ID != victim.ID && r.Status().Node(n.ID).PID != n.PID {
				t.Errorf("%v cost %s its process too", request.Op, n.ID)
			}
		}
		if ejections := len(r.Account().Ejections); ejections != i+1 {
			t.Errorf("%d such requests have cost %d ejections", i+1, ejections)
		}
		r.heal(bug)
	}
	r.expectNoErrors()
}
