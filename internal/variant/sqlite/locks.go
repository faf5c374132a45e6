package sqlite

import (
	"cmp"
	"slices"

	"ledgerline/meta"
)

// The rules of locks (spec §12) are these tables. Request.Check bounds every index.
var (
	// excludes says, by the mode held and then the mode wanted, whether two sessions
	// cannot both have a byte.
	excludes = [...][meta.Exclusive + 1]bool{
		meta.Shared:    {meta.Shared: false, meta.Exclusive: true},
		meta.Exclusive: {meta.Shared: true, meta.Exclusive: true},
	}
	// accessToTake has, by space and then mode, the kinds of access of which a handle
	// needs at least one.
	accessToTake = [...][meta.Exclusive + 1]meta.Access{
		meta.Flock: {meta.Shared: meta.Read | meta.Write, meta.Exclusive: meta.Read | meta.Write},
		meta.Fcntl: {meta.Shared: meta.Read, meta.Exclusive: meta.Write},
	}
)

// byteRange is the bytes that a lock covers. It is never empty: length 0 means that no
// start is too far away for it.
type byteRange struct {
	start, length uint64
}

// meets reports whether two ranges share a byte. They do if the earlier one is
// longer than the distance between their starts.
func (e byteRange) meets(other byteRange) bool {
	if other.start < e.start {
		return other.meets(e)
	}
	distance := other.start - e.start
	return e.length == 0 || e.length > distance
}

// lockEntry repeats a lock's session, space and mode, which never change, so that a
// search need not visit the leases.
type lockEntry struct {
	byteRange
	number, session uint64
	space           meta.LockSpace
	mode            meta.LeaseMode
}

// locks has, by inode, one entry for each lease that is a lock. No list is empty, and
// each ascends by number.
type locks map[uint64][]lockEntry

// position returns where a lease's entry is, or belongs, in its inode's list.
func (ls locks) position(l *lease) int {
	i, _ := slices.BinarySearchFunc(ls[l.inode], l.number, func(e lockEntry, number uint64) int {
		return cmp.Compare(e.number, number)
	})
	return i
}

func (ls locks) add(l *lease, start, length uint64) {
	entry := lockEntry{byteRange{start, length}, l.number, l.session, l.space, l.mode}
	ls[l.inode] = slices.Insert(ls[l.inode], ls.position(l), entry)
}

func (ls locks) of(l *lease) lockEntry {
	return ls[l.inode][ls.position(l)]
}

func (ls locks) remove(l *lease) {
	if len(ls[l.inode]) == 1 {
		delete(ls, l.inode)
		return
	}
	i := ls.position(l)
	ls[l.inode] = slices.Delete(ls[l.inode], i, i+1)
}

// obstacle returns the lowest-numbered lock that conflicts with the one that a call
// describes, or nil. It is valid until the locks change.
func (ls locks) obstacle(inode uint64, call *meta.Call) *lockEntry {
	wanted := byteRange{call.Start, call.Length}
	entries := ls[inode]
	for i := range entries {
		held := &entries[i]
		rival := held.space == call.Space && held.session != call.Session
		if rival && excludes[held.mode][call.LeaseMode] && held.meets(wanted) {
			return held
		}
	}
	return nil
}

// checkLockable makes steps 2 to 4 of taking a lock through a handle with this access.
func (w *writer) checkLockable(inode uint64, access meta.Access) meta.Code {
	// The first row that applies gives the answer.
	refusals := [...]struct {
		applies bool
		code    meta.Code
	}{
		{access&accessToTake[w.call.Space][w.call.LeaseMode] == 0, meta.AccessDenied},
		{w.leases.locks.obstacle(inode, w.call) != nil, meta.Conflict},
		{len(w.leases.locks[inode]) >= meta.MaxLocks, meta.NoSpace},
		{w.leasesAreFull(), meta.NoSpace},
	}
	for _, refusal := range refusals {
		if refusal.applies {
			return refusal.code
		}
	}
	return meta.OK
}

// testLock answers a GetLease that names a space.
func (r *reader) testLock() meta.Code {
	s, code := r.subject()
	if code != meta.OK {
		return code
	}
	if s.access == 0 {
		return meta.AccessDenied
	}
	held := r.leases.locks.obstacle(s.number, r.call)
	if held == nil {
		return meta.OK
	}
	r.reply = r.reply.byte(tagSession).uint(held.session)
	r.replyLease(r.leases.all.at(r.leases.byNumber.get(held.number)))
	r.reply = r.reply.byte(tagRange).uint(held.start).uint(held.length)
	return meta.OK
}
