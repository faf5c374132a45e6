package bolt

import (
	"ledgerline/internal/variant"
	"ledgerline/meta"
)

// Prefetch may not look at the live tables, so Apply warms them for itself, a
// few dozen steps ahead and in stages, as a batch of lookups does.

// nearby is scratch space for that.
type nearby struct {
	sessionPlaces []**session
	sessions      []*session // nil where there is none
	leasePlaces   []*timerID
	leases        []*timerSlot
	touched       uint64 // keeps the compiler from dropping the touches
}

// upcoming returns the steps to touch before step i, which is mostly none.
func upcoming[T any](steps []T, i int) []T {
	if i%prefetchCalls != 0 {
		return nil
	}
	return steps[i:min(i+prefetchCalls, len(steps))]
}

func (m *machine) touchWrites(calls []meta.Call) {
	if len(calls) == 0 {
		return
	}
	n := &m.nearby
	for i := range calls {
		c := &calls[i]
		n.touched += m.hints.of(c).touch() + c.Session + c.IfVersion + uint64(c.Caller.UID) + uint64(c.TTL)
	}
	n.sessionPlaces = n.sessionPlaces[:0]
	for i := range calls {
		n.sessionPlaces = append(n.sessionPlaces, m.sessions.place(calls[i].Session))
	}
	n.touchSessions()
	for i := range calls {
		switch c := &calls[i]; c.Op {
		case meta.OpAcquire:
			n.touched += m.leased.touch(m.hints.of(c).touch())
		case meta.OpOpen:
			n.touched += m.opened.touch(m.hints.of(c).touch())
		}
	}
	for _, s := range n.sessions {
		if s != nil && len(s.retries) > 0 {
			n.touched += s.retries[len(s.retries)/2].id
		}
	}
	for i, s := range n.sessions {
		if s == nil {
			continue
		}
		if at, used := s.findRetry(calls[i].ID); used {
			n.touched += uint64(s.retries[at].reply[0])
		}
	}
}

func (m *machine) touchDecisions(decisions []variant.Timer) {
	if len(decisions) == 0 {
		return
	}
	n := &m.nearby
	n.leasePlaces, n.leases, n.sessionPlaces = n.leasePlaces[:0], n.leases[:0], n.sessionPlaces[:0]
	for _, decision := range decisions {
		n.leasePlaces = append(n.leasePlaces, m.leases.place(decision.ID))
	}
	for _, place := range n.leasePlaces {
		n.leases = append(n.leases, m.timers.slot(*place))
	}
	for _, l := range n.leases {
		n.touched += m.leased.touch(l.inode) + l.ID
	}
	for _, l := range n.leases {
		n.sessionPlaces = append(n.sessionPlaces, m.sessions.place(l.session))
	}
	n.touchSessions()
}

// touchSessions follows sessionPlaces, and touches each session and its leases.
func (n *nearby) touchSessions() {
	n.sessions = n.sessions[:0]
	for _, place := range n.sessionPlaces {
		n.sessions = append(n.sessions, *place)
	}
	for _, s := range n.sessions {
		if s != nil {
			n.touched += s.number + s.deadline
		}
	}
	for _, s := range n.sessions {
		if s != nil && len(s.leases) > 0 {
			n.touched += s.leases[0] + s.leases[len(s.leases)-1]
		}
	}
}

// touchedSession returns the session that touchWrites found for the present write.
func (m *machine) touchedSession() *session {
	if s := m.nearby.sessions[m.position%prefetchCalls]; s != nil && !s.ended {
		return s
	}
	return m.sessions.get(m.call.Session)
}
