package bolt

import (
	"slices"

	"ledgerline/internal/variant"
	"ledgerline/meta"
)

// A lease is what its record has beyond its timer's number and deadline.
type lease struct {
	inode, session uint64
	mode           meta.LeaseMode
}

// weight is what the lease adds to machine.leased.
func (l *lease) weight() int64 {
	if l.mode == meta.Exclusive {
		return -1
	}
	return 1
}

// ownLease returns the lease that the call names, if its session holds it.
func (m *machine) ownLease() timerID {
	if id := m.leases.get(m.call.Lease); m.timers.slot(id).session == m.call.Session {
		return id
	}
	return noTimer
}

func (m *machine) getLease(number uint64, out *reply) meta.Code {
	id := m.leases.get(number)
	if id == noTimer {
		return meta.LeaseLost
	}
	l := m.timers.slot(id)
	out.numbers(tagSession, l.session)
	out.lease(l)
	return meta.OK
}

func (m *machine) acquire() meta.Code {
	s, code := m.guardedSubject()
	if code == meta.OK {
		code = m.checkGrantable(&s.node)
	}
	if code == meta.OK {
		m.grant(s.number)
	}
	return code
}

func (m *machine) checkGrantable(n *node) meta.Code {
	exclusive := m.call.LeaseMode == meta.Exclusive
	if exclusive && !m.may(mayWrite, n.permissions) || !exclusive && !m.may(mayRead, n.permissions) {
		return meta.AccessDenied
	}
	if count := m.leased.get(n.number); count < 0 || count > 0 && exclusive {
		return meta.Conflict
	}
	if len(m.session.leases) >= meta.MaxPerSession || m.leases.length >= meta.MaxLeases {
		return meta.NoSpace
	}
	return meta.OK
}

// grant grants the lease that the call asks for, and adds it to the reply.
func (m *machine) grant(inode uint64) {
	number := m.draw()
	l := lease{inode: inode, session: m.session.number, mode: m.call.LeaseMode}
	id := m.timers.arm(variant.Timer{ID: number, Deadline: m.deadlineFor(uint64(m.call.TTL))}, l)
	m.leases.add(number, id)
	m.session.leases = append(m.session.leases, number)
	m.leased.add(inode, l.weight())
	m.putLease(m.timers.slot(id))
}

// putLease puts a lease's record, and adds it to the reply.
func (m *machine) putLease(l *timerSlot) {
	m.value = appendUints(append(appendUints(m.value[:0], l.inode, l.session), byte(l.mode)), l.Deadline)
	m.results.Changes.Put(m.liveKey(tableLease, l.ID), m.value)
	m.out.lease(l)
}

func (m *machine) renew() meta.Code {
	id := m.ownLease()
	if id == noTimer {
		return meta.LeaseLost
	}
	l := m.timers.slot(id)
	m.timers.move(id, max(l.Deadline, m.deadlineFor(uint64(m.call.TTL))))
	m.putLease(l)
	return meta.OK
}

func (m *machine) release() meta.Code {
	id := m.ownLease()
	if id == noTimer {
		return meta.LeaseLost
	}
	m.endLease(m.session, m.timers.slot(id))
	m.timers.cancel(id)
	return meta.OK
}

// endLease deletes one lease of s. The caller deals with its timer.
func (m *machine) endLease(s *session, l *timerSlot) {
	at, _ := slices.BinarySearch(s.leases, l.ID)
	s.leases = slices.Delete(s.leases, at, at+1)
	m.deleteLease(l)
}

// deleteLease deletes a lease, which the caller takes out of its session.
func (m *machine) deleteLease(l *timerSlot) {
	m.leases.remove(l.ID)
	m.leased.add(l.inode, -l.weight())
	m.results.Changes.Delete(m.liveKey(tableLease, l.ID))
}
