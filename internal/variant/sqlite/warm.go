package sqlite

import "ledgerline/internal/variant"

// warmer reads the sessions and leases that a round is about to use. Applying a
// call follows a chain of pointers into cold memory, and waits for each in turn.
// Taking one link for all the calls, and then the next, lets the processor wait
// for many at once. It changes nothing.
type warmer struct {
	sessions []*session
	leases   []slot
	sum      uint64 // keeps the reads from being optimized away
}

func (w *warmer) warm(m *machine, round *variant.Round) {
	w.sessions, w.leases = w.sessions[:0], w.leases[:0]
	for i := range round.Writes {
		if s := m.sessions.byNumber[round.Writes[i].Session]; s != nil {
			w.sessions = append(w.sessions, s)
		}
	}
	for _, decision := range round.Decisions {
		if at := m.leases.byNumber.get(decision.ID); at != 0 {
			w.leases = append(w.leases, at)
		}
	}
	w.sum = w.warmSessions(m) + w.warmLeases(m)
}

func (w *warmer) warmSessions(m *machine) (sum uint64) {
	for _, s := range w.sessions {
		sum += s.number + uint64(s.leaseCount)
	}
	for _, s := range w.sessions {
		sum += uint64(byteAt(s.callerName, 0))
		if len(s.retries) > 0 {
			sum += s.retries[len(s.retries)/2].id
		}
		if s.firstLease != 0 {
			sum += m.leases.all.at(s.firstLease).number
		}
	}
	for _, s := range w.sessions {
		if len(s.retries) > 0 {
			sum += uint64(s.retries[len(s.retries)/2].reply[0])
		}
	}
	return sum
}

func (w *warmer) warmLeases(m *machine) (sum uint64) {
	all := &m.leases.all
	for _, at := range w.leases {
		sum += all.at(at).number
	}
	for _, at := range w.leases {
		l := all.at(at)
		sum += m.timers.deadline(l.timer) + all.at(l.previous).number + all.at(l.next).number
	}
	for _, at := range w.leases {
		sum += uint64(m.leases.byInode.get(all.at(at).inode))
	}
	for _, at := range w.leases {
		sum += uint64(m.sessions.byNumber[all.at(at).session].leaseCount)
	}
	return sum
}
