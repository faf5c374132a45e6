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
	space          meta.LockSpace // 0 unless it is a lock, whose range is in machine.locks
}

// weight is what the lease adds to machine.leased.
func (l *lease) weight() int64 {
	switch {
	case l.space != 0:
		return 0
	case l.mode == meta.Exclusive:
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
	if m.call.Space != 0 {
		return m.acquireLock()
	}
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
	return m.checkLeaseRoom()
}

func (m *machine) checkLeaseRoom() meta.Code {
	if len(m.session.leases) >= meta.MaxPerSession || m.leases.length >= meta.MaxLeases {
		return meta.NoSpace
	}
	return meta.OK
}

// grant grants the lease that the call asks for, and adds it to the reply.
func (m *machine) grant(inode uint64) {
	m.addLease(m.draw(), lease{inode: inode, session: m.session.number, mode: m.call.LeaseMode})
}

// addLease gives the call's session a lease or a lock, and adds it to the reply.
func (m *machine) addLease(number uint64, l lease) {
	id := m.timers.arm(variant.Timer{ID: number, Deadline: m.deadlineFor(uint64(m.call.TTL))}, l)
	m.leases.add(number, id)
	m.session.leases = append(m.session.leases, number)
	m.leased.add(l.inode, l.weight())
	m.putLease(m.timers.slot(id))
}

// putLease puts a lease's record, and adds it to the reply.
func (m *machine) putLease(l *timerSlot) {
	m.value = appendUints(append(appendUints(m.value[:0], l.inode, l.session), byte(l.mode)), l.Deadline)
	if l.space != 0 {
		held := m.locks.get(l.inode, l.ID)
		m.value = appendUints(append(m.value, byte(l.space)), held.start, held.length)
	}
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
	if l.space != 0 {
		m.locks.remove(l.inode, l.ID)
	}
	m.leased.add(l.inode, -l.weight())
	m.results.Changes.Delete(m.liveKey(tableLease, l.ID))
}
