package pebble

import (
	"encoding/binary"
	"slices"
	"unique"

	"ledgerline/internal/variant"
	"ledgerline/meta"
)

// session is a session's record with all that ends with it. Its lists ascend.
type session struct {
	id        uint64
	name      unique.Handle[string] // most sessions share theirs with many
	ttlMillis uint32
	timer     timerRef
	deadline  uint64
	floor     uint64

	retries []retry
	leases  []uint64
	handles []handle

	// The lists begin here, so that a usual session is one stretch of memory.
	firstRetry  [1]retry
	firstReply  [80]byte
	firstLeases [12]uint64
}

func newSession(id uint64, name string, ttlMillis uint32, deadline uint64) *session {
	s := &session{id: id, name: unique.Make(name), ttlMillis: ttlMillis, deadline: deadline}
	s.retries, s.leases = s.firstRetry[:0], s.firstLeases[:0]
	return s
}

// addRetry inserts an empty retry record.
func (s *session) addRetry(position int, slot uint16) *retry {
	r := retry{slot: slot}
	if len(s.retries) == 0 {
		r.reply = s.firstReply[:0]
	}
	s.retries = slices.Insert(s.retries, position, r)
	return &s.retries[position]
}

// retry is a retry record.
type retry struct {
	slot      uint16
	id        uint64
	leaseTime uint64
	reply     []byte
}

func (m *machine) sessionOf(c *meta.Call) (*session, meta.Code) {
	s := m.sessions.get(c.Session)
	switch {
	case s == nil:
		return nil, meta.SessionEnded
	case s.name.Value() != c.Caller.Name:
		return nil, meta.AccessDenied
	}
	return s, meta.OK
}

func (m *machine) deadlineFor(ttlMillis uint32) uint64 {
	return m.round.LeaseTime + uint64(ttlMillis) + meta.GraceMillis
}

func (m *machine) openSession(c *meta.Call) meta.Code {
	if m.sessions.count >= meta.MaxSessions {
		return meta.NoSpace
	}
	s := newSession(m.draw(), c.Caller.Name, c.TTL, m.deadlineFor(c.TTL))
	s.timer = m.timers.arm(s.id, s.deadline)
	m.addSession(s)
	m.putSession(s)
	m.out.Replies = appendUints(append(m.out.Replies, tagSession), s.id)
	return meta.OK
}

func (m *machine) addSession(s *session) {
	*m.sessions.at(s.id) = s
	m.sessionOrder = append(m.sessionOrder, s.id)
}

func (m *machine) putSession(s *session) {
	m.value = appendUints(appendBytes(m.value[:0], s.name.Value()), uint64(s.ttlMillis), s.deadline, s.floor)
	m.out.Changes.Put(m.keyOf(tableSession, s.id), m.value)
}

func (m *machine) keepAlive(s *session) {
	s.deadline = m.deadlineFor(s.ttlMillis)
	m.timers.move(s.timer, s.deadline)
	m.putSession(s)
}

// endSession leaves the session's own timer to the caller.
func (m *machine) endSession(s *session) {
	for _, id := range s.leases {
		l := m.leases.get(id)
		m.timers.cancel(l.timer)
		m.deleteLease(id, l)
	}
	for _, r := range s.retries {
		m.deleteRetry(s, r.slot)
	}
	for _, h := range s.handles {
		m.closeHandle(s, h)
	}
	m.out.Changes.Delete(m.keyOf(tableSession, s.id))
	m.sessions.delete(s.id)
	if len(m.sessionOrder) > 2*m.sessions.count {
		m.sessionOrder = slices.DeleteFunc(m.sessionOrder, func(id uint64) bool { return m.sessions.get(id) == nil })
	}
}

// decide applies a timer's decision, and reports false if it is void.
func (m *machine) decide(t variant.Timer) bool {
	if l := m.leases.get(t.ID); l.exists() && l.deadline == t.Deadline {
		m.timers.decide(l.timer)
		m.sessions.get(l.session).dropLease(t.ID)
		m.deleteLease(t.ID, l)
		return true
	}
	if s := m.sessions.get(t.ID); s != nil && s.deadline == t.Deadline {
		m.timers.decide(s.timer)
		m.endSession(s)
		return true
	}
	return false
}

// runOnce runs a write unless its slot's retry record forbids that (§4).
func (m *machine) runOnce(s *session, c *meta.Call) {
	slot := uint16(c.ID % meta.RetrySlots)
	i, kept := slices.BinarySearchFunc(s.retries, slot, func(r retry, slot uint16) int { return int(r.slot) - int(slot) })
	switch {
	case kept && s.retries[i].id == c.ID:
		m.out.Replies = append(m.out.Replies, s.retries[i].reply...)
		return
	case kept && s.retries[i].id > c.ID || c.ID <= s.floor:
		m.out.Replies = append(m.out.Replies, byte(meta.StaleRequest))
		return
	case !kept && m.retryCount >= meta.MaxRetries:
		m.out.Replies = append(m.out.Replies, byte(meta.Overloaded))
		return
	case !kept:
		s.addRetry(i, slot)
		m.retryCount++
	}
	start := len(m.out.Replies)
	m.run(s, c)
	r := &s.retries[i]
	r.id, r.leaseTime, r.reply = c.ID, m.round.LeaseTime, append(r.reply[:0], m.out.Replies[start:]...)
	m.value = append(appendUints(m.value[:0], r.id, r.leaseTime), r.reply...)
	m.out.Changes.Put(m.retryKey(s, slot), m.value)
}

func (m *machine) retryKey(s *session, slot uint16) []byte {
	m.key = binary.BigEndian.AppendUint16(m.keyOf(tableRetry, s.id), slot)
	return m.key
}

// deleteRetry leaves the session's list to the caller.
func (m *machine) deleteRetry(s *session, slot uint16) {
	m.out.Changes.Delete(m.retryKey(s, slot))
	m.retryCount--
}
