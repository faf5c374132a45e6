package badger

import (
	"slices"

	"ledgerline/meta"
)

type lease struct {
	inode, session uint64
	alarm
	mode  meta.LeaseMode
	space meta.LockSpace // not 0 for a lock, which is in sessions.locks and not counted in sessions.leased
}

// leaseCount is the ordinary leases on one inode, which all have the same mode.
type leaseCount struct {
	leases uint32
	mode   meta.LeaseMode
}

func (t *sessions) countLease(l lease) {
	count := t.leased.add(l.inode)
	*count = leaseCount{count.leases + 1, l.mode}
}

// leaseOf returns the call's lease, if it is one of the call's session.
func (t *sessions) leaseOf(c *meta.Call) (l lease, held bool) {
	if found := t.leases.find(c.Lease); found != nil {
		return *found, found.session == c.Session
	}
	return l, false
}

func (t *sessions) checkGrantable(c *meta.Call, s *session, n *inode) meta.Code {
	needed := uint32(mayRead)
	if c.LeaseMode == meta.Exclusive {
		needed = mayWrite
	}
	switch others := t.leased.get(n.number); {
	case !n.allow(&c.Caller, needed):
		return meta.AccessDenied
	case others.leases > 0 && (others.mode == meta.Exclusive || c.LeaseMode == meta.Exclusive):
		return meta.Conflict
	}
	return unless(t.hasRoomForLease(s), meta.NoSpace)
}

func (t *sessions) hasRoomForLease(s *session) bool {
	return len(s.leases) < meta.MaxPerSession && t.leases.count < meta.MaxLeases
}

func (m *machine) acquire(c *meta.Call, s *session) meta.Code {
	var file subject
	code := m.findGuarded(&file, c)
	if code == meta.OK && c.Space != 0 {
		return m.acquireLock(c, s, &file)
	}
	if code == meta.OK {
		code = m.sessions.checkGrantable(c, s, &file.inode)
	}
	if code == meta.OK {
		m.grant(c, s, file.number)
	}
	return code
}

func (m *machine) grant(c *meta.Call, s *session, inode uint64) {
	l := m.newLease(c, s, inode)
	m.sessions.countLease(l)
	m.beginLease(s, m.draw(), l)
}

func (m *machine) newLease(c *meta.Call, s *session, inode uint64) lease {
	return lease{inode: inode, session: s.number, alarm: alarm{deadline: m.deadline(c.TTL)}, mode: c.LeaseMode}
}

// beginLease ends the granting of an ordinary lease or a lock.
func (m *machine) beginLease(s *session, number uint64, l lease) {
	s.leases = append(s.leases, number)
	m.timers.calendar.add(number, l.deadline)
	m.putLease(number, l)
	m.replyLease(number, l)
}

func (m *machine) putLease(number uint64, l lease) {
	*m.sessions.leases.add(number) = l
	m.value = m.value[:0].uint(l.inode).uint(l.session).byte(byte(l.mode)).uint(l.deadline)
	if l.space != 0 {
		covered := m.sessions.locks.of(l.space, l.mode).rangeOf(l.inode, number)
		m.value = covered.encode(m.value.byte(byte(l.space)))
	}
	m.out.Changes.Put(m.keyOf(leaseTable, number, ""), m.value)
}

func (v *view) replyLease(number uint64, l lease) {
	v.reply = v.reply.byte(leaseTag).uint(number).uint(l.inode).byte(byte(l.mode)).uint(l.deadline)
}

func (v *view) getLease(c *meta.Call) meta.Code {
	l := v.sessions.leases.get(c.Lease)
	v.reply = v.reply.byte(sessionTag).uint(l.session)
	v.replyLease(c.Lease, l)
	return unless(l.session != 0, meta.LeaseLost)
}

func (m *machine) renew(c *meta.Call) meta.Code {
	l, held := m.sessions.leaseOf(c)
	if !held {
		return meta.LeaseLost
	}
	m.timers.move(c.Lease, &l.alarm, max(l.deadline, m.deadline(c.TTL)))
	m.putLease(c.Lease, l)
	m.replyLease(c.Lease, l)
	return meta.OK
}

func (m *machine) release(c *meta.Call, s *session) meta.Code {
	_, held := m.sessions.leaseOf(c)
	if held {
		s.forgetLease(c.Lease)
		m.deleteLease(c.Lease)
	}
	return unless(held, meta.LeaseLost)
}

func (s *session) forgetLease(number uint64) {
	i, _ := slices.BinarySearch(s.leases, number)
	s.leases = slices.Delete(s.leases, i, i+1)
}

// deleteLease leaves the lease in its session's list.
func (m *machine) deleteLease(number uint64) {
	t := m.sessions
	l := t.leases.get(number)
	t.leases.remove(number)
	if l.space != 0 {
		t.locks.of(l.space, l.mode).remove(l.inode, number)
	} else if count := t.leased.find(l.inode); count.leases > 1 {
		count.leases--
	} else {
		t.leased.remove(l.inode)
	}
	m.out.Changes.Delete(m.keyOf(leaseTable, number, ""))
}
