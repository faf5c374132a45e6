package sqlite

import (
	"cmp"
	"slices"

	"ledgerline/meta"
)

// lock is what decides whether a lease that has a space conflicts (spec §12). It is
// kept beside the lease, so that ordinary leases are no larger for it.
type lock struct {
	number, session uint64
	start, length   uint64
	space           meta.LockSpace
	mode            meta.LeaseMode
}

// locks has the locks of each inode that has any: one for each lease with a space,
// at most MaxLocks, ascending by number.
type locks map[uint64][]lock

func wantedLock(call *meta.Call) lock {
	return lock{session: call.Session, start: call.Start, length: call.Length, space: call.Space, mode: call.LeaseMode}
}

func (k *lock) end() uint64 {
	if k.length == 0 {
		return 1 << 63
	}
	return k.start + k.length
}

func (k *lock) conflictsWith(other *lock) bool {
	return k.space == other.space && k.session != other.session &&
		(k.mode == meta.Exclusive || other.mode == meta.Exclusive) &&
		k.start < other.end() && other.start < k.end()
}

// firstConflict returns the conflicting lock with the lowest number, or nil.
func (all locks) firstConflict(inode uint64, wanted *lock) *lock {
	held := all[inode]
	for i := range held {
		if held[i].conflictsWith(wanted) {
			return &held[i]
		}
	}
	return nil
}

// add takes a lease whose number is the highest yet.
func (all locks) add(l *lease, start, length uint64) {
	k := lock{number: l.number, session: l.session, start: start, length: length, space: l.space, mode: l.mode}
	all[l.inode] = append(all[l.inode], k)
}

func (all locks) indexOf(l *lease) int {
	i, _ := slices.BinarySearchFunc(all[l.inode], l.number, func(k lock, number uint64) int {
		return cmp.Compare(k.number, number)
	})
	return i
}

func (all locks) of(l *lease) *lock { return &all[l.inode][all.indexOf(l)] }

func (all locks) remove(l *lease) {
	i := all.indexOf(l)
	held := slices.Delete(all[l.inode], i, i+1)
	switch {
	case len(held) == 0:
		delete(all, l.inode)
	case len(held) < cap(held)/4: // or one lock could keep the memory of a thousand
		all[l.inode] = slices.Clone(held)
	default:
		all[l.inode] = held
	}
}

// checkLockable is given the access of the call's handle.
func (w *writer) checkLockable(inode uint64, access meta.Access) meta.Code {
	wanted := wantedLock(w.call)
	enough := meta.Read
	if wanted.space == meta.Flock {
		enough = meta.Read | meta.Write
	} else if wanted.mode == meta.Exclusive {
		enough = meta.Write
	}
	switch {
	case access&enough == 0:
		return meta.AccessDenied
	case w.leases.locks.firstConflict(inode, &wanted) != nil:
		return meta.Conflict
	case len(w.leases.locks[inode]) >= meta.MaxLocks || w.leasesAreFull():
		return meta.NoSpace
	}
	return meta.OK
}

// testLock serves a GetLease that has a space.
func (r *reader) testLock() meta.Code {
	s, code := r.subject()
	if code != meta.OK {
		return code
	}
	if s.access == 0 {
		return meta.AccessDenied
	}
	wanted := wantedLock(r.call)
	held := r.leases.locks.firstConflict(s.number, &wanted)
	if held == nil {
		return meta.OK
	}
	r.reply = r.reply.byte(tagSession).uint(held.session)
	r.replyLease(r.leases.all.at(r.leases.byNumber.get(held.number)))
	r.reply = r.reply.byte(tagRange).uint(held.start).uint(held.length)
	return meta.OK
}
