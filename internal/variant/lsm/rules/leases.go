package rules

import (
	"encoding/binary"
	"slices"

	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/internal/variant/lsm/live"
	"ledgerline/meta"
)

func (r *request) lease(number uint64) layout.Lease {
	return layout.ParseLease(r.Get(layout.Leases.Of(number)))
}

// holdsLease reports whether the request's lease is a lease of its session.
func (r *request) holdsLease() bool { return r.Session != 0 && r.lease(r.Lease).Session == r.Session }

// isDead is also true of a lease that does not exist.
func (r *request) isDead(lease layout.Lease) bool { return r.hasEnded(lease.Session) }

func (r *request) hasEnded(session uint64) bool {
	return layout.ParseSession(r.Get(layout.Sessions.Of(session))).IsEnded()
}

func (r *request) refuseUngrantable(i *inode) {
	number := i.Inode
	mode := r.LeaseMode
	r.refuse(meta.AccessDenied, mode == meta.Shared && !r.may(toRead, i.Access))
	r.refuse(meta.AccessDenied, mode == meta.Exclusive && !r.may(toWrite, i.Access))
	r.refuse(meta.Conflict, r.Unusually(func(t *live.Tables) bool { return t.Contested(number, mode) }))
	r.refuse(meta.NoSpace, r.isOutOf(live.Leases))
}

// grant puts a lease of which only the inode, and a lock's space and range, are given.
func (r *request) grant(lease layout.Lease) {
	lease.Session = r.Session
	lease.Mode = r.LeaseMode
	lease.Deadline = r.deadlineFor(uint64(r.TTL))
	r.putLease(r.number(), lease)
}

// putLease ends a grant or a renewal.
func (r *request) putLease(number uint64, lease layout.Lease) {
	r.Put(layout.Leases.Of(number), lease.Encode())
	endsWithSession := lease.Space != 0 && r.TTL == meta.MaxTTLMillis
	if !endsWithSession {
		r.Prolong(r.Session, lease.Deadline)
	}
	r.replyLease(number, lease)
}

func (r *request) acquire() {
	subject := r.guardedSubject()
	if subject == nil {
		return
	}
	lease := layout.Lease{Inode: subject.Inode}
	if r.Space == 0 {
		r.refuseUngrantable(subject)
	} else {
		lease = r.wantedLock(subject)
		r.refuseLock(lease, subject.handle)
		r.refuseReadersLock(subject)
	}
	if !r.refused() {
		r.grant(lease)
	}
}

func (r *request) wantedLock(i *inode) layout.Lease {
	return layout.Lease{Inode: i.Inode, Session: r.Session, Mode: r.LeaseMode, Space: r.Space, Start: r.Start, Length: r.Length}
}

func (r *request) refuseLock(wanted layout.Lease, access meta.Access) {
	suffices := meta.Read | meta.Write
	switch {
	case wanted.Space == meta.Fcntl && wanted.Mode == meta.Shared:
		suffices = meta.Read
	case wanted.Space == meta.Fcntl:
		suffices = meta.Write
	}
	isFree := wanted.Space == meta.Fcntl && wanted.Mode == meta.Shared && isOpenToAll(wanted.Inode)
	r.refuse(meta.AccessDenied, access&suffices == 0 && !isFree)
	r.refuse(meta.Conflict, r.Unusually(func(t *live.Tables) bool { return t.HasRival(wanted) }))
	r.refuse(meta.NoSpace, r.Unusually(func(t *live.Tables) bool { return t.LocksOn(wanted.Inode) >= meta.MaxLocks }))
	r.refuse(meta.NoSpace, r.isOutOf(live.Leases))
}

// isOpenToAll reports whether a handle without access may take a shared fcntl lock on an inode, and test for any lock.
func isOpenToAll(number uint64) bool { return number == meta.Root }

// refuseReadersLock keeps some of an inode's locks for its owner and its writers (§9).
func (r *request) refuseReadersLock(i *inode) {
	if i.handle&meta.Write != 0 || r.owns(i.Access) {
		return
	}
	number := i.Inode
	claimant := live.ClaimantOf(&r.Caller)
	r.refuse(meta.NoSpace, r.Unusually(func(t *live.Tables) bool {
		return t.LocksOn(number) >= meta.ReaderLocks || !claimant.Admin && t.LocksOfName(number, claimant.Name) >= meta.NameLocks
	}))
	r.refuse(meta.NoSpace, !claimant.Admin && r.Unusually(func(t *live.Tables) bool {
		return t.LocksOn(number) >= meta.CrowdLocks && t.LocksOfName(number, claimant.Name) >= meta.FewLocks
	}))
}

// firstRival returns, to a read, the lowest lock that conflicts with one, or 0.
func (r *request) firstRival(wanted layout.Lease) uint64 {
	const numberBytes = 8
	for encoded := range slices.Chunk(r.Get(layout.Locks.Of(wanted.Inode)), numberBytes) {
		number := binary.BigEndian.Uint64(encoded)
		held := r.lease(number)
		if held.Clashes(wanted) && !r.isDead(held) {
			return number
		}
	}
	return 0
}

func (r *request) getLease() {
	if r.Space != 0 {
		r.testLock()
		return
	}
	lease := r.lease(r.Lease)
	r.refuse(meta.LeaseLost, r.isDead(lease))
	r.replyNumber(sessionTag, lease.Session)
	r.replyLease(r.Lease, lease)
}

func (r *request) testLock() {
	subject := r.subject()
	if subject == nil {
		return
	}
	rival := r.firstRival(r.wantedLock(subject))
	r.refuse(meta.AccessDenied, subject.handle&(meta.Read|meta.Write) == 0 && !isOpenToAll(subject.Inode))
	if rival == 0 {
		return
	}
	lock := r.lease(rival)
	r.replyNumber(sessionTag, lock.Session)
	r.replyLease(rival, lock)
	r.reply = r.reply.Byte(rangeTag).Uint(lock.Start).Uint(lock.Length)
}

func (r *request) renew() {
	lease := r.lease(r.Lease)
	r.refuse(meta.LeaseLost, lease.Session != r.Session)
	if r.refused() {
		return
	}
	lease.Deadline = max(lease.Deadline, r.deadlineFor(uint64(r.TTL)))
	r.putLease(r.Lease, lease)
}

func (r *request) release() {
	r.refuse(meta.LeaseLost, !r.holdsLease())
	if !r.refused() {
		r.Delete(layout.Leases.Of(r.Lease))
	}
}
