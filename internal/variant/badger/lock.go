package badger

import (
	"cmp"
	"slices"

	"ledgerline/meta"
)

// finalByte is the last byte that a lock can cover.
const finalByte = 1<<63 - 1

// byteRange is the bytes from first through last. It is empty if first is the greater.
type byteRange struct {
	first, last uint64
	// endless tells a length of 0 from one that just reaches finalByte, since
	// records and replies give the length as it was asked for.
	endless bool
}

func newByteRange(start, length uint64) byteRange {
	if length == 0 {
		return byteRange{first: start, last: finalByte, endless: true}
	}
	return byteRange{first: start, last: start + length - 1}
}

// encode appends the start and the length.
func (r byteRange) encode(e encoder) encoder {
	e = e.uint(r.first)
	if r.endless {
		return e.uint(0)
	}
	return e.uint(r.last - r.first + 1)
}

// claim is the bytes that a lock holds. The shelf that it is on gives its space and mode.
type claim struct {
	lease, session uint64
	byteRange
}

// shelf is the locks of one space and one mode. Each inode's claims are
// ascending by lease, and an inode with none has no element.
type shelf struct{ byInode table[[]claim] }

// add needs a lease above all those that the inode has on the shelf.
func (s *shelf) add(inode uint64, c claim) {
	claims := s.byInode.add(inode)
	*claims = append(*claims, c)
}

// locate needs a lease that is on the shelf.
func (s *shelf) locate(inode, lease uint64) (claims []claim, i int) {
	claims = s.byInode.get(inode)
	i, _ = slices.BinarySearchFunc(claims, lease, func(c claim, lease uint64) int {
		return cmp.Compare(c.lease, lease)
	})
	return claims, i
}

func (s *shelf) rangeOf(inode, lease uint64) byteRange {
	claims, i := s.locate(inode, lease)
	return claims[i].byteRange
}

func (s *shelf) remove(inode, lease uint64) {
	claims, i := s.locate(inode, lease)
	if len(claims) == 1 {
		s.byInode.remove(inode)
		return
	}
	*s.byInode.find(inode) = slices.Delete(claims, i, i+1)
}

// shelves is every lock, each on the one shelf of its space and mode.
type shelves [meta.Fcntl][meta.Exclusive]shelf

func (all *shelves) of(space meta.LockSpace, mode meta.LeaseMode) *shelf {
	return &all[space-meta.Flock][mode-meta.Shared]
}

func (all *shelves) count(inode uint64) (locks int) {
	for space := range all {
		for mode := range all[space] {
			locks += len(all[space][mode].byInode.get(inode))
		}
	}
	return locks
}

// opposingModes gives, for the mode that is wanted, the shelves of its space that stand in its way.
var opposingModes = [...][]meta.LeaseMode{
	meta.Shared:    {meta.Exclusive},
	meta.Exclusive: {meta.Exclusive, meta.Shared},
}

// obstacle returns the lowest-numbered lock in the way of the one that a call describes, or nil.
func (all *shelves) obstacle(c *meta.Call, inode uint64) (lowest *claim) {
	wanted := newByteRange(c.Start, c.Length)
	for _, mode := range opposingModes[c.LeaseMode] {
		claims := all.of(c.Space, mode).byInode.get(inode)
		i := slices.IndexFunc(claims, func(held claim) bool {
			return held.session != c.Session && max(held.first, wanted.first) <= min(held.last, wanted.last)
		})
		if i >= 0 && (lowest == nil || claims[i].lease < lowest.lease) {
			lowest = &claims[i]
		}
	}
	return lowest
}

// sufficientAccess gives, by space and mode, the bits of which a handle needs one.
var sufficientAccess = [...][meta.Exclusive + 1]meta.Access{
	meta.Flock: {meta.Shared: meta.Read | meta.Write, meta.Exclusive: meta.Read | meta.Write},
	meta.Fcntl: {meta.Shared: meta.Read, meta.Exclusive: meta.Write},
}

// acquireLock is Acquire from step 2 of §12.
func (m *machine) acquireLock(c *meta.Call, s *session, file *subject) meta.Code {
	locks := &m.sessions.locks
	switch {
	case file.access&sufficientAccess[c.Space][c.LeaseMode] == 0:
		return meta.AccessDenied
	case locks.obstacle(c, file.number) != nil:
		return meta.Conflict
	case locks.count(file.number) >= meta.MaxLocks || !m.sessions.hasRoomForLease(s):
		return meta.NoSpace
	}
	number := m.draw()
	l := m.newLease(c, s, file.number)
	l.space = c.Space
	locks.of(l.space, l.mode).add(l.inode, claim{number, s.number, newByteRange(c.Start, c.Length)})
	m.beginLease(s, number, l)
	return meta.OK
}

// testLock is GetLease with a space.
func (v *view) testLock(c *meta.Call, file *subject) meta.Code {
	if file.access == 0 {
		return meta.AccessDenied
	}
	held := v.sessions.locks.obstacle(c, file.number)
	if held != nil {
		v.reply = v.reply.byte(sessionTag).uint(held.session)
		v.replyLease(held.lease, v.sessions.leases.get(held.lease))
		v.reply = held.encode(v.reply.byte(rangeTag))
	}
	return meta.OK
}
