package test

import (
	"slices"
	"testing"
	"time"

	"ledgerline/internal/fault"
	"ledgerline/internal/lab/cell"
	"ledgerline/meta"
)

// shortEvasions are those of fault.Evasions that the short form tries.
var shortEvasions = []string{"trickles and claims to rebuild", "breaks links, withholding reports", "answers only what is checked", "claims to rebuild", "hides its timers"}

var trickleOnceSeated = fault.Setting{Kind: fault.Trickle, Span: 400 * time.Millisecond, While: fault.Holder}

// corrupt has every copy of a variant take up an evasion.
func (r *rig) corrupt(variant string, settings ...fault.Setting) (incidents []int) {
	r.Helper()
	for _, setting := range settings {
		incidents = append(incidents, r.inject(cell.Fault{Setting: setting, Variant: variant}))
	}
	return incidents
}

// oustLimit is when a liar that still has its seat is taken to have it for good.
const oustLimit = 30 * time.Second

// awaitHonestSeats holds the cell to three votes without a variant's, from some time on.
func (r *rig) awaitHonestSeats(liar string, since time.Time) {
	r.Helper()
	honest := func(s cell.Status) bool { return s.Voting == 3 && !hasVariant(s.With("active"), liar) }
	s := r.await("three honest seats", func(s cell.Status) bool { return honest(s) || time.Since(since) > oustLimit })
	if !honest(s) {
		r.Errorf("after %v there are no three votes without %s's: %v", oustLimit, liar, s)
		return
	}
	r.restoredIn(time.Since(since), "from the fault to three honest votes")
}

func TestALyingVariantIsOvertaken(t *testing.T) {
	t.Parallel()
	for _, evasion := range fault.Evasions {
		if !*soak && !slices.Contains(shortEvasions, evasion.Name) {
			continue
		}
		t.Run(evasion.Name, func(t *testing.T) {
			r := start(t, setup{})
			var liars []string
			for try := 0; try < form(1, 3) && !r.Failed(); try++ {
				liar := r.actives()[(try+int(*seed))%3].Variant
				liars = append(liars, r.copiesOf(liar)...)
				began := time.Now()
				incidents := r.corrupt(liar, evasion.Settings...)
				r.awaitHonestSeats(liar, began)
				r.awaitAnyEffect("one part of an evasion may cost the liar its seat", incidents...)
				// It must not win the seat back by behaving well, now that it has none.
				for end := time.Now().Add(form(time.Second, 5*time.Second)); time.Now().Before(end) && !r.Failed(); time.Sleep(100 * time.Millisecond) {
					if hasVariant(r.Status().With("active"), liar) {
						t.Errorf("%s has a seat again: %v", liar, r.Status())
					}
				}
				r.heal(incidents...)
			}
			r.expectNoErrors()
			r.expectEjectedOnly(liars...)
		})
	}
}

// The honest challengers are further from the leader than the holders are.
func TestADistantChallengerOvertakesALiar(t *testing.T) {
	r := start(t, setup{})
	status := r.awaitWhole()
	liar := status.With("active")[0].Variant
	for _, n := range status.With("standby") {
		if n.Variant != liar {
			r.awaitEffect(r.inject(cell.On(fault.Dawdle, n.ID).By(200 * time.Millisecond)))
		}
	}
	began := time.Now()
	incidents := r.corrupt(liar, trickleOnceSeated)
	r.awaitHonestSeats(liar, began)
	r.heal(incidents...)
	r.expectNoErrors()
	r.expectEjectedOnly(r.copiesOf(liar)...)
}

// The variant in reserve lies. It catches up as late as it can and still get a seat, and then stops.
func TestALyingChallengerDoesNotDrawOutAnHonestSeatsFault(t *testing.T) {
	t.Parallel()
	for _, late := range form([]time.Duration{2900 * time.Millisecond}, []time.Duration{0, 1400 * time.Millisecond, 2400 * time.Millisecond, 2900 * time.Millisecond}) {
		t.Run(late.String(), func(t *testing.T) {
			r := start(t, setup{})
			actives := r.actives()
			variants := r.Status().Variants()
			liar := variants[slices.IndexFunc(variants, func(v string) bool { return !hasVariant(actives, v) })]
			incidents := r.corrupt(liar, fault.Setting{Kind: fault.Lurch, Span: late, While: fault.Challenger}, trickleOnceSeated)
			r.excuse("the liar need never be seated", incidents[1])
			r.awaitOrdersRead(r.copiesOf(liar)...)
			began := time.Now()
			hang := r.inject(cell.On(fault.Hang, actives[0].ID))
			r.await("the hung seat to be overtaken", func(s cell.Status) bool { return s.Node(actives[0].ID).Role != "active" })
			r.awaitHonestSeats(liar, began)
			r.heal(append(incidents, hang)...)
			r.expectNoErrors()
			r.expectEjectedOnly(append(r.copiesOf(liar), actives[0].ID)...)
		})
	}
}

