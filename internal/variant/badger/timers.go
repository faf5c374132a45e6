package badger

import (
	"time"

	"ledgerline/internal/variant"
)

const (
	horizon     = time.Second
	refireAfter = 500 * time.Millisecond

	// yearDays is the size of the calendar, whose day is a millisecond of lease
	// time. Its year is longer than the usual TTL.
	yearDays       = 1 << 14
	usualDayTimers = 64
)

// calendar is a calendar queue of timers' numbers. It gives a number back on its
// day or earlier: in an earlier year, or when lease time turns out to have lagged.
type calendar struct {
	days  [yearDays][]uint64
	day   uint64   // the next to open
	today []uint64 // what remains of the last one opened
}

func (c *calendar) add(number, day uint64) {
	if c.days[day%yearDays] == nil {
		c.days[day%yearDays] = make([]uint64, 0, usualDayTimers)
	}
	c.days[day%yearDays] = append(c.days[day%yearDays], number)
	c.day = min(c.day, day)
}

// take removes a number whose day of the year has come by reached.
func (c *calendar) take(reached uint64) (number uint64, ok bool) {
	if c.day+yearDays <= reached {
		c.day = reached - yearDays + 1
	}
	for ; len(c.today) == 0; c.day++ {
		if c.day > reached {
			return 0, false
		}
		c.today, c.days[c.day%yearDays] = c.days[c.day%yearDays], nil
	}
	number, c.today = c.today[0], c.today[1:]
	return number, true
}

// alarm is the state of a session's or lease's timer.
type alarm struct {
	deadline uint64
	fired    bool // for this deadline
}

// timers has every timer that has not fired in the calendar, no later than its
// deadline, and every one that has in repeats. Neither is told when a timer ends
// or is put off: that is found out when its turn comes, within a year.
type timers struct {
	calendar calendar
	repeats  queue[repeat]
	// owed has the deadlines of timers that were decided before they had fired.
	owed table[uint64]

	leaseTime   uint64
	leaseTimeAt time.Duration
}

type repeat struct {
	variant.Timer
	at time.Duration
}

// move gives a timer a deadline, which may be the one that it has.
func (t *timers) move(number uint64, a *alarm, deadline uint64) {
	if deadline == a.deadline {
		return
	}
	if a.fired || deadline < a.deadline {
		t.calendar.add(number, deadline)
	}
	*a = alarm{deadline: deadline}
}

// alarm returns that of a session or lease, or nil.
func (t *sessions) alarm(number uint64) *alarm {
	if l := t.leases.find(number); l != nil {
		return &l.alarm
	}
	if s := t.byNumber.get(number); s != nil {
		return &s.alarm
	}
	return nil
}

func (m *machine) Fired(now time.Duration, limit int, dst []variant.Timer) []variant.Timer {
	t, had := &m.timers, len(dst)
	reached := t.leaseTime + uint64(min(max(now-t.leaseTimeAt, 0), horizon).Milliseconds())
	for taken := 0; len(dst)-had < limit; taken++ {
		number, ok := t.calendar.take(reached)
		if !ok {
			break
		}
		if taken%warmBatch == 0 {
			m.warmTimers()
		}
		if timer, fires := m.ring(number, reached, now); fires {
			dst = append(dst, timer)
		}
	}
	for taken := 0; len(dst)-had < limit; taken++ {
		r := t.repeats.front()
		if r == nil || r.at > now {
			break
		}
		if taken%warmBatch == 0 {
			m.warmRepeats()
		}
		if a := m.sessions.alarm(r.ID); a != nil && a.deadline == r.Deadline {
			dst = append(dst, r.Timer)
			t.repeats.push(repeat{r.Timer, now + refireAfter})
		}
		t.repeats.pop()
	}
	return dst
}

// ring fires a timer that the calendar gave back, or puts it in again, or drops it.
func (m *machine) ring(number, reached uint64, now time.Duration) (timer variant.Timer, fires bool) {
	t, a := &m.timers, m.sessions.alarm(number)
	owed := a == nil
	if owed {
		deadline := t.owed.find(number)
		if deadline == nil {
			return timer, false
		}
		a = &alarm{deadline: *deadline}
	}
	timer = variant.Timer{ID: number, Deadline: a.deadline}
	switch {
	case a.fired:
		return timer, false
	case a.deadline > reached:
		t.calendar.add(number, a.deadline)
		return timer, false
	case owed:
		t.owed.remove(number)
	default:
		a.fired = true
		t.repeats.push(repeat{timer, now + refireAfter})
	}
	return timer, true
}

// decide applies a decision, and reports whether it was not void.
func (m *machine) decide(timer variant.Timer) bool {
	var ended alarm
	if l := m.sessions.leases.find(timer.ID); l != nil && l.deadline == timer.Deadline {
		ended = l.alarm
		m.sessions.byNumber.get(l.session).forgetLease(timer.ID)
		m.deleteLease(timer.ID)
	} else if s := m.sessions.byNumber.get(timer.ID); s != nil && s.deadline == timer.Deadline {
		ended = s.alarm
		m.endSession(s)
	} else {
		return false
	}
	if !ended.fired {
		*m.timers.owed.add(timer.ID) = timer.Deadline
	}
	return true
}
