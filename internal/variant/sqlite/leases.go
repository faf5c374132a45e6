package sqlite

import "ledgerline/meta"

// lease is a lease's record, and a link in the list of its session's leases.
type lease struct {
	number, inode, session uint64
	mode                   meta.LeaseMode
	space                  meta.LockSpace
	timer                  slot // has the deadline
	previous, next         slot
}

type leases struct {
	all      slab[lease]
	byNumber numberMap[slot]
	// byInode has the number of shared leases on an inode, or heldExclusively.
	// It does not count locks.
	byInode numberMap[int32]
	locks   locks
}

const heldExclusively = -1

// notALock is the space of an ordinary lease.
const notALock meta.LockSpace = 0

// link puts a lease at the head of its session's list.
func (ls *leases) link(s *session, at slot) {
	if ls.all.at(at).next = s.firstLease; s.firstLease != 0 {
		ls.all.at(s.firstLease).previous = at
	}
	s.firstLease = at
	s.leaseCount++
}

func (ls *leases) hold(inode uint64, mode meta.LeaseMode) {
	if mode == meta.Exclusive {
		*ls.byInode.at(inode) = heldExclusively
	} else {
		*ls.byInode.at(inode)++
	}
}

// cancelLease ends a lease otherwise than by a decision.
func (w *writer) cancelLease(at slot) {
	w.timers.cancel(w.leases.all.at(at).timer)
	w.deleteLease(at)
}

// deleteLease deletes a lease whose timer has been dealt with.
func (w *writer) deleteLease(at slot) {
	all := &w.leases.all
	l := all.at(at)
	s := w.sessions.byNumber.get(l.session)
	if s.leaseCount--; l.previous == 0 {
		s.firstLease = l.next
	} else {
		all.at(l.previous).next = l.next
	}
	if l.next != 0 {
		all.at(l.next).previous = l.previous
	}
	if l.space != notALock {
		w.leases.locks.remove(l)
	} else if sharers := w.leases.byInode.at(l.inode); *sharers > 1 {
		*sharers--
	} else {
		w.leases.byInode.delete(l.inode)
	}
	w.leases.byNumber.delete(l.number)
	w.out.Changes.Delete(w.keyOf(tableLease, l.number))
	all.remove(at)
}

// ownLease returns the lease that the call names, if it is its session's.
func (w *writer) ownLease() slot {
	if at := w.leases.byNumber.get(w.call.Lease); at != 0 && w.leases.all.at(at).session == w.call.Session {
		return at
	}
	return 0
}

func (w *writer) checkGrantable(n *node) meta.Code {
	exclusive, needed := w.call.LeaseMode == meta.Exclusive, uint32(mayRead)
	if exclusive {
		needed = mayWrite
	}
	switch held := w.leases.byInode.get(n.number); {
	case !n.allow(w.caller, needed):
		return meta.AccessDenied
	case held == heldExclusively || held > 0 && exclusive:
		return meta.Conflict
	case w.leasesAreFull():
		return meta.NoSpace
	}
	return meta.OK
}

func (w *writer) leasesAreFull() bool {
	return w.session.leaseCount >= meta.MaxPerSession || w.leases.byNumber.count >= meta.MaxLeases
}

func (w *writer) grant(inode uint64, space meta.LockSpace) {
	l := lease{number: w.draw(), inode: inode, session: w.session.number, mode: w.call.LeaseMode, space: space}
	l.timer = w.timers.arm(l.number, w.deadline(uint64(w.call.TTL)))
	at := w.leases.all.add(l)
	*w.leases.byNumber.at(l.number) = at
	w.leases.link(w.session, at)
	if space == notALock {
		w.leases.hold(inode, l.mode)
	} else {
		w.leases.locks.add(&l, w.call.Start, w.call.Length)
	}
	w.putLease(&l)
}

// putLease puts a lease, and adds it to the reply.
func (w *writer) putLease(l *lease) {
	w.value = w.value[:0].uint(l.inode).uint(l.session).byte(byte(l.mode)).uint(w.timers.deadline(l.timer))
	if l.space != notALock {
		k := w.leases.locks.of(l)
		w.value = w.value.byte(byte(k.space)).uint(k.start).uint(k.length)
	}
	w.out.Changes.Put(w.keyOf(tableLease, l.number), w.value)
	w.replyLease(l)
}

func (r *reader) replyLease(l *lease) {
	r.reply = r.reply.byte(tagLease).uint(l.number).uint(l.inode).byte(byte(l.mode)).uint(r.timers.deadline(l.timer))
}

func (w *writer) acquire() meta.Code {
	var in inode
	s, code := w.guardedSubject(&in)
	if code != meta.OK {
		return code
	}
	if w.call.Space == notALock {
		code = w.checkGrantable(&in.node)
	} else {
		code = w.checkLockable(in.number, s.access)
	}
	if code == meta.OK {
		w.grant(in.number, w.call.Space)
	}
	return code
}

func (w *writer) renew() meta.Code {
	at := w.ownLease()
	if at == 0 {
		return meta.LeaseLost
	}
	l := w.leases.all.at(at)
	l.timer = w.timers.move(l.timer, max(w.timers.deadline(l.timer), w.deadline(uint64(w.call.TTL))))
	w.putLease(l)
	return meta.OK
}

func (w *writer) release() meta.Code {
	at := w.ownLease()
	if at == 0 {
		return meta.LeaseLost
	}
	w.cancelLease(at)
	return meta.OK
}

func (r *reader) getLease() meta.Code {
	if r.call.Space != notALock {
		return r.testLock()
	}
	at := r.leases.byNumber.get(r.call.Lease)
	if at == 0 {
		return meta.LeaseLost
	}
	l := r.leases.all.at(at)
	r.reply = r.reply.byte(tagSession).uint(l.session)
	r.replyLease(l)
	return meta.OK
}
