package rules

import (
	"time"

	"ledgerline/internal/core/variant"
)

const (
	// horizonMillis is how far a timer may fire beyond the lease time of the latest round.
	horizonMillis = 1000
	repeatAfter   = 500 * time.Millisecond
)

// timers has the deadlines of the ledger (§9), in a standby too. A timer is not removed when its lease or
// session changes. It is checked against the ledger when it comes up, or when there are too many and
// the sweep passes it.
type timers struct {
	ledger *Ledger
	// leaseTime is that of the latest round, which was applied at appliedAt.
	leaseTime uint64
	appliedAt time.Duration

	// waiting has every timer that has yet to fire.
	waiting agenda
	// owed has those of them that their own decision has ended.
	owed map[variant.Timer]bool
	// repeats has the timers that have fired, by when they fire again. fired has the same as a set.
	repeats []repeat
	fired   map[variant.Timer]bool
}

type repeat struct {
	timer variant.Timer
	at    time.Duration
}

func newTimers(l *Ledger) *timers {
	return &timers{ledger: l, waiting: agenda{bins: map[uint64]*heap{}}, owed: map[variant.Timer]bool{}, fired: map[variant.Timer]bool{}}
}

// setClock says what the lease time is at a reading of the executor's clock.
func (ts *timers) setClock(leaseTime uint64, now time.Duration) {
	ts.leaseTime = leaseTime
	ts.appliedAt = now
}

// dropLapsed does in a standby what firing does in a machine, lest a new machine find the heap full of ended timers.
func (ts *timers) dropLapsed() {
	for metCurrent := false; !metCurrent && ts.waiting.count > 0; {
		early := ts.waiting.takeEarly(make([]variant.Timer, 0, warmBatch))
		for _, timer := range early {
			ts.ledger.leases.rows.warm(timer.ID)
			ts.ledger.sessions.rows.warm(timer.ID)
		}
		for _, timer := range early {
			if ts.isCurrent(timer) {
				ts.waiting.push(timer)
				metCurrent = true
			}
		}
	}
}

// takeDue is that of the agenda, and also asks for the rows that the timers are most likely about.
func (ts *timers) takeDue(due []variant.Timer, leaseTime uint64) []variant.Timer {
	due = ts.waiting.takeDue(due, leaseTime)
	for _, timer := range due {
		ts.ledger.leases.rows.warm(timer.ID)
	}
	return due
}

func (ts *timers) liveBound() int {
	return ts.ledger.leases.rows.count + ts.ledger.sessions.rows.count + ts.ledger.caches.rows.count
}

func (ts *timers) isOfLease(timer variant.Timer) bool {
	l := ts.ledger.leases.rows.get(timer.ID)
	return l.mode != 0 && l.deadline == timer.Deadline
}

func (ts *timers) isOfSession(timer variant.Timer) bool {
	s := ts.ledger.sessions.rows.get(timer.ID)
	return s.hasTimer() && s.deadline == timer.Deadline
}

func (ts *timers) isOfCache(timer variant.Timer) bool {
	r := ts.ledger.caches.rows.get(timer.ID)
	return r.kind != 0 && r.deadline == timer.Deadline
}

func (ts *timers) isCurrent(timer variant.Timer) bool {
	return ts.isOfLease(timer) || ts.isOfSession(timer) || ts.isOfCache(timer)
}

// arm is called once the ledger has the timer. It sweeps a little, so that a client who
// keeps renewing an hour's lease can neither fill the memory nor cause a long pause.
func (ts *timers) arm(timer variant.Timer) {
	const slack, sweepSteps = 1 << 16, 4
	ts.waiting.push(timer)
	for step := 0; step < sweepSteps && ts.waiting.count > 2*ts.liveBound()+slack; step++ {
		ts.waiting.sweep(func(met variant.Timer) bool { return ts.isCurrent(met) || ts.owed[met] })
	}
}

// decide has the effect of a decision, and reports whether it had one.
func (ts *timers) decide(timer variant.Timer) bool {
	switch {
	case ts.isOfLease(timer):
		ts.ledger.setLease(timer.ID, lease{})
	case ts.isOfSession(timer):
		ts.ledger.endSession(timer.ID)
	case ts.isOfCache(timer):
		// This comes first, since arming a ban sweeps the heap.
		ts.noteDecided(timer)
		ts.ledger.endCache(timer.ID, ts.leaseTime)
		return true
	default:
		return false
	}
	ts.noteDecided(timer)
	return true
}

func (ts *timers) noteDecided(timer variant.Timer) {
	if ts.fired[timer] {
		delete(ts.fired, timer)
	} else {
		ts.owed[timer] = true
	}
}

func (ts *timers) fire(now time.Duration, limit int, dst []variant.Timer) []variant.Timer {
	limit += len(dst)
	reached := ts.leaseTime + uint64(min(max(now-ts.appliedAt, 0).Milliseconds(), horizonMillis))
	for len(dst) < limit {
		var room [warmBatch]variant.Timer
		due := ts.takeDue(room[:0:min(limit-len(dst), warmBatch)], reached)
		if len(due) == 0 {
			break
		}
		for _, timer := range due {
			dst = ts.fireFirst(timer, now, dst)
		}
	}
	for len(dst) < limit && len(ts.repeats) > 0 && ts.repeats[0].at <= now {
		timer := ts.repeats[0].timer
		ts.repeats = ts.repeats[1:]
		if ts.fired[timer] && ts.isCurrent(timer) {
			ts.repeats = append(ts.repeats, repeat{timer, now + repeatAfter})
			dst = append(dst, timer)
		} else {
			delete(ts.fired, timer)
		}
	}
	return dst
}

// fireFirst appends a timer that has left the heap, unless it is no longer to fire.
func (ts *timers) fireFirst(timer variant.Timer, now time.Duration, dst []variant.Timer) []variant.Timer {
	switch {
	case ts.owed[timer]:
		delete(ts.owed, timer)
	case ts.isCurrent(timer) && !ts.fired[timer]:
		ts.fired[timer] = true
		ts.repeats = append(ts.repeats, repeat{timer, now + repeatAfter})
	default:
		return dst
	}
	return append(dst, timer)
}
