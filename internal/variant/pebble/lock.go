package pebble

import (
	"math/bits"
	"slices"
	"sort"

	"ledgerline/meta"
)

// lockKinds is a set of pairs of a space and a mode, with one bit for each pair.
type lockKinds uint8

const (
	sharedFlock lockKinds = 1 << iota
	exclusiveFlock
	sharedFcntl
	exclusiveFcntl

	flockKinds     = sharedFlock | exclusiveFlock
	fcntlKinds     = sharedFcntl | exclusiveFcntl
	sharedKinds    = sharedFlock | sharedFcntl
	exclusiveKinds = exclusiveFlock | exclusiveFcntl
)

var (
	kindsInSpace = [...]lockKinds{meta.Flock: flockKinds, meta.Fcntl: fcntlKinds}
	kindsInMode  = [...]lockKinds{meta.Shared: sharedKinds, meta.Exclusive: exclusiveKinds}
	// kindsAgainstMode holds the kinds, of either space, that a mode does not tolerate.
	kindsAgainstMode = [...]lockKinds{meta.Shared: exclusiveKinds, meta.Exclusive: sharedKinds | exclusiveKinds}
)

func kindOf(space meta.LockSpace, mode meta.LeaseMode) lockKinds {
	return kindsInSpace[space] & kindsInMode[mode]
}

// space returns the space of a single kind. Each space has two adjacent bits.
func (k lockKinds) space() meta.LockSpace {
	return meta.Flock + meta.LockSpace(bits.TrailingZeros8(uint8(k))/2)
}

// kindsOpenTo returns the kinds that a handle with this access may take.
func kindsOpenTo(access meta.Access) lockKinds {
	var kinds lockKinds
	if access&meta.Read != 0 {
		kinds |= flockKinds | sharedFcntl
	}
	if access&meta.Write != 0 {
		kinds |= flockKinds | exclusiveFcntl
	}
	return kinds
}

// lastByte returns the highest offset that a range covers.
func lastByte(start, length uint64) uint64 {
	if length == 0 {
		return 1<<63 - 1
	}
	return start + length - 1
}

// lock is what a lease has beyond the ordinary when it is a lock (§12).
type lock struct {
	id, session   uint64
	start, length uint64    // as requested, since records and replies repeat them
	kind          lockKinds // exactly one
}

// inodeLocks holds at most meta.MaxLocks locks, of both spaces, in order of start.
// An inode without locks has no entry in machine.locksOn.
type inodeLocks []lock

// startingBy returns the locks that start at or before an offset.
func (held inodeLocks) startingBy(offset uint64) inodeLocks {
	return held[:sort.Search(len(held), func(i int) bool { return held[i].start > offset })]
}

// lowestConflict returns the lowest-numbered lock that conflicts with the one
// that a call wants, or nil. The sweep cannot skip the locks that start early,
// since any of them may reach into the range.
func (held inodeLocks) lowestConflict(c *meta.Call) *lock {
	opposed := kindsInSpace[c.Space] & kindsAgainstMode[c.LeaseMode]
	var lowest *lock
	for i := range held.startingBy(lastByte(c.Start, c.Length)) {
		k := &held[i]
		if k.kind&opposed == 0 || k.session == c.Session || lastByte(k.start, k.length) < c.Start {
			continue
		}
		if lowest == nil || k.id < lowest.id {
			lowest = k
		}
	}
	return lowest
}

// position returns the index of a lock that is held.
func (held inodeLocks) position(id uint64) int {
	return slices.IndexFunc(held, func(k lock) bool { return k.id == id })
}

func (m *machine) addLock(inode uint64, k lock) {
	held := m.locksOn.at(inode)
	*held = slices.Insert(*held, len(held.startingBy(k.start)), k)
}

func (m *machine) removeLock(inode, id uint64) {
	held := m.locksOn.at(inode)
	i := held.position(id)
	*held = slices.Delete(*held, i, i+1)
	if len(*held) == 0 {
		m.locksOn.delete(inode)
	}
}

// appendLockFields appends what a lock's record has after a lease's.
func (m *machine) appendLockFields(b []byte, inode, id uint64) []byte {
	held := m.locksOn.get(inode)
	k := held[held.position(id)]
	b = append(b, byte(k.kind.space()))
	return appendUints(b, k.start, k.length)
}

// acquireLock is Acquire with a space.
func (m *machine) acquireLock(s *session, c *meta.Call) meta.Code {
	opened, in, code := m.findGuarded(c)
	if code != meta.OK {
		return code
	}
	kind := kindOf(c.Space, c.LeaseMode)
	held := m.locksOn.get(in.number)
	switch {
	case kind&kindsOpenTo(opened.access) == 0:
		return meta.AccessDenied
	case held.lowestConflict(c) != nil:
		return meta.Conflict
	case len(held) >= meta.MaxLocks || !m.hasRoomForLease(s):
		return meta.NoSpace
	}
	id, l := m.newLease(s, c, in.number)
	l.isLock = true
	m.addLock(in.number, lock{id: id, session: s.id, start: c.Start, length: c.Length, kind: kind})
	m.putLease(id, l)
	return meta.OK
}

// testLock is GetLease with a space.
func (m *machine) testLock(c *meta.Call, reply []byte) ([]byte, meta.Code) {
	opened, code := m.findSubject(c)
	if code != meta.OK {
		return reply, code
	}
	if opened.access == 0 {
		return reply, meta.AccessDenied
	}
	k := m.locksOn.get(opened.number).lowestConflict(c)
	if k == nil {
		return reply, meta.OK
	}
	reply = appendUints(append(reply, tagSession), k.session)
	reply = appendLease(reply, k.id, m.leases.get(k.id))
	return appendUints(append(reply, tagRange), k.start, k.length), meta.OK
}
