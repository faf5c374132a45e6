package live

import (
	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/meta"
)

// Coming is records that the writer is about to set. Its lists may have repeats, and numbers that do not exist.
type Coming struct {
	// leases are changed or deleted, and granted are new. Sessions have any record set, lessees a lease, and inodes a handle or lease.
	leases, granted, sessions, lessees, inodes []uint64
	attempts                                   []Attempt
	handles                                    []layout.Key

	neighbours []uint64
	timers     []timerID
	found      []*session
	values     [][]byte
}

// Add takes a record and its next value. IsNew may be false if that is not known.
func (c *Coming) Add(key layout.Key, value []byte, isNew bool) {
	switch key.Table {
	case layout.Retries, layout.Sessions:
		c.sessions = append(c.sessions, key.Major)
	case layout.Handles:
		c.sessions = append(c.sessions, key.Major)
		c.handles = append(c.handles, key)
		c.inodes = append(c.inodes, layout.ParseUint(value))
	case layout.Leases:
		c.addLease(key.Major, value, isNew)
	}
}

// AddAttempt takes one that Admits will be asked about.
func (c *Coming) AddAttempt(attempt Attempt) {
	if attempt.Session != 0 {
		c.sessions = append(c.sessions, attempt.Session)
		c.attempts = append(c.attempts, attempt)
	}
}

func (c *Coming) addLease(number uint64, value []byte, isNew bool) {
	if !isNew {
		c.leases = append(c.leases, number)
	}
	if value != nil {
		lease := layout.ParseLease(value)
		c.granted = append(c.granted, number)
		c.inodes = append(c.inodes, lease.Inode)
		c.lessees = append(c.lessees, lease.Session)
		c.timers = append(c.timers, spokeOf(lease.Deadline))
	}
}

func (c *Coming) reset() {
	clear(c.found)
	clear(c.values)
	*c = Coming{
		c.leases[:0], c.granted[:0], c.sessions[:0], c.lessees[:0], c.inodes[:0], c.attempts[:0], c.handles[:0],
		c.neighbours[:0], c.timers[:0], c.found[:0], c.values[:0],
	}
}

// Approach loads what setting some records will need, and empties the lists. Each loop follows one more
// pointer for all of them, so that its waits for memory overlap. The caller must keep the result, which means nothing.
func (t *Tables) Approach(c *Coming) (sum uint64) {
	sum += t.approachLeases(c)
	lessees := len(c.sessions)
	c.sessions = append(c.sessions, c.lessees...)
	for _, number := range c.sessions {
		sum += t.stripe(number).sessions.glimpse(number)
	}
	for _, inode := range c.inodes {
		sum += t.stripe(inode).tenants.glimpse(inode)
	}
	sum += t.Wheel.approach(c.timers)
	for _, number := range c.sessions {
		c.found = append(c.found, t.sessionOrBlank(number))
	}
	for _, inode := range c.inodes {
		chains := t.tenantsOf(inode).chains
		c.neighbours = append(c.neighbours, chains[0]|chains[1])
	}
	for _, s := range c.found {
		sum += uint64(len(s.record) + s.use[Watches] + len(s.retries) + s.handles.Len() + len(s.leases.few))
	}
	for _, number := range c.neighbours {
		sum += t.stripe(number).leases.glimpse(number)
	}
	for _, s := range c.found[:lessees] {
		if len(s.retries) > 0 {
			sum += s.retries[0].number + s.retries[len(s.retries)/2].number
		}
	}
	for _, s := range c.found[lessees:] {
		sum += s.leases.glimpse()
	}
	sum += t.approachValues(c)
	c.reset()
	return sum
}

// approachValues loads the records that attempts are checked against, and follows the handles that are being closed to their inodes.
func (t *Tables) approachValues(c *Coming) (sum uint64) {
	for _, key := range c.handles {
		value, _ := t.sessionOrBlank(key.Major).handles.Get(key.Minor)
		c.values = append(c.values, value)
	}
	for _, attempt := range c.attempts {
		s := t.sessionOrBlank(attempt.Session)
		c.values = append(c.values, s.record, s.retries.get(attempt.ID%meta.RetrySlots))
	}
	for _, value := range c.values {
		sum += layout.Glimpse(value)
	}
	for _, value := range c.values[:len(c.handles)] {
		inode := layout.ParseUint(value)
		sum += t.stripe(inode).tenants.glimpse(inode)
	}
	return sum
}

// approachLeases adds to the lists whatever the leases refer to.
func (t *Tables) approachLeases(c *Coming) (sum uint64) {
	for _, number := range c.granted {
		sum += t.stripe(number).leases.glimpse(number)
	}
	for _, number := range c.leases {
		sum += t.stripe(number).leases.glimpse(number)
	}
	for _, number := range c.leases {
		sum += layout.Glimpse(t.leaseOf(number).record)
	}
	for _, number := range c.leases {
		held := t.leaseOf(number)
		record := layout.ParseLease(held.record)
		c.lessees = append(c.lessees, record.Session)
		c.inodes = append(c.inodes, record.Inode)
		c.neighbours = append(c.neighbours, held.previous, held.next)
		c.timers = append(c.timers, held.timer)
	}
	return sum
}

func (w *Wheel) approach(timers []timerID) (sum uint64) {
	for _, id := range timers {
		sum += uint64(w.at(id).next)
	}
	for _, id := range timers {
		sum += w.at(w.at(id).previous).ID + w.at(w.at(id).next).ID
	}
	return sum
}
