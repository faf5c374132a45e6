package bolt

import (
	"ledgerline/internal/variant"
	"ledgerline/meta"
)

// Prefetch may not look at the live tables, and runs on other processors. So Apply
// warms what it will need for itself, a few dozen steps ahead and in stages.

// nearby is what that finds, for each of those steps.
type nearby struct {
	hints         []*hint // nil where there is none
	sessionPlaces []**session
	sessions      []*session // nil where there is none
	leasePlaces   []*timerID
	leases        []*timerSlot
}

// upcoming returns the steps to warm before step i, which is mostly none.
func upcoming[T any](steps []T, i int) []T {
	if i%prefetchCalls != 0 {
		return nil
	}
	return steps[i:min(i+prefetchCalls, len(steps))]
}

func (m *machine) warmWrites(calls []meta.Call) {
	if len(calls) == 0 {
		return
	}
	n := &m.nearby
	n.hints, n.sessionPlaces = n.hints[:0], n.sessionPlaces[:0]
	for i := range calls {
		n.hints = append(n.hints, m.hints.take(&calls[i]))
	}
	for i := range calls {
		warm(&calls[i])
		warm(n.hints[i])
	}
	for i := range calls {
		n.addSession(m.sessions.place(calls[i].Session))
		warmAll(bytesOf(calls[i].Caller.Name))
		n.hints[i].warmParts()
	}
	n.warmSessions()
	for i := range calls {
		m.warmRecords(&calls[i], n.hints[i])
		if s := n.sessions[i]; s != nil {
			warmAll(s.retries[:min(len(s.retries), 8)])
			warmAll(s.leases[max(len(s.leases)-1, 0):])
		}
	}
	for i, s := range n.sessions {
		if s == nil {
			continue
		}
		if at, used := s.findRetry(calls[i].ID); used {
			warmAll(s.retries[at].reply)
		}
	}
}

// warmRecords warms what it takes to check a hint's records, and to change them.
func (m *machine) warmRecords(c *meta.Call, h *hint) {
	for i := 0; h != nil && i < len(h.records); i++ {
		l := &h.records[i]
		m.stamps.warm(l.hash)
		warmAll(l.value)
		switch {
		case c.Op != meta.OpAcquire && c.Op != meta.OpOpen:
			warmAll(bytesOf(l.name))
			m.overlay.warm(l)
		case l.table != tableInode:
		case c.Op == meta.OpAcquire:
			m.leased.warm(l.number)
		default:
			m.opened.warm(l.number)
		}
	}
}

func (m *machine) warmDecisions(decisions []variant.Timer) {
	if len(decisions) == 0 {
		return
	}
	n := &m.nearby
	n.leasePlaces, n.leases, n.sessionPlaces = n.leasePlaces[:0], n.leases[:0], n.sessionPlaces[:0]
	for i, decision := range decisions {
		n.leasePlaces = append(n.leasePlaces, m.leases.place(decision.ID))
		warm(n.leasePlaces[i])
	}
	for i, place := range n.leasePlaces {
		n.leases = append(n.leases, m.timers.slot(*place))
		warm(n.leases[i])
	}
	for _, l := range n.leases {
		m.leased.warm(l.inode)
		n.addSession(m.sessions.place(l.session))
	}
	n.warmSessions()
	for _, s := range n.sessions {
		if s != nil {
			warmAll(s.leases[:min(len(s.leases), 32)])
		}
	}
}

func (n *nearby) addSession(place **session) {
	warm(place)
	n.sessionPlaces = append(n.sessionPlaces, place)
}

func (n *nearby) warmSessions() {
	n.sessions = n.sessions[:0]
	for _, place := range n.sessionPlaces {
		warm(*place)
		n.sessions = append(n.sessions, *place)
	}
}

// warmedSession returns the session that warmWrites found for the present write.
func (m *machine) warmedSession() *session {
	if s := m.nearby.sessions[m.position%prefetchCalls]; s != nil && !s.ended {
		return s
	}
	return m.sessions.get(m.call.Session)
}
