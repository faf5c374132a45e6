package isam

import (
	"time"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/isam/live"
)

const (
	// horizon is how far a machine's own clock may carry lease time beyond the latest round's.
	horizon     = time.Second
	refireAfter = 500 * time.Millisecond
)

// timers fires by moving a cursor along the index of deadlines, which a standby keeps too. So a new machine has nothing to arm.
//
// A timer of the index has fired exactly if it is below cursor and not in owed.
// Each one that has fired is in repeats, among others that have since ended.
type timers struct {
	deadlines *live.Calendar
	cursor    live.Pair
	// owed has the timers that began behind the cursor, and those that a decision ended before they had fired.
	owed    live.Index
	repeats []repeat

	leaseTime uint64
	appliedAt time.Duration
}

type repeat struct {
	timer live.Pair
	at    time.Duration
}

func pairOf(timer variant.Timer) live.Pair { return live.Pair{Major: timer.Deadline, Minor: timer.ID} }

// changed follows the index.
func (t *timers) changed(timer live.Pair, started bool) {
	switch {
	case !timer.Less(t.cursor):
	case started:
		t.owed.Insert(timer)
	default:
		t.owed.Delete(timer)
	}
}

// unfired returns the indices of the decisions whose timers, if they exist, have yet to fire.
func (t *timers) unfired(decisions []variant.Timer) (indices []int) {
	for i, decision := range decisions {
		timer := pairOf(decision)
		if !timer.Less(t.cursor) || t.owed.Has(timer) {
			indices = append(indices, i)
		}
	}
	return indices
}

func (t *timers) fire(now time.Duration, limit int, fired []variant.Timer) []variant.Timer {
	reached := t.leaseTime + uint64(min(now-t.appliedAt, horizon).Milliseconds())
	limit += len(fired)
	report := func(timer live.Pair) {
		fired = append(fired, variant.Timer{ID: timer.Minor, Deadline: timer.Major})
		t.repeats = append(t.repeats, repeat{timer, now + refireAfter})
	}

	firstOwed := len(fired)
	for timer := range t.owed.From(live.Pair{}) {
		if timer.Major > reached || len(fired) == limit {
			break
		}
		report(timer)
	}
	for _, timer := range fired[firstOwed:] {
		t.owed.Delete(pairOf(timer))
	}

	for timer := range t.deadlines.From(t.cursor) {
		if timer.Major > reached || len(fired) == limit {
			break
		}
		report(timer)
		t.cursor = live.Pair{Major: timer.Major, Minor: timer.Minor + 1}
	}

	for len(t.repeats) > 0 && t.repeats[0].at <= now && len(fired) < limit {
		timer := t.repeats[0].timer
		t.repeats = t.repeats[1:]
		if t.deadlines.Has(timer) {
			report(timer)
		}
	}
	return fired
}
