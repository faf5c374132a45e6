// Package calendar keeps timers in a calendar queue: a ring of days, each a list of the
// timers whose deadline falls on that day of any year. A day is one millisecond.
package calendar

import (
	"math"
	"time"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/pagelog/column"
	"ledgerline/internal/variant/pagelog/keyed"
	"ledgerline/internal/variant/pagelog/text"
)

const (
	daysInYear  = 1 << 16
	repeatAfter = 500 * time.Millisecond
	// A day has several lists, so that firing can wait for the memory of as many timers at once.
	lanes = 8
	// aheadReminders is how far prefetching runs ahead.
	aheadReminders = 8
)

// Row is an index into a calendar's entries. Row 0 stands for none.
type Row = uint32

type status uint8

const (
	free    status = iota
	waiting        // in its day's list, and its owner has its row
	owed           // in its day's list only: it was decided before it fired
	fired          // its owner has its row, and it has one reminder
)

// Calendar is a set of timers, at most one for each ID but for those that are owed a firing.
// A timer is known by its row, or by its ID if Arm started it. A calendar holds no pointers, so the collector ignores it.
type Calendar struct {
	entries   column.Column[entry]
	firstFree Row // the free rows are chained by next

	days [][lanes]Row
	rows keyed.Table
	// today is at or below the deadline of every timer in a day's list.
	today uint64
	// reminders ascend by time. One whose timer has since ended is dropped when it is due.
	reminders []reminder
}

type entry struct {
	timer          variant.Timer
	next, previous Row
	status         status
}

type reminder struct {
	timer variant.Timer
	row   Row
	at    time.Duration
}

// New returns an empty calendar.
func New(mixer *keyed.Mixer) *Calendar {
	c := &Calendar{days: make([][lanes]Row, daysInYear), rows: keyed.NewTable(mixer), today: math.MaxUint64}
	c.entries.Grow()
	return c
}

// Rewind finds the earliest deadline, in a calendar in which nothing has fired. Fire need not then turn the days since the first was armed.
func (c *Calendar) Rewind() {
	c.today = math.MaxUint64
	for r := range c.entries.Len() {
		e := c.entries.At(r)
		if e.status != free {
			c.today = min(c.today, e.timer.Deadline)
		}
	}
}

// Prefetch starts to load the memory that an ID's timer will need.
func (c *Calendar) Prefetch(id uint64) { c.rows.Prefetch(id) }

// PrefetchMore goes on with what could not be found before Prefetch.
func (c *Calendar) PrefetchMore(id uint64) { text.PrefetchAt(c.entries.At(c.rows.Get(id))) }

func (c *Calendar) list(timer variant.Timer) *Row {
	return &c.days[timer.Deadline%daysInYear][timer.ID%lanes]
}

// PrefetchStart and then PrefetchStartMore load what Start will need.
func (c *Calendar) PrefetchStart(timer variant.Timer) { text.PrefetchAt(c.list(timer)) }

// PrefetchStartMore follows PrefetchStart.
func (c *Calendar) PrefetchStartMore(timer variant.Timer) { c.PrefetchRow(*c.list(timer)) }

// PrefetchRow and then PrefetchNeighbours load what Stop will need.
func (c *Calendar) PrefetchRow(r Row) { text.PrefetchAt(c.entries.At(r)) }

// PrefetchNeighbours follows PrefetchRow.
func (c *Calendar) PrefetchNeighbours(r Row) {
	if c.entries.At(r).status == waiting {
		c.PrefetchRow(c.entries.At(r).previous)
		c.PrefetchRow(c.entries.At(r).next)
	}
}

// Start starts a timer, whose row is the caller's until Stop or Settle.
func (c *Calendar) Start(timer variant.Timer) Row {
	r := c.firstFree
	if r == 0 {
		r = c.entries.Grow()
	}
	e := c.entries.At(r)
	c.firstFree = e.next
	first := c.list(timer)
	e.timer = timer
	e.status = waiting
	e.next = *first
	e.previous = 0
	c.entries.At(*first).previous = r
	*first = r
	c.today = min(c.today, timer.Deadline)
	return r
}

// Deadline returns that of a timer.
func (c *Calendar) Deadline(r Row) uint64 { return c.entries.At(r).timer.Deadline }

// Stop ends a timer, unless the row is 0.
func (c *Calendar) Stop(r Row) {
	if r == 0 {
		return
	}
	if c.entries.At(r).status == waiting {
		c.unlink(r)
	}
	c.release(r)
}

// Replace is Stop and then, unless the deadline is 0, Start. It leaves a timer that stays the same, which may have fired already.
func (c *Calendar) Replace(r Row, timer variant.Timer) Row {
	if c.entries.At(r).timer == timer {
		return r
	}
	c.Stop(r)
	if timer.Deadline == 0 {
		return 0
	}
	return c.Start(timer)
}

// Settle is Stop, but the timer still fires once if it never has.
func (c *Calendar) Settle(r Row) {
	if c.entries.At(r).status == waiting {
		c.entries.At(r).status = owed
		return
	}
	c.Stop(r)
}

// Arm starts the timer of an ID that has none.
func (c *Calendar) Arm(timer variant.Timer) { c.rows.Set(timer.ID, c.Start(timer)) }

// Cancel stops an ID's timer, if it has one.
func (c *Calendar) Cancel(id uint64) { c.Stop(c.rows.Take(id)) }

// Decide settles an ID's timer, if it has one.
func (c *Calendar) Decide(id uint64) { c.Settle(c.rows.Take(id)) }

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
		c.PrefetchRow(c.reminders[min(aheadReminders, len(c.reminders)-1)].row)
		timer, r := c.reminders[0].timer, c.reminders[0].row
		c.reminders = c.reminders[1:]
		if c.entries.At(r).status == fired && c.entries.At(r).timer == timer {
			dst = append(dst, timer)
			c.reminders = append(c.reminders, reminder{timer, r, now + repeatAfter})
		}
	}
	return dst
}

// fireToday takes one step along each of the day's lists in turn.
func (c *Calendar) fireToday(reached uint64, now time.Duration, full int, dst []variant.Timer) []variant.Timer {
	for next := c.days[c.today%daysInYear]; next != [lanes]Row{}; {
		current := next
		for lane, r := range current {
			next[lane] = c.entries.At(r).next
		}
		for _, r := range current {
			if len(dst) == full {
				return dst
			}
			if r != 0 && c.entries.At(r).timer.Deadline <= reached {
				dst = append(dst, c.entries.At(r).timer)
				c.fire(r, now)
			}
		}
	}
	return dst
}

func (c *Calendar) fire(r Row, now time.Duration) {
	c.unlink(r)
	if c.entries.At(r).status == owed {
		c.release(r)
		return
	}
	c.entries.At(r).status = fired
	c.reminders = append(c.reminders, reminder{c.entries.At(r).timer, r, now + repeatAfter})
}

func (c *Calendar) unlink(r Row) {
	c.entries.At(c.entries.At(r).next).previous = c.entries.At(r).previous
	if c.entries.At(r).previous == 0 {
		*c.list(c.entries.At(r).timer) = c.entries.At(r).next
	} else {
		c.entries.At(c.entries.At(r).previous).next = c.entries.At(r).next
	}
}

func (c *Calendar) release(r Row) {
	c.entries.At(r).status = free
	c.entries.At(r).next = c.firstFree
	c.firstFree = r
}
