package model

import (
	"time"

	"github.com/tidwall/btree"

	"ledgerline/internal/variant"
)

const (
	horizonMillis = 1000 // how far a timer may run ahead of the latest round
	refireAfter   = 500 * time.Millisecond
)

// timers are the timers of §7. A live one is in waiting until it first fires,
// and from then on in fired and once in repeats. A timer that goes stays in
// those two until its turn comes, because a record that is put again with the
// same deadline goes and comes back, and must keep its history.
type timers struct {
	live    map[variant.Timer]bool
	owed    map[variant.Timer]bool // ended by a decision before they ever fired
	fired   map[variant.Timer]bool
	waiting btree.Map[string, variant.Timer] // by deadline, then number
	repeats []repeat                         // by time
}

type repeat struct {
	timer variant.Timer
	at    time.Duration
}

func orderOf(t variant.Timer) string { return string(encoder{}.be64(t.Deadline).be64(t.ID)) }

// note accounts for a timer that has come (delta +1) or gone (-1).
func (ts *timers) note(t variant.Timer, delta int) {
	if delta < 0 {
		delete(ts.live, t)
		if !ts.owed[t] {
			ts.waiting.Delete(orderOf(t))
		}
		return
	}
	ts.live[t] = true
	if !ts.fired[t] {
		ts.waiting.Set(orderOf(t), t)
	}
}

// decide applies one decision, and returns false if it is void.
func (m *machine) decide(t variant.Timer) bool {
	if !m.timers.live[t] {
		return false
	}
	if !m.timers.fired[t] {
		m.timers.owed[t] = true
	}
	if _, isLease := m.lease(t.ID); isLease {
		m.delete(key(leaseTable, t.ID))
	} else {
		m.endSession(t.ID)
	}
	return true
}

func (m *machine) Fired(now time.Duration, limit int, dst []variant.Timer) []variant.Timer {
	ts := &m.timers
	reached := m.round.LeaseTime + uint64(min(max((now-m.round.Now).Milliseconds(), 0), horizonMillis))
	for end := len(dst) + limit; len(dst) < end; {
		t := ts.takeFirst(reached)
		if t.ID == 0 {
			t = ts.takeRepeat(now)
		}
		if t.ID == 0 {
			break
		}
		dst = append(dst, t)
		delete(ts.owed, t)
		if ts.live[t] {
			ts.fired[t] = true
			ts.repeats = append(ts.repeats, repeat{t, now + refireAfter})
		}
	}
	return dst
}

// takeFirst removes a timer that is due to fire for the first time. Without
// one it returns the zero timer.
func (ts *timers) takeFirst(reached uint64) variant.Timer {
	if _, t, ok := ts.waiting.Min(); ok && t.Deadline <= reached {
		ts.waiting.PopMin()
		return t
	}
	return variant.Timer{}
}

// takeRepeat is takeFirst for the timers that are due to fire again.
func (ts *timers) takeRepeat(now time.Duration) variant.Timer {
	for len(ts.repeats) > 0 && ts.repeats[0].at <= now {
		t := ts.repeats[0].timer
		ts.repeats = ts.repeats[1:]
		if ts.live[t] {
			return t
		}
		delete(ts.fired, t)
	}
	return variant.Timer{}
}

func newTimers() timers {
	return timers{live: map[variant.Timer]bool{}, owed: map[variant.Timer]bool{}, fired: map[variant.Timer]bool{}}
}
