package badger

import (
	"cmp"
	"slices"

	"ledgerline/meta"
)

// lock is what decides the conflicts of a lease that has a space (§12).
type lock struct {
	number, session uint64
	start, length   uint64
	space           meta.LockSpace
	mode            meta.LeaseMode
}

// wantedLock returns the lock that a call describes. It has no number yet.
func wantedLock(c *meta.Call) lock {
	return lock{session: c.Session, start: c.Start, length: c.Length, space: c.Space, mode: c.LeaseMode}
}

func (l *lock) end() uint64 {
	if l.length == 0 {
		return 1 << 63
	}
	return l.start + l.length
}

// conflictsWith is for two locks on one inode.
func (l *lock) conflictsWith(other *lock) bool {
	return l.space == other.space && l.session != other.session &&
		(l.mode == meta.Exclusive || other.mode == meta.Exclusive) &&
		l.start < other.end() && other.start < l.end()
}

// isAllowedBy reports whether a handle with that access may take the lock.
func (l *lock) isAllowedBy(access meta.Access) bool {
	switch {
	case l.space == meta.Flock:
		return access != 0
	case l.mode == meta.Exclusive:
		return access&meta.Write != 0
	}
	return access&meta.Read != 0
}

// lockList is the locks on one inode. They ascend by number, and there are at
// most MaxLocks, which bounds the work of every method.
type lockList []lock

// firstConflict returns the conflicting lock with the lowest number, or nil.
func (list lockList) firstConflict(wanted *lock) *lock {
	for i := range list {
		if list[i].conflictsWith(wanted) {
			return &list[i]
		}
	}
	return nil
}

// index returns the place of a lock that the list has.
func (list lockList) index(number uint64) int {
	i, _ := slices.BinarySearchFunc(list, number, func(l lock, number uint64) int {
		return cmp.Compare(l.number, number)
	})
	return i
}

// addLock adds a lock whose number is above those of the inode's others.
func (t *sessions) addLock(inode uint64, l lock) {
	list := t.locked.add(inode)
	*list = append(*list, l)
}

func (t *sessions) removeLock(inode, number uint64) {
	list := t.locked.find(inode)
	if len(*list) == 1 {
		t.locked.remove(inode)
		return
	}
	i := list.index(number)
	*list = slices.Delete(*list, i, i+1)
	// One lock must not keep the memory of a thousand.
	if len(*list) < cap(*list)/4 {
		*list = slices.Clone(*list)
	}
}

func (m *machine) acquireLock(c *meta.Call, s *session, file *subject) meta.Code {
	wanted := wantedLock(c)
	others := m.sessions.locked.get(file.number)
	switch {
	case !wanted.isAllowedBy(file.access):
		return meta.AccessDenied
	case others.firstConflict(&wanted) != nil:
		return meta.Conflict
	case len(others) >= meta.MaxLocks || !m.sessions.hasRoomForLease(s):
		return meta.NoSpace
	}
	wanted.number = m.draw()
	m.sessions.addLock(file.number, wanted)
	l := m.newLease(c, s, file.number)
	l.isLock = true
	m.beginLease(s, wanted.number, l)
	return meta.OK
}

// testLock is GetLease with a space.
func (v *view) testLock(c *meta.Call, file *subject) meta.Code {
	if file.access == 0 {
		return meta.AccessDenied
	}
	wanted := wantedLock(c)
	held := v.sessions.locked.get(file.number).firstConflict(&wanted)
	if held != nil {
		v.reply = v.reply.byte(sessionTag).uint(held.session)
		v.replyLease(held.number, v.sessions.leases.get(held.number))
		v.reply = v.reply.byte(rangeTag).uint(held.start).uint(held.length)
	}
	return meta.OK
}
