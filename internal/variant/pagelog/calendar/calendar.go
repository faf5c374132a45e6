// Package calendar keeps timers in a calendar queue: a ring of days, each a list of the
// timers whose deadline falls on that day of any year. A day is one millisecond.
package calendar

import (
	"math"
	"time"

	"ledgerline/internal/variant"
	"ledgerline/internal/variant/pagelog/keyed"
	"ledgerline/internal/variant/pagelog/text"
)

const (
	daysInYear  = 1 << 16
	repeatAfter = 500 * time.Millisecond
)

// row is an index into a calendar's entries. Row 0 stands for none.
type row = uint32

type status uint8

const (
	free    status = iota
	waiting        // in its day's list, and in rows
	owed           // in its day's list only: it was decided before it fired
	fired          // in rows only, with one reminder
)

// Calendar is a set of timers, at most one for each ID but for those that are owed a firing.
// It holds no pointers, so the collector ignores it.
type Calendar struct {
	entries   []entry
	firstFree row // the free rows are chained by next

	days []row
	rows keyed.Table
	// today is at or below the deadline of every timer in a day's list.
	today uint64
	// reminders ascend by time. One whose timer has since ended is dropped when it is due.
	reminders []reminder
}

type entry struct {
	timer          variant.Timer
	next, previous row
	status         status
}

type reminder struct {
	timer variant.Timer
	at    time.Duration
}

// New returns an empty calendar.
func New(mixer *keyed.Mixer) *Calendar {
	c := &Calendar{days: make([]row, daysInYear), rows: keyed.NewTable(mixer), today: math.MaxUint64}
	c.grow()
	return c
}

// Rewind finds the earliest deadline, in a calendar in which nothing has fired. Fire need not then turn the days since the first was armed.
func (c *Calendar) Rewind() {
	c.today = math.MaxUint64
	for _, e := range c.entries {
		if e.status != free {
			c.today = min(c.today, e.timer.Deadline)
		}
	}
}

// Prefetch starts to load the memory that an ID's timer will need.
func (c *Calendar) Prefetch(id uint64) { c.rows.Prefetch(id) }

// PrefetchMore goes on with what could not be found before Prefetch.
func (c *Calendar) PrefetchMore(id uint64) { text.PrefetchAt(&c.entries[c.rows.Get(id)]) }

// Arm starts the timer of an ID that has none.
func (c *Calendar) Arm(timer variant.Timer) {
	r := c.firstFree
	if r == 0 {
		r = c.grow()
	}
	c.firstFree = c.entries[r].next
	day := &c.days[timer.Deadline%daysInYear]
	c.entries[r].timer = timer
	c.entries[r].status = waiting
	c.entries[r].next = *day
	c.entries[r].previous = 0
	c.entries[*day].previous = r
	*day = r
	c.rows.Set(timer.ID, r)
	c.today = min(c.today, timer.Deadline)
}

// Cancel ends an ID's timer, if it has one.
func (c *Calendar) Cancel(id uint64) {
	r := c.rows.Get(id)
	if r == 0 {
		return
	}
	c.rows.Set(id, 0)
	if c.entries[r].status == waiting {
		c.unlink(r)
	}
	c.release(r)
}

// Decide ends an ID's timer, which still fires once if it never has.
func (c *Calendar) Decide(id uint64) {
	r := c.rows.Get(id)
	if c.entries[r].status != waiting {
		c.Cancel(id)
		return
	}
	c.rows.Set(id, 0)
	c.entries[r].status = owed
}

// Fire appends at most limit timers: those whose deadline has been reached, and those that are due to fire again.
func (c *Calendar) Fire(reached uint64, now time.Duration, limit int, dst []variant.Timer) []variant.Timer {
	full := len(dst) + limit
	for turned := 0; c.today <= reached; turned++ {
		dst = c.fireToday(reached, now, full, dst)
		if len(dst) == full {
			return dst
		}
		if turned == daysInYear {
			c.today = reached // every day has been seen
		}
		c.today++
	}
	for len(dst) < full && len(c.reminders) > 0 && c.reminders[0].at <= now {
		timer := c.reminders[0].timer
		c.reminders = c.reminders[1:]
		r := c.rows.Get(timer.ID)
		if c.entries[r].status == fired && c.entries[r].timer == timer {
			dst = append(dst, timer)
			c.reminders = append(c.reminders, reminder{timer, now + repeatAfter})
		}
	}
	return dst
}

func (c *Calendar) fireToday(reached uint64, now time.Duration, full int, dst []variant.Timer) []variant.Timer {
	for next := c.days[c.today%daysInYear]; next != 0 && len(dst) < full; {
		r := next
		next = c.entries[r].next
		if c.entries[r].timer.Deadline > reached {
			continue
		}
		dst = append(dst, c.entries[r].timer)
		c.unlink(r)
		if c.entries[r].status == owed {
			c.release(r)
			continue
		}
		c.entries[r].status = fired
		c.reminders = append(c.reminders, reminder{c.entries[r].timer, now + repeatAfter})
	}
	return dst
}

func (c *Calendar) grow() row {
	c.entries = append(c.entries, entry{})
	return row(len(c.entries) - 1)
}

func (c *Calendar) unlink(r row) {
	c.entries[c.entries[r].next].previous = c.entries[r].previous
	if c.entries[r].previous == 0 {
		c.days[c.entries[r].timer.Deadline%daysInYear] = c.entries[r].next
	} else {
		c.entries[c.entries[r].previous].next = c.entries[r].next
	}
}

func (c *Calendar) release(r row) {
	c.entries[r].status = free
	c.entries[r].next = c.firstFree
	c.firstFree = r
}
