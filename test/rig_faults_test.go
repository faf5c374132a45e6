package test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"ledgerline/internal/fault"
	"ledgerline/internal/lab/cell"
)

// A test fails if one of its faults had no effect, since it would have passed for nothing. So that
// this is not left to chance, heal and the end of the test wait for the effect, and do not race it.

// excuses holds an incidentOf for each fault that may have no effect.
var excuses sync.Map

type incidentOf struct {
	cell *cell.Cell
	id   int
}

func (r *rig) inject(f cell.Fault) (incident int) {
	r.Helper()
	incident, err := r.Inject(r.patiently(), f)
	r.must(err)
	return incident
}

// injectForAtLeast waits out a fault that has a duration, and lets it go on until it has had its effect.
func (r *rig) injectForAtLeast(f cell.Fault) (incident int) {
	r.Helper()
	if f.For == 0 {
		return r.inject(f)
	}
	incident = r.inject(f.Lasting(untilHealed))
	time.Sleep(f.For)
	r.heal(incident)
	return incident
}

// excuse says why some faults may have no effect.
func (r *rig) excuse(why string, incidents ...int) {
	for _, id := range incidents {
		excuses.Store(incidentOf{r.Cell, id}, true)
		fmt.Fprintf(r.Output(), "%v may have no effect: %s\n", r.incident(id).Fault, why)
	}
}

// awaitAnyEffect is for faults of which one may forestall the others. One must have an effect, and the rest are excused.
func (r *rig) awaitAnyEffect(why string, incidents ...int) {
	r.Helper()
	struck := func(id int) bool { return !r.incident(id).Effect.IsZero() }
	if !holdsWithin(patience, func() bool { return slices.ContainsFunc(incidents, struck) }) {
		r.Fatalf("none of %d faults had an effect", len(incidents))
	}
	r.excuse(why, incidents...)
}

// play does the faults of a schedule.
func (r *rig) play(start time.Time, schedule []cell.Fault) {
	r.Helper()
	earlier := len(r.Account().Incidents)
	r.must(r.Play(r.Context(), start, schedule))
	var played []int
	for _, in := range r.Account().Incidents[earlier:] {
		played = append(played, in.ID)
	}
	r.awaitAnyEffect("a schedule's faults overlap, and end by the clock", played...)
}

// heal ends some faults together, once they have had their effect. That of a RollBack comes with its end.
func (r *rig) heal(incidents ...int) {
	r.Helper()
	expectEffectsOf(r.T, r.Cell, func(in cell.Incident) bool { return slices.Contains(incidents, in.ID) && in.Kind != cell.RollBack })
	for _, incident := range incidents {
		r.must(r.Heal(incident))
	}
}

func (r *rig) incident(incident int) cell.Incident { return r.Account().Incidents[incident] }

func (r *rig) awaitEffect(incidents ...int) {
	r.Helper()
	for _, incident := range incidents {
		r.await(fmt.Sprint("the effect of ", r.incident(incident).Fault), func(cell.Status) bool { return !r.incident(incident).Effect.IsZero() })
	}
}

// awaitOrdersRead waits until some nodes know of every fault so far. A node reads
// all its orders at once, so the effect of a later, harmless one shows that.
func (r *rig) awaitOrdersRead(nodes ...string) {
	r.Helper()
	var probes []int
	for _, id := range nodes {
		probes = append(probes, r.inject(cell.On(fault.Dawdle, id).By(time.Nanosecond)))
	}
	r.heal(probes...)
}

func expectEffects(t *testing.T, c *cell.Cell) {
	expectEffectsOf(t, c, func(cell.Incident) bool { return true })
}

// expectEffectsOf waits until each of the chosen faults has had an effect, unless it has an excuse.
func expectEffectsOf(t *testing.T, c *cell.Cell, chosen func(cell.Incident) bool) {
	t.Helper()
	if t.Failed() || t.Skipped() {
		return
	}
	var owed []cell.Incident
	holdsWithin(patience, func() bool {
		owed = slices.DeleteFunc(c.Account().Incidents, func(in cell.Incident) bool {
			_, excused := excuses.Load(incidentOf{c, in.ID})
			return excused || !chosen(in) || !in.Effect.IsZero()
		})
		return len(owed) == 0
	})
	for _, in := range owed {
		t.Errorf("this fault had no effect, and the test gives no excuse: %v", in.Fault)
	}
}
