package bolt

import (
	"cmp"
	"encoding/binary"
	"slices"
	"unique"

	"github.com/tidwall/btree"

	"ledgerline/internal/variant"
	"ledgerline/meta"
)

// A session is its record, together with all that ends with it.
type session struct {
	number  uint64
	caller  unique.Handle[string] // shared, and so usually in the processor's cache
	retries []retry               // ascending by slot
	leases  []uint64              // ascending
	floor   uint64
	handles btree.Map[uint64, handle]

	ttlMillis, deadline uint64
	timer               timerID
	ended               bool
}

type retry struct {
	id, leaseTime uint64
	reply         []byte
}

func (r *retry) slot() uint16 { return uint16(r.id % meta.RetrySlots) }

// findRetry returns where the record for a request ID's slot is, or belongs.
func (s *session) findRetry(id uint64) (at int, used bool) {
	return slices.BinarySearchFunc(s.retries, uint16(id%meta.RetrySlots), func(r retry, slot uint16) int {
		return cmp.Compare(r.slot(), slot)
	})
}

// admit checks that a session, which may be nil, is the caller's.
func (s *session) admit(call *meta.Call) meta.Code {
	switch {
	case s == nil:
		return meta.SessionEnded
	case s.caller.Value() != call.Caller.Name:
		return meta.AccessDenied
	}
	return meta.OK
}

func (m *machine) deadlineFor(ttlMillis uint64) uint64 {
	return m.round.LeaseTime + ttlMillis + meta.GraceMillis
}

func (m *machine) putSession(s *session) {
	m.value = appendUints(appendBytes(m.value[:0], s.caller.Value()), s.ttlMillis, s.deadline, s.floor)
	m.results.Changes.Put(m.liveKey(tableSession, s.number), m.value)
}

func (m *machine) openSession() meta.Code {
	if m.sessions.length >= meta.MaxSessions {
		return meta.NoSpace
	}
	s := &session{number: m.draw(), caller: unique.Make(m.call.Caller.Name), ttlMillis: uint64(m.call.TTL)}
	s.deadline = m.deadlineFor(s.ttlMillis)
	m.addSession(s)
	m.putSession(s)
	m.out.numbers(tagSession, s.number)
	return meta.OK
}

// addSession adds the session with the highest number yet, and arms its timer.
func (m *machine) addSession(s *session) {
	s.timer = m.timers.arm(variant.Timer{ID: s.number, Deadline: s.deadline}, lease{})
	m.sessions.add(s.number, s)
}

func (m *machine) keepAlive() {
	s := m.session
	s.deadline = m.deadlineFor(s.ttlMillis)
	m.timers.move(s.timer, s.deadline)
	m.putSession(s)
}

// endSession ends a session whose own timer has been dealt with.
func (m *machine) endSession(s *session) {
	for _, number := range s.leases {
		id := m.leases.get(number)
		m.deleteLease(m.timers.slot(id))
		m.timers.cancel(id)
	}
	for i := range s.retries {
		m.deleteRetry(s, &s.retries[i])
	}
	s.handles.Scan(func(number uint64, h handle) bool {
		m.closeHandle(s, number, h)
		return true
	})
	m.sessions.remove(s.number)
	s.ended = true
	m.results.Changes.Delete(m.liveKey(tableSession, s.number))
}

// decide applies a timer decision, and reports whether it took effect.
func (m *machine) decide(decision variant.Timer) bool {
	if id := m.leases.get(decision.ID); id != noTimer && m.timers.slot(id).Deadline == decision.Deadline {
		l := m.timers.slot(id)
		m.endLease(m.sessions.get(l.session), l)
		m.timers.decided(id)
		return true
	}
	if s := m.sessions.get(decision.ID); s != nil && s.deadline == decision.Deadline {
		m.timers.decided(s.timer)
		m.endSession(s)
		return true
	}
	return false
}

// executeOnce runs the call unless its retry record or the floor says that it
// may have run before.
func (m *machine) executeOnce() {
	s, fresh := m.session, retry{id: m.call.ID}
	at, used := s.findRetry(fresh.id)
	switch {
	case used && s.retries[at].id == fresh.id:
		m.out.buffer = append(m.out.buffer[:m.out.start], s.retries[at].reply...)
		return
	case used && s.retries[at].id > fresh.id, fresh.id <= s.floor:
		m.out.end(meta.StaleRequest)
		return
	case !used && m.retryCount >= meta.MaxRetries:
		m.out.end(meta.Overloaded)
		return
	case !used:
		s.retries = slices.Insert(s.retries, at, fresh)
		m.retryCount++
	}
	m.out.end(m.execute())
	r := &s.retries[at]
	r.id, r.leaseTime, r.reply = fresh.id, m.round.LeaseTime, append(r.reply[:0], m.out.bytes()...)
	m.value = append(appendUints(m.value[:0], r.id, r.leaseTime), r.reply...)
	m.results.Changes.Put(m.retryKey(s, r), m.value)
}

func (m *machine) retryKey(s *session, r *retry) []byte {
	m.key = binary.BigEndian.AppendUint16(m.liveKey(tableRetry, s.number), r.slot())
	return m.key
}

// deleteRetry deletes a retry record, which the caller takes out of s.
func (m *machine) deleteRetry(s *session, r *retry) {
	m.retryCount--
	m.results.Changes.Delete(m.retryKey(s, r))
}