// These liars never owe anything for half a second, or cannot be told from one that is a
// little slow, so they keep their seats. They must not be able to use an honest seat's fault.
func TestALiarThatKeepsItsSeatCannotStopTheCell(t *testing.T) {
	t.Parallel()
	for name, settings := range map[string][]fault.Setting{
		"only breaks links":           {{Kind: fault.BreakLinks, Span: time.Second}},
		"says its store stands still": {{Kind: fault.ClaimLess}, {Kind: fault.ClaimLagging}},
		"lags under the limit":        {{Kind: fault.Lag, Span: 400 * time.Millisecond}},
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t, setup{})
			actives := r.actives()
			incidents := r.corrupt(actives[0].Variant, settings...)
			r.awaitEffect(incidents[0])
			r.excuse("a status carries only the first claim, and a copy that holds nothing need not be audited", incidents[1:]...)
			time.Sleep(form(time.Second, 10*time.Second))
			t.Logf("the liar is %s", r.Status().Node(actives[0].ID).Role)
			writers := r.startWriters()
			r.replace(cell.On(fault.Hang, actives[1].ID), "late")
			r.within(time.Second, writers.finish(), "the longest gap in replies")
			r.heal(incidents...)
			r.restoredIn(r.finish().Checker.LatestExpiry, "the latest expiry")
			r.expectEjectedOnly(append(r.copiesOf(actives[0].Variant), actives[1].ID)...)
		})
	}
}

// awaitAnswer returns how long the cell takes to confirm a write.
func (r *rig) awaitAnswer() time.Duration {
	r.Helper()
	began := time.Now()
	ctx := r.patiently()
	for {
		_, err := r.client.Do(ctx, &meta.Request{Op: meta.OpSetAttr, Path: "/"})
		if err == nil {
			return time.Since(began)
		}
		r.must(ctx.Err())
		time.Sleep(10 * time.Millisecond)
	}
}

// Each liar holds a seat when the election begins.
func TestALyingVariantCannotDelayAnElection(t *testing.T) {
	t.Parallel()
	for name, settings := range map[string][]fault.Setting{
		"claims more":  {{Kind: fault.ClaimMore}},
		"claims less":  {{Kind: fault.ClaimLess}, {Kind: fault.BreakLinks, Span: 100 * time.Millisecond}},
		"says nothing": {{Kind: fault.Mute}},
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t, setup{})
			for range form(1, 3) {
				// First the leader dies and stays away, and then all three restart.
				for _, monitors := range []int{1, 3} {
					status := r.awaitWhole()
					incidents := r.corrupt(status.With("active")[0].Variant, settings...)
					r.awaitEffect(incidents[0])
					limit := time.Second
					absence := untilHealed
					if monitors == 3 {
						limit = cell.RestoreLimit
						absence = 0
					}
					for _, n := range append(status.With("leader"), status.With("follower")...)[:monitors] {
						incidents = append(incidents, r.inject(cell.On(cell.Kill, n.ID).Lasting(absence)))
					}
					took := r.awaitAnswer()
					r.within(limit, took, "from the monitors' death to a confirmed write")
					r.heal(incidents...)
					r.serve()
				}
			}
		})
	}
}

// The monitors check their log against the seats when most of them have restarted.
// One seat dies with them, and the liar in another says nothing.
func TestASilentLiarBesideADeadSeatCannotDelayARestart(t *testing.T) {
	r := start(t, setup{})
	status := r.awaitWhole()
	actives := status.With("active")
	incidents := r.corrupt(actives[0].Variant, fault.Setting{Kind: fault.Mute})
	r.awaitEffect(incidents[0])
	for _, n := range append(status.With("leader"), status.With("follower")...) {
		r.inject(cell.On(cell.Kill, n.ID))
	}
	incidents = append(incidents, r.inject(cell.On(cell.Kill, actives[1].ID).Lasting(untilHealed)))
	r.restoredIn(r.awaitAnswer(), "from the monitors' death to a confirmed write")
	r.heal(incidents...)
	r.serve()
}

func TestARoundThatIsSlowInEveryVariantEjectsNobody(t *testing.T) {
	r := start(t, setup{})
	slow := form(8*time.Second, 30*time.Second)
	before := r.awaitWhole()
	incident := r.inject(cell.Fault{Setting: fault.Setting{Kind: fault.SlowRound, Span: slow}})
	r.awaitEffect(incident)
	ends := r.incident(incident).Effect.Add(slow)
	for time.Until(ends) > lateness && !r.Failed() {
		r.expectRefusals()
		time.Sleep(500 * time.Millisecond)
	}
	r.expectEjectedOnly()
	if r.Failed() {
		return
	}
	time.Sleep(time.Until(ends))
	r.restoredIn(r.awaitAnswer(), "from the end of the round to a confirmed write")
	r.await("three votes", func(s cell.Status) bool { return s.Voting == 3 })
	r.restoredIn(time.Since(ends), "from the end of the round to three votes")

	// A challenger that met the round late is still in it.
	time.Sleep(form(lateness, slow))
	r.serve()
	r.probe(meta.OK)
	r.finish()
	r.expectEjectedOnly()
	for _, n := range before.Nodes {
		if r.Status().Node(n.ID).PID != n.PID {
			t.Errorf("%s was restarted", n.ID)
		}
	}
}
