package bolt

import (
	"cmp"
	"slices"

	"ledgerline/meta"
)

// A lock is what it takes to tell whether two locks on one inode conflict.
type lock struct {
	number, session uint64
	start, length   uint64
	mode            meta.LeaseMode
	space           meta.LockSpace
}

// wantedLock returns the lock that a call describes. It has no number yet.
func wantedLock(c *meta.Call) lock {
	return lock{session: c.Session, start: c.Start, length: c.Length, mode: c.LeaseMode, space: c.Space}
}

// end returns the first byte beyond the lock.
func (l *lock) end() uint64 {
	if l.length == 0 {
		return 1 << 63
	}
	return l.start + l.length
}

func (l *lock) conflicts(other *lock) bool {
	return l.space == other.space && l.session != other.session &&
		(l.mode == meta.Exclusive || other.mode == meta.Exclusive) &&
		l.start < other.end() && other.start < l.end()
}

// locks holds, by inode, a lock for exactly those leases that have a space. Each
// list ascends by number, is not empty, and has at most meta.MaxLocks.
type locks map[uint64][]lock

// add adds a lock whose number is higher than all others.
func (t locks) add(inode uint64, l lock) { t[inode] = append(t[inode], l) }

func (t locks) get(inode, number uint64) *lock {
	held := t[inode]
	return &held[indexOfLock(held, number)]
}

func (t locks) remove(inode, number uint64) {
	held := t[inode]
	at := indexOfLock(held, number)
	held = slices.Delete(held, at, at+1)
	switch {
	case len(held) == 0:
		delete(t, inode)
	case len(held) < cap(held)/4: // or one lock could keep the memory of a thousand
		t[inode] = slices.Clone(held)
	default:
		t[inode] = held
	}
}

func indexOfLock(held []lock, number uint64) int {
	at, _ := slices.BinarySearchFunc(held, number, func(l lock, number uint64) int { return cmp.Compare(l.number, number) })
	return at
}

// firstConflict returns the conflicting lock with the lowest number, or nil.
func (t locks) firstConflict(inode uint64, wanted *lock) *lock {
	held := t[inode]
	for i := range held {
		if held[i].conflicts(wanted) {
			return &held[i]
		}
	}
	return nil
}

// isAllowedBy reports whether a handle with this access may take the lock.
func (l *lock) isAllowedBy(access meta.Access) bool {
	switch {
	case l.space == meta.Flock:
		return access != 0
	case l.mode == meta.Exclusive:
		return access&meta.Write != 0
	}
	return access&meta.Read != 0
}

func (m *machine) acquireLock() meta.Code {
	s, code := m.guardedSubject()
	wanted := wantedLock(m.call)
	switch {
	case code != meta.OK:
		return code
	case !wanted.isAllowedBy(s.access):
		return meta.AccessDenied
	case m.locks.firstConflict(s.number, &wanted) != nil:
		return meta.Conflict
	case len(m.locks[s.number]) >= meta.MaxLocks:
		return meta.NoSpace
	}
	code = m.checkLeaseRoom()
	if code != meta.OK {
		return code
	}
	wanted.number = m.draw()
	m.locks.add(s.number, wanted)
	m.addLease(wanted.number, lease{inode: s.number, session: wanted.session, mode: wanted.mode, space: wanted.space})
	return meta.OK
}

// testLock runs a GetLease that has a space.
func (r *reader) testLock(out *reply) meta.Code {
	s, code := r.subject()
	if code != meta.OK {
		return code
	}
	if s.access == 0 {
		return meta.AccessDenied
	}
	wanted := wantedLock(r.call)
	held := r.m.locks.firstConflict(s.number, &wanted)
	if held == nil {
		return meta.OK
	}
	code = r.m.getLease(held.number, out)
	out.numbers(tagRange, held.start, held.length)
	return code
}
