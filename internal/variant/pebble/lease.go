package pebble

import (
	"slices"

	"ledgerline/meta"
)

// exclusiveLease stands in machine.leasesOn for an inode's one exclusive lease.
const exclusiveLease = -1

type lease struct {
	inode, session, deadline uint64
	timer                    timerRef
	mode                     meta.LeaseMode
	isLock                   bool // its space and range are then in machine.locksOn
}

func (l lease) exists() bool { return l.mode != 0 }

// heldLease returns the lease that a call names, if its session holds that.
func (m *machine) heldLease(c *meta.Call) (lease, bool) {
	l := m.leases.get(c.Lease)
	return l, l.exists() && l.session == c.Session
}

func (m *machine) checkGrantable(s *session, c *meta.Call, n *node) meta.Code {
	exclusive, need := c.LeaseMode == meta.Exclusive, uint32(mayRead)
	if exclusive {
		need = mayWrite
	}
	switch others := m.leasesOn.get(n.number); {
	case !n.allows(&c.Caller, need):
		return meta.AccessDenied
	case others == exclusiveLease || others != 0 && exclusive:
		return meta.Conflict
	case !m.hasRoomForLease(s):
		return meta.NoSpace
	}
	return meta.OK
}

func (m *machine) hasRoomForLease(s *session) bool {
	return len(s.leases) < meta.MaxPerSession && m.leases.count < meta.MaxLeases
}

// newLease numbers a lease, arms its timer and gives it to its session. The caller puts it.
func (m *machine) newLease(s *session, c *meta.Call, inode uint64) (uint64, lease) {
	id := m.draw()
	l := lease{inode: inode, session: s.id, deadline: m.deadlineFor(c.TTL), mode: c.LeaseMode}
	l.timer = m.timers.arm(id, l.deadline)
	s.leases = append(s.leases, id)
	return id, l
}

// grant grants an ordinary lease, and appends its section to the reply.
func (m *machine) grant(s *session, c *meta.Call, inode uint64) {
	id, l := m.newLease(s, c, inode)
	m.countLease(l)
	m.putLease(id, l)
}

func (m *machine) countLease(l lease) {
	if l.mode == meta.Exclusive {
		*m.leasesOn.at(l.inode) = exclusiveLease
	} else {
		*m.leasesOn.at(l.inode)++
	}
}

// putLease puts a lease, and appends its section to the reply.
func (m *machine) putLease(id uint64, l lease) {
	*m.leases.at(id) = l
	m.value = appendUints(append(appendUints(m.value[:0], l.inode, l.session), byte(l.mode)), l.deadline)
	if l.isLock {
		m.value = m.appendLockFields(m.value, l.inode, id)
	}
	m.out.Changes.Put(m.keyOf(tableLease, id), m.value)
	m.out.Replies = appendLease(m.out.Replies, id, l)
}

func appendLease(b []byte, id uint64, l lease) []byte {
	b = appendUints(append(b, tagLease), id, l.inode)
	return appendUints(append(b, byte(l.mode)), l.deadline)
}

// deleteLease leaves the timer and the session's list to the caller.
func (m *machine) deleteLease(id uint64, l lease) {
	m.leases.delete(id)
	if l.isLock {
		m.removeLock(l.inode, id)
	} else if count := m.leasesOn.at(l.inode); *count > 1 {
		*count--
	} else {
		m.leasesOn.delete(l.inode)
	}
	m.out.Changes.Delete(m.keyOf(tableLease, id))
}

func (s *session) dropLease(id uint64) {
	i, _ := slices.BinarySearch(s.leases, id)
	s.leases = slices.Delete(s.leases, i, i+1)
}

func (m *machine) acquire(s *session, c *meta.Call) meta.Code {
	if c.Space != 0 {
		return m.acquireLock(s, c)
	}
	_, in, code := m.findGuarded(c)
	if code == meta.OK {
		code = m.checkGrantable(s, c, &in.node)
	}
	if code == meta.OK {
		m.grant(s, c, in.number)
	}
	return code
}

func (m *machine) renew(c *meta.Call) meta.Code {
	l, ok := m.heldLease(c)
	if !ok {
		return meta.LeaseLost
	}
	l.deadline = max(l.deadline, m.deadlineFor(c.TTL))
	m.timers.move(l.timer, l.deadline)
	m.putLease(c.Lease, l)
	return meta.OK
}

func (m *machine) release(s *session, c *meta.Call) meta.Code {
	l, ok := m.heldLease(c)
	if !ok {
		return meta.LeaseLost
	}
	m.timers.cancel(l.timer)
	s.dropLease(c.Lease)
	m.deleteLease(c.Lease, l)
	return meta.OK
}

func (m *machine) getLease(c *meta.Call, reply []byte) ([]byte, meta.Code) {
	if c.Space != 0 {
		return m.testLock(c, reply)
	}
	l := m.leases.get(c.Lease)
	if !l.exists() {
		return reply, meta.LeaseLost
	}
	return appendLease(appendUints(append(reply, tagSession), l.session), c.Lease, l), meta.OK
}
