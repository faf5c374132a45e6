package bolt

import (
	"ledgerline/internal/variant"
	"ledgerline/meta"
)

// Prefetch may not look at the live tables, so Apply warms them for itself, a
// few dozen steps ahead and in stages, as a batch of lookups does. Nothing here
// has any other effect.

// nearby is scratch space for that.
type nearby struct {
	sessions []*session // nil where there is none
	leases   []lease
	touched  uint64 // keeps the compiler from dropping the touches
}

// upcoming returns the steps to touch before step i, which is mostly none.
func upcoming[T any](steps []T, i int) []T {
	if i%prefetchCalls != 0 {
		return nil
	}
	return steps[i:min(i+prefetchCalls, len(steps))]
}

func (m *machine) touchWrites(calls []meta.Call) {
	n := &m.nearby
	n.sessions = n.sessions[:0]
	for i := range calls {
		n.sessions = append(n.sessions, m.sessionIndex[calls[i].Session])
	}
	n.touchSessions()
	for _, s := range n.sessions {
		if s != nil && len(s.retries) > 0 && s.caller != "" {
			n.touched += s.retries[len(s.retries)/2].id + uint64(s.caller[0])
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
	n := &m.nearby
	n.sessions, n.leases = n.sessions[:0], n.leases[:0]
	for _, decision := range decisions {
		if l, ok := m.leases.Get(decision.ID); ok {
			n.leases = append(n.leases, l)
		}
	}
	for _, l := range n.leases {
		n.sessions = append(n.sessions, m.sessionIndex[l.session])
		n.touched += uint64(m.leased[l.inode]) + m.timers.slot(l.timer).Deadline
	}
	n.touchSessions()
	for _, s := range n.sessions {
		n.touched += s.leases[0]
	}
}

// touchSessions touches both ends of each session.
func (n *nearby) touchSessions() {
	for _, s := range n.sessions {
		if s != nil {
			n.touched += s.number + s.deadline + uint64(len(s.leases))
		}
	}
}
