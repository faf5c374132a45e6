package bolt

import (
	"slices"

	"ledgerline/internal/variant"
	"ledgerline/meta"
)

// exclusivelyLeased stands in machine.leased for one exclusive lease.
const exclusivelyLeased = -1

type lease struct {
	inode, session, deadline uint64
	timer                    timerID
	mode                     meta.LeaseMode
}

// ownLease returns the lease that the call names, if its session holds it.
func (m *machine) ownLease() (lease, bool) {
	l, ok := m.leases.Get(m.call.Lease)
	return l, ok && l.session == m.call.Session
}

func (m *machine) getLease(number uint64, out *reply) meta.Code {
	l, ok := m.leases.Get(number)
	if !ok {
		return meta.LeaseLost
	}
	out.numbers(tagSession, l.session)
	out.lease(number, &l)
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
	if count, leased := m.leased[n.number]; leased && (exclusive || count == exclusivelyLeased) {
		return meta.Conflict
	}
	if len(m.session.leases) >= meta.MaxPerSession || m.leases.Len() >= meta.MaxLeases {
		return meta.NoSpace
	}
	return meta.OK
}

// grant grants the lease that the call asks for, and adds it to the reply.
func (m *machine) grant(inode uint64) {
	number := m.draw()
	l := lease{inode: inode, session: m.session.number, mode: m.call.LeaseMode, deadline: m.deadlineFor(uint64(m.call.TTL))}
	l.timer = m.timers.arm(variant.Timer{ID: number, Deadline: l.deadline})
	m.leases.Load(number, l)
	m.session.leases = append(m.session.leases, number)
	m.countLease(&l)
	m.putLease(number, &l)
}

func (m *machine) countLease(l *lease) {
	if l.mode == meta.Exclusive {
		m.leased[l.inode] = exclusivelyLeased
	} else {
		m.leased[l.inode]++
	}
}

// putLease puts a lease's record, and adds it to the reply.
func (m *machine) putLease(number uint64, l *lease) {
	m.value = appendUints(append(appendUints(m.value[:0], l.inode, l.session), byte(l.mode)), l.deadline)
	m.results.Changes.Put(m.liveKey(tableLease, number), m.value)
	m.out.lease(number, l)
}

func (m *machine) renew() meta.Code {
	l, held := m.ownLease()
	if !held {
		return meta.LeaseLost
	}
	l.deadline = max(l.deadline, m.deadlineFor(uint64(m.call.TTL)))
	m.timers.move(l.timer, l.deadline)
	m.leases.Set(m.call.Lease, l)
	m.putLease(m.call.Lease, &l)
	return meta.OK
}

func (m *machine) release() meta.Code {
	l, held := m.ownLease()
	if !held {
		return meta.LeaseLost
	}
	m.timers.cancel(l.timer)
	m.endLease(m.session, m.call.Lease, &l)
	return meta.OK
}

// endLease deletes one lease of s, whose timer has been dealt with.
func (m *machine) endLease(s *session, number uint64, l *lease) {
	at, _ := slices.BinarySearch(s.leases, number)
	s.leases = slices.Delete(s.leases, at, at+1)
	m.deleteLease(number, l)
}

// deleteLease deletes a lease, which the caller takes out of its session.
func (m *machine) deleteLease(number uint64, l *lease) {
	m.leases.Delete(number)
	countDown(m.leased, l.inode)
	m.results.Changes.Delete(m.liveKey(tableLease, number))
}
