package varianttest

import (
	"cmp"
	"encoding/binary"
	"slices"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
)

// deadlines has the deadline of every session, lease and cache record that has a timer, by number.
type deadlines map[uint64]uint64

func (d deadlines) follow(changes record.Batch) {
	for c := range changes.All() {
		switch {
		case c.Key[0] != 's' && c.Key[0] != 'l' && c.Key[0] != 'k':
		case c.Deleted || deadlineOf(c) == 0:
			delete(d, numberOf(c.Key))
		default:
			d[numberOf(c.Key)] = deadlineOf(c)
		}
	}
}

// deadlineOf reads the record of a session or a lease, or a cache record.
func deadlineOf(c record.Change) uint64 {
	rest := c.Value
	next := func() uint64 {
		v, n := binary.Uvarint(rest)
		rest = rest[n:]
		return v
	}
	if c.Key[0] == 'k' {
		next()
		return next()
	}
	if first := next(); c.Key[0] == 's' {
		rest = rest[first:]
	} else {
		next()
	}
	next()
	return next()
}

// timers returns the timers in the order of decisions.
func (d deadlines) timers() (timers []variant.Timer) {
	for id, deadline := range d {
		timers = append(timers, variant.Timer{ID: id, Deadline: deadline})
	}
	slices.SortFunc(timers, compareTimers)
	return timers
}

func compareTimers(a, b variant.Timer) int {
	return cmp.Or(cmp.Compare(a.Deadline, b.Deadline), cmp.Compare(a.ID, b.ID))
}
