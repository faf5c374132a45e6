package model

import (
	"time"

	"github.com/tidwall/btree"

	"ledgerline/internal/core/variant"
)

const (
	horizonMillis = 1000 // how far a timer may run ahead of the latest round
	refireAfter   = 500 * time.Millisecond
)

// timers are the timers of §9. A timer is in waiting until it first fires, even if its
// decision has ended it. From then on it is once in repeats, until its turn finds it not live.
type timers struct {
	live    map[variant.Timer]bool
	waiting *btree.Map[string, variant.Timer] // by deadline, then number
	repeats []repeat                          // by time
}

type repeat struct {
	timer variant.Timer
	at    time.Duration
}

func newTimers() timers {
	return timers{live: map[variant.Timer]bool{}, waiting: new(btree.Map[string, variant.Timer])}
}

func orderOf(t variant.Timer) string { return string(encoder{}.be64(t.Deadline).be64(t.ID)) }

// timerOf returns the timer of any record. Its deadline is 0 if there is none.
func timerOf(k, value string) variant.Timer {
	switch {
	case value != "" && k[0] == leaseTable:
		return variant.Timer{ID: numberIn(k, 0), Deadline: decodeLease(decoder(value)).deadline}
	case value != "" && k[0] == sessionTable:
		return variant.Timer{ID: numberIn(k, 0), Deadline: decodeSession(decoder(value)).deadline}
	case value != "" && k[0] == cacheTable:
		return variant.Timer{ID: numberIn(k, 0), Deadline: decodeCacheRecord(decoder(value)).deadline}
	}
	return variant.Timer{}
}

func (ts *timers) arm(t variant.Timer) {
	if t.Deadline != 0 {
		ts.live[t] = true
		ts.waiting.Set(orderOf(t), t)
	}
}

// decide applies a decision that is not void.
func (m *Machine) decide(t variant.Timer) {
	delete(m.timers.live, t)
	switch {
	case m.has(key(leaseTable, t.ID)):
		m.delete(key(leaseTable, t.ID))
	case m.has(key(cacheTable, t.ID)):
		m.endCacheRecord(t.ID)
	default:
		m.endSession(t.ID)
	}
}

// followTimers brings the timers up to the records, at the end of a round.
func (m *Machine) followTimers() {
	for _, first := range m.touched() {
		value, _ := m.records.Get(first.key)
		before := timerOf(first.key, first.value)
		after := timerOf(first.key, value)
		if before == after {
			continue
		}
		if m.timers.live[before] {
			delete(m.timers.live, before)
			m.timers.waiting.Delete(orderOf(before))
		}
		m.timers.arm(after)
	}
}

func (m *Machine) Fired(now time.Duration, limit int, dst []variant.Timer) []variant.Timer {
	reached := m.leaseTime + uint64(min((now-m.appliedAt).Milliseconds(), horizonMillis))
	for range limit {
		t, found := m.timers.takeDue(reached, now)
		if !found {
			break
		}
		dst = append(dst, t)
		m.timers.repeats = append(m.timers.repeats, repeat{t, now + refireAfter})
	}
	return dst
}

func (ts *timers) takeDue(reached uint64, now time.Duration) (t variant.Timer, found bool) {
	_, t, found = ts.waiting.Min()
	if found && t.Deadline <= reached {
		ts.waiting.PopMin()
		return t, true
	}
	for len(ts.repeats) > 0 && ts.repeats[0].at <= now {
		t = ts.repeats[0].timer
		ts.repeats = ts.repeats[1:]
		if ts.live[t] {
			return t, true
		}
	}
	return t, false
}
