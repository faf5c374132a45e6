package sqlite

import (
	"slices"
	"sort"
	"strings"

	"ledgerline/internal/core/record"
	"ledgerline/meta"
)

// session is a session's record, and all that it holds (spec §7).
type session struct {
	number     uint64
	callerName string
	ttlMillis  uint64
	floor      uint64
	timer      slot // has the deadline
	ended      bool

	retries    []retry // ascending by slot
	handles    map[uint64]handle
	firstLease slot
	leaseCount int
}

type sessions struct {
	byNumber numberMap[*session]
	// inOrder ascends by number. Up to half of it may have ended.
	inOrder []*session
	// The totals over all sessions.
	retries, handles int
}

// add takes a session whose number is the highest yet.
func (all *sessions) add(s *session) {
	*all.byNumber.at(s.number) = s
	all.inOrder = append(all.inOrder, s)
}

func (all *sessions) remove(s *session) {
	all.byNumber.delete(s.number)
	*s = session{number: s.number, ended: true}
	if len(all.inOrder) > 2*all.byNumber.count {
		all.inOrder = slices.DeleteFunc(all.inOrder, func(s *session) bool { return s.ended })
	}
}

// after returns the sessions above a number, some of which may have ended.
func (all *sessions) after(number uint64) []*session {
	return all.inOrder[sort.Search(len(all.inOrder), func(i int) bool { return all.inOrder[i].number > number }):]
}

// owner returns the session that a stored record belongs to.
func (all *sessions) owner(number uint64) *session {
	s := all.byNumber.get(number)
	if s == nil {
		panic(missing(tableSession, number))
	}
	return s
}

func countRecords(table record.Batch) (n int) {
	for ; len(table) > 0; n++ {
		_, table = firstKey(table)
	}
	return n
}

func (m *machine) restoreSessions(table record.Batch) {
	m.sessions.byNumber.reserve(countRecords(table))
	for c := range table.All() {
		d := decoder(c.Value)
		s := &session{number: keyNumber(c.Key), callerName: string(d.bytes()), ttlMillis: d.uint()}
		s.timer = m.timers.arm(s.number, d.uint())
		s.floor = d.uint()
		m.sessions.add(s)
	}
}

// sessionOf returns a call's session, if it is the caller's.
func (m *machine) sessionOf(call *meta.Call) (*session, meta.Code) {
	s := m.sessions.byNumber.get(call.Session)
	switch {
	case s == nil:
		return nil, meta.SessionEnded
	case s.callerName != call.Caller.Name:
		return nil, meta.AccessDenied
	}
	return s, meta.OK
}

func (w *writer) deadline(ttlMillis uint64) uint64 {
	return w.round.LeaseTime + ttlMillis + meta.GraceMillis
}

func (w *writer) putSession(s *session) {
	w.value = w.value[:0].string(s.callerName).uint(s.ttlMillis).uint(w.timers.deadline(s.timer)).uint(s.floor)
	w.out.Changes.Put(w.keyOf(tableSession, s.number), w.value)
}

func (w *writer) openSession() meta.Code {
	if w.sessions.byNumber.count >= meta.MaxSessions {
		return meta.NoSpace
	}
	s := &session{number: w.draw(), callerName: strings.Clone(w.caller.Name), ttlMillis: uint64(w.call.TTL)}
	s.timer = w.timers.arm(s.number, w.deadline(s.ttlMillis))
	w.sessions.add(s)
	w.putSession(s)
	w.reply = w.reply.byte(tagSession).uint(s.number)
	return meta.OK
}

func (w *writer) keepAlive() meta.Code {
	s := w.session
	s.timer = w.timers.move(s.timer, w.deadline(s.ttlMillis))
	w.putSession(s)
	return meta.OK
}

func (w *writer) closeSession() meta.Code {
	w.timers.cancel(w.session.timer)
	w.endSession(w.session)
	return meta.OK
}

// endSession deletes a session whose own timer has been dealt with.
func (w *writer) endSession(s *session) {
	for s.firstLease != 0 {
		w.cancelLease(s.firstLease)
	}
	for id := range s.handles {
		w.closeHandle(s, id)
	}
	for i := range s.retries {
		w.deleteRetry(s, &s.retries[i])
	}
	w.out.Changes.Delete(w.keyOf(tableSession, s.number))
	w.sessions.remove(s)
}
