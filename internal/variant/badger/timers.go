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
	yearDays = 1 << 14
)

// calendar is a calendar queue of timers' numbers. It gives a number back on its
// day or earlier: in an earlier year, or when lease time turns out to have lagged.
type calendar struct {
	days  [yearDays][]uint64
	day   uint64   // the next to open
	today []uint64 // what remains of the last one opened
}

func (c *calendar) add(number, day uint64) {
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
	owed map[uint64]uint64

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

func (t *sessions) alarm(number uint64) (a alarm, live bool) {
	if l, found := t.leases[number]; found {
		return l.alarm, true
	}
	if s := t.byNumber[number]; s != nil {
		return s.alarm, true
	}
	return a, false
}

func (t *sessions) markFired(number uint64) {
	if l, found := t.leases[number]; found {
		l.fired = true
		t.leases[number] = l
	} else {
		t.byNumber[number].fired = true
	}
}

func (m *machine) Fired(now time.Duration, limit int, dst []variant.Timer) []variant.Timer {
	t, had := &m.timers, len(dst)
	reached := t.leaseTime + uint64(min(max(now-t.leaseTimeAt, 0), horizon).Milliseconds())
	for len(dst)-had < limit {
		number, ok := t.calendar.take(reached)
		if !ok {
			break
		}
		if timer, fires := m.ring(number, reached, now); fires {
			dst = append(dst, timer)
		}
	}
	for r := t.repeats.front(); r != nil && r.at <= now && len(dst)-had < limit; r = t.repeats.front() {
		if a, live := m.sessions.alarm(r.ID); live && a.deadline == r.Deadline {
			dst = append(dst, r.Timer)
			t.repeats.push(repeat{r.Timer, now + refireAfter})
		}
		t.repeats.pop()
	}
	return dst
}

// ring fires a timer that the calendar gave back, or puts it in again, or drops it.
func (m *machine) ring(number, reached uint64, now time.Duration) (timer variant.Timer, fires bool) {
	t, owed := &m.timers, false
	a, live := m.sessions.alarm(number)
	if !live {
		a.deadline, owed = t.owed[number]
	}
	timer = variant.Timer{ID: number, Deadline: a.deadline}
	switch {
	case !live && !owed || a.fired:
		return timer, false
	case a.deadline > reached:
		t.calendar.add(number, a.deadline)
		return timer, false
	case owed:
		delete(t.owed, number)
	default:
		m.sessions.markFired(number)
		t.repeats.push(repeat{timer, now + refireAfter})
	}
	return timer, true
}

// decide applies a decision, and reports whether it was not void.
func (m *machine) decide(timer variant.Timer) bool {
	var ended alarm
	if l, found := m.sessions.leases[timer.ID]; found && l.deadline == timer.Deadline {
		ended = l.alarm
		m.sessions.byNumber[l.session].forgetLease(timer.ID)
		m.deleteLease(timer.ID, l)
	} else if s := m.sessions.byNumber[timer.ID]; s != nil && s.deadline == timer.Deadline {
		ended = s.alarm
		m.endSession(s)
	} else {
		return false
	}
	if !ended.fired {
		m.timers.owed[timer.ID] = timer.Deadline
	}
	return true
}
