package rules

import "ledgerline/meta"

// This file has leases and locks (§9).

// ownLease returns the request's lease if it is the session's, and otherwise zero.
func (t *task) ownLease() lease {
	l := t.lease(t.Lease)
	if l.session != t.Session {
		return lease{}
	}
	return l
}

func (t *task) isDead(l lease) bool { return !t.session(l.session).hasTimer() }

// mayGrant returns why the request's lease is not grantable on an inode.
func (t *task) mayGrant(i *inode) meta.Code {
	rights := uint32(mayRead)
	rivals := meta.Exclusive
	if t.LeaseMode == meta.Exclusive {
		rights = mayWrite
		rivals = meta.Shared
	}
	if !t.may(&i.ownership, rights) {
		return meta.AccessDenied
	}
	count := 0
	for number := range t.ledger.claims.atLeast(i.number, rivals) {
		count++
		if !t.isDead(t.lease(number)) || t.LeaseMode == meta.Exclusive && count > meta.MaxDeadLeases {
			return meta.Conflict
		}
	}
	if t.isOutOf(leaseQuota) {
		return meta.NoSpace
	}
	return meta.OK
}

// grant puts a lease that has its inode, and its range if it is a lock, and appends it to the reply.
func (t *task) grant(l lease) {
	l.session = t.Session
	l.mode = t.LeaseMode
	t.extendLease(t.number, l)
}

func (t *task) extendLease(number uint64, l lease) {
	l.deadline = max(l.deadline, t.deadlineFor(uint64(t.TTL)))
	t.ledger.setLease(number, l)
	endsWithSession := l.space != 0 && t.TTL == meta.MaxTTLMillis
	if !endsWithSession {
		t.prolongSession(l.deadline)
	}
	t.replyLease(number, l)
}

func (t *task) wantedLock(i *inode) lease {
	return lease{inode: i.number, session: t.Session, mode: t.LeaseMode, space: t.Space, start: t.Start, length: t.Length}
}

func (l *lease) end() uint64 {
	if l.length == 0 {
		return 1 << 63
	}
	return l.start + l.length
}

// rivalLock returns the lowest lock that conflicts with a wanted one, or 0.
func (t *task) rivalLock(wanted lease) uint64 {
	for _, number := range t.locksOn(wanted.inode) {
		held := t.lease(number)
		overlaps := held.space == wanted.space && held.start < wanted.end() && wanted.start < held.end()
		excludes := held.mode == meta.Exclusive || wanted.mode == meta.Exclusive
		if overlaps && excludes && held.session != wanted.session && !t.isDead(held) {
			return number
		}
	}
	return 0
}

// isOpenToLocks says that any handle on an inode may take a shared fcntl lock, and test for locks.
func (i *inode) isOpenToLocks() bool { return i.number == meta.Root }

type acquire struct{}

func (acquire) declare(f footprint) {
	f.onSubject()
	f.slowTo(inTurn)
}

func (op acquire) run(t *task) meta.Code {
	i, code := t.guardedSubject()
	if code != meta.OK {
		return code
	}
	if t.Space != 0 {
		return op.lock(t, i)
	}
	code = t.mayGrant(i)
	if code == meta.OK {
		t.grant(lease{inode: i.number})
	}
	return code
}

func (op acquire) lock(t *task, i *inode) meta.Code {
	enough := meta.Read | meta.Write
	if t.Space == meta.Fcntl && t.LeaseMode == meta.Shared {
		enough = meta.Read
	} else if t.Space == meta.Fcntl {
		enough = meta.Write
	}
	wanted := t.wantedLock(i)
	switch {
	case t.ownHandle().access&enough == 0 && !(enough == meta.Read && i.isOpenToLocks()):
		return meta.AccessDenied
	case t.rivalLock(wanted) != 0:
		return meta.Conflict
	case len(t.locksOn(i.number)) >= meta.MaxLocks || t.isOutOf(leaseQuota):
		return meta.NoSpace
	case !t.cameByHandle(meta.Write) && !t.owns(&i.ownership) && op.isClosedToReader(t, i):
		return meta.NoSpace
	}
	t.grant(wanted)
	return meta.OK
}

// isClosedToReader reports whether the room for locks that an inode has left is kept for others (§9).
func (acquire) isClosedToReader(t *task, i *inode) bool {
	locks := t.locksOn(i.number)
	if len(locks) >= meta.ReaderLocks {
		return true
	}
	allowed := meta.NameLocks
	if len(locks) >= meta.CrowdLocks {
		allowed = meta.FewLocks
	}
	if t.Caller.Admin || len(locks) < allowed {
		return false
	}
	callers := t.session(t.Session).client
	own := 0
	for _, number := range locks {
		if t.session(t.lease(number).session).client == callers {
			own++
		}
	}
	return own >= allowed
}

type renew struct{ ofLedger }

func (renew) run(t *task) meta.Code {
	l := t.ownLease()
	if l.mode == 0 {
		return meta.LeaseLost
	}
	t.extendLease(t.Lease, l)
	return meta.OK
}

type release struct{ ofLedger }

func (release) run(t *task) meta.Code {
	if t.ownLease().mode == 0 {
		return meta.LeaseLost
	}
	t.ledger.setLease(t.Lease, lease{})
	return meta.OK
}

type getLease struct{}

func (getLease) declare(f footprint) {
	if f.Space != 0 {
		f.onSubject()
	}
}

func (op getLease) run(t *task) meta.Code {
	if t.Space != 0 {
		return op.testLock(t)
	}
	l := t.lease(t.Lease)
	if l.mode == 0 || t.isDead(l) {
		return meta.LeaseLost
	}
	t.reply = t.reply.byte(sessionSection).uint(l.session)
	t.replyLease(t.Lease, l)
	return meta.OK
}

func (getLease) testLock(t *task) meta.Code {
	i, code := t.subject()
	if code != meta.OK {
		return code
	}
	if t.ownHandle().access&(meta.Read|meta.Write) == 0 && !i.isOpenToLocks() {
		return meta.AccessDenied
	}
	number := t.rivalLock(t.wantedLock(i))
	if number != 0 {
		l := t.lease(number)
		t.reply = t.reply.byte(sessionSection).uint(l.session)
		t.replyLease(number, l)
		t.reply = t.reply.byte(rangeSection).uint(l.start).uint(l.length)
	}
	return meta.OK
}
