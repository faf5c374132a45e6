package test

import (
	"fmt"
	"testing"
	"time"

	"ledgerline/internal/fault"
	"ledgerline/internal/lab/cell"
	"ledgerline/meta"
)

const doubtAlarm = "several variants' timers are ahead"

// Timers that are early in several variants at once may be the monitors' error. The cell
// must refuse, say why and decommission nobody, and serve again when the timers are right.
func TestEarlyTimersInSeveralVariantsDecommissionNobody(t *testing.T) {
	t.Parallel()
	const refire = 500 * time.Millisecond // as the specification has it
	for _, variants := range []int{2, 3} {
		t.Run(fmt.Sprint(variants), func(t *testing.T) {
			r := start(t, setup{})
			before := r.awaitWhole()

			incidents := r.fireEarly(before.With("active")[:variants], refire)
			for end := time.Now().Add(form(lateness, time.Minute)); time.Now().Before(end) && !r.Failed(); {
				r.probe(meta.NoMajority)
				if !hasAlarm(r.Status(), doubtAlarm) {
					t.Errorf("the alarm ended while the timers were still early: %v", r.Status())
				}
				time.Sleep(refire / 2)
			}
			r.heal(incidents...)
			r.await("the alarm to end", func(s cell.Status) bool { return !hasAlarm(s, doubtAlarm) })
			r.serve()

			// These are early only as they are set, so the doubt lapses while the
			// cell refuses, and begins anew each time that it serves.
			incidents = r.fireEarly(before.With("active")[:variants], 0)
			time.Sleep(lateness)
			r.heal(incidents...)
			r.await("the alarm to end", func(s cell.Status) bool { return !hasAlarm(s, doubtAlarm) })
			r.serve()

			r.finish()
			r.expectEjectedOnly()
			for _, n := range before.Nodes {
				now := r.Status().Node(n.ID)
				if now.PID != n.PID || now.Incarnation != n.Incarnation {
					t.Errorf("%s was restarted or rebuilt", n.ID)
				}
			}
		})
	}
}

// fireEarly makes the timers of some executors' variants early, and waits for the alarm.
func (r *rig) fireEarly(executors []cell.Node, refire time.Duration) (incidents []int) {
	r.Helper()
	for _, n := range executors {
		incidents = append(incidents, r.inject(cell.InEveryCopy(fault.EarlyTimers, n.Variant).By(refire)))
	}
	for _, incident := range incidents {
		r.awaitEffect(incident)
	}
	r.awaitAlarm(doubtAlarm)
	return incidents
}
