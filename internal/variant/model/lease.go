package model

import (
	"slices"

	"ledgerline/meta"
)

func (s *state) isDead(l lease) bool { return s.session(l.session).isEnded() }

// holdsLease reports whether Lease is a lease of Session.
func (r *request) holdsLease() bool {
	l, found := r.lease(r.Lease)
	return found && l.session == r.Session
}

func (r *request) checkGrantable(i *inode) meta.Code {
	exclusive := r.LeaseMode == meta.Exclusive
	rivals := key(inodeLeaseIndex, i.number, uint64(meta.Exclusive))
	if exclusive {
		rivals = key(inodeLeaseIndex, i.number)
	}
	if !exclusive && !r.may(readBit, i) || exclusive && !r.may(writeBit, i) {
		return meta.AccessDenied
	}
	dead := 0
	for number := range r.members(rivals) {
		l, _ := r.lease(number)
		if !r.isDead(l) {
			return meta.Conflict
		}
		dead++
	}
	switch {
	case exclusive && dead > meta.MaxDeadLeases:
		return meta.Conflict
	case r.isOutOf(leases):
		return meta.NoSpace
	}
	return meta.OK
}

// grant completes a lease, puts it and adds it to the reply.
func (r *request) grant(l lease) {
	l.session = r.Session
	l.mode = r.LeaseMode
	l.deadline = r.deadlineFor(uint64(r.TTL))
	r.saveLease(r.number, l)
}

// saveLease puts a lease and adds it to the reply. Its session must not end first, unless that was asked for.
func (r *request) saveLease(number uint64, l lease) {
	r.put(key(leaseTable, number), l.encode())
	endsWithSession := l.space != 0 && r.TTL == meta.MaxTTLMillis
	if !endsWithSession {
		r.prolongSession(l.deadline)
	}
	r.replyLease(number, l)
}

func (r *request) acquire() meta.Code {
	subject, code := r.guarded()
	switch {
	case code != meta.OK:
		return code
	case r.Space != 0:
		return r.lock(subject)
	}
	code = r.checkGrantable(subject)
	if code == meta.OK {
		r.grant(lease{inode: subject.number})
	}
	return code
}

func (r *request) lock(subject *inode) meta.Code {
	h, _ := r.handle(r.Session, r.Handle)
	needed := meta.Read | meta.Write
	switch {
	case r.Space == meta.Fcntl && r.LeaseMode == meta.Shared:
		needed = meta.Read
	case r.Space == meta.Fcntl:
		needed = meta.Write
	}
	locks := slices.Collect(r.members(key(lockIndex, subject.number)))
	switch {
	case h.access&needed == 0 && !(needed == meta.Read && r.isOpenToLocks(subject)):
		return meta.AccessDenied
	case r.conflictingLock(subject) != 0:
		return meta.Conflict
	case len(locks) >= meta.MaxLocks || r.isOutOf(leases):
		return meta.NoSpace
	case h.access&meta.Write == 0 && !r.owns(subject) && r.leavesNoRoomForReader(locks):
		return meta.NoSpace
	}
	r.grant(lease{inode: subject.number, space: r.Space, start: r.Start, length: r.Length})
	return meta.OK
}

// isOpenToLocks reports whether a shared fcntl lock on an inode, and a test for any lock, need no access.
func (r *request) isOpenToLocks(i *inode) bool { return i.number == meta.Root }

// leavesNoRoomForReader reports whether the locks that an inode may still get are kept for others (§9).
func (r *request) leavesNoRoomForReader(locks []uint64) bool {
	own := 0
	for _, number := range locks {
		l, _ := r.lease(number)
		if r.session(l.session).name == r.Caller.Name {
			own++
		}
	}
	isCrowding := len(locks) >= meta.CrowdLocks && own >= meta.FewLocks
	return len(locks) >= meta.ReaderLocks || (own >= meta.NameLocks || isCrowding) && !r.Caller.Admin
}

func rangeEnd(start, length uint64) uint64 {
	if length == 0 {
		return 1 << 63
	}
	return start + length
}

// conflictingLock returns the lowest lock that conflicts with the request's, or 0.
func (r *request) conflictingLock(i *inode) uint64 {
	for number := range r.members(key(lockIndex, i.number)) {
		l, _ := r.lease(number)
		overlaps := l.start < rangeEnd(r.Start, r.Length) && r.Start < rangeEnd(l.start, l.length)
		excludes := l.mode == meta.Exclusive || r.LeaseMode == meta.Exclusive
		if l.space == r.Space && overlaps && excludes && l.session != r.Session && !r.isDead(l) {
			return number
		}
	}
	return 0
}

func (r *request) getLease() meta.Code {
	if r.Space != 0 {
		return r.testLock()
	}
	l, found := r.lease(r.Lease)
	if !found || r.isDead(l) {
		return meta.LeaseLost
	}
	r.reply = r.section(sessionTag).uint(l.session)
	r.replyLease(r.Lease, l)
	return meta.OK
}

func (r *request) testLock() meta.Code {
	subject, code := r.subject()
	h, _ := r.handle(r.Session, r.Handle)
	switch {
	case code != meta.OK:
		return code
	case h.access&(meta.Read|meta.Write) == 0 && !r.isOpenToLocks(subject):
		return meta.AccessDenied
	}
	number := r.conflictingLock(subject)
	l, found := r.lease(number)
	if found {
		r.reply = r.section(sessionTag).uint(l.session)
		r.replyLease(number, l)
		r.reply = r.section(rangeTag).uint(l.start).uint(l.length)
	}
	return meta.OK
}

func (r *request) renew() meta.Code {
	if !r.holdsLease() {
		return meta.LeaseLost
	}
	l, _ := r.lease(r.Lease)
	l.deadline = max(l.deadline, r.deadlineFor(uint64(r.TTL)))
	r.saveLease(r.Lease, l)
	return meta.OK
}

func (r *request) release() meta.Code {
	if !r.holdsLease() {
		return meta.LeaseLost
	}
	r.delete(key(leaseTable, r.Lease))
	return meta.OK
}
