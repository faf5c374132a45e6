package pebble

import (
	"cmp"
	"slices"

	"ledgerline/meta"
)

// lock is what a search for conflicts needs of a lease that is a lock (§12).
type lock struct {
	id, session   uint64
	start, length uint64
	space         meta.LockSpace
	mode          meta.LeaseMode
}

// inodeLocks are one inode's locks: at most MaxLocks, ascending by number. They are
// exactly the inode's leases that have a space.
type inodeLocks []lock

// wantedLock returns the lock that a call asks about, which has no number yet.
func wantedLock(c *meta.Call) lock {
	return lock{session: c.Session, start: c.Start, length: c.Length, space: c.Space, mode: c.LeaseMode}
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

func (k *lock) isAllowedBy(access meta.Access) bool {
	switch {
	case k.space == meta.Flock:
		return access != 0
	case k.mode == meta.Exclusive:
		return access&meta.Write != 0
	}
	return access&meta.Read != 0
}

// firstConflict returns the conflicting lock with the lowest number, or nil.
func (locks inodeLocks) firstConflict(wanted *lock) *lock {
	for i := range locks {
		if locks[i].conflictsWith(wanted) {
			return &locks[i]
		}
	}
	return nil
}

// position finds a lock that is present.
func (locks inodeLocks) position(id uint64) int {
	i, _ := slices.BinarySearchFunc(locks, id, func(k lock, id uint64) int { return cmp.Compare(k.id, id) })
	return i
}

// addLock takes a lock whose number is above those of the inode's others.
func (m *machine) addLock(inode uint64, k lock) {
	locks := m.locksOn.at(inode)
	*locks = append(*locks, k)
}

func (m *machine) removeLock(inode, id uint64) {
	locks := m.locksOn.at(inode)
	i := locks.position(id)
	*locks = slices.Delete(*locks, i, i+1)
	if len(*locks) == 0 {
		m.locksOn.delete(inode)
	} else if len(*locks) < cap(*locks)/4 {
		*locks = slices.Clone(*locks) // or one lock could hold on to the memory of MaxLocks
	}
}

// appendLockFields appends what a lock's record has beyond a lease's.
func (m *machine) appendLockFields(b []byte, inode, id uint64) []byte {
	locks := m.locksOn.get(inode)
	k := &locks[locks.position(id)]
	return appendUints(append(b, byte(k.space)), k.start, k.length)
}

func (m *machine) acquireLock(s *session, c *meta.Call) meta.Code {
	found, in, code := m.findGuarded(c)
	if code != meta.OK {
		return code
	}
	wanted := wantedLock(c)
	locks := m.locksOn.get(in.number)
	switch {
	case !wanted.isAllowedBy(found.access):
		return meta.AccessDenied
	case locks.firstConflict(&wanted) != nil:
		return meta.Conflict
	case len(locks) >= meta.MaxLocks || !m.hasRoomForLease(s):
		return meta.NoSpace
	}
	id, l := m.newLease(s, c, in.number)
	l.isLock = true
	wanted.id = id
	m.addLock(in.number, wanted)
	m.putLease(id, l)
	return meta.OK
}

// testLock is GetLease with a space.
func (m *machine) testLock(c *meta.Call, reply []byte) ([]byte, meta.Code) {
	found, code := m.findSubject(c)
	if code != meta.OK {
		return reply, code
	}
	if found.access == 0 {
		return reply, meta.AccessDenied
	}
	wanted := wantedLock(c)
	k := m.locksOn.get(found.number).firstConflict(&wanted)
	if k == nil {
		return reply, meta.OK
	}
	reply = appendUints(append(reply, tagSession), k.session)
	reply = appendLease(reply, k.id, m.leases.get(k.id))
	return appendUints(append(reply, tagRange), k.start, k.length), meta.OK
}
