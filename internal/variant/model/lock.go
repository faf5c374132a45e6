package model

import (
	"cmp"

	"ledgerline/meta"
)

// Locks (§12).

func (r *request) wantedLock(i *inode) lease {
	l := r.wantedLease(i)
	l.space = r.Space
	l.bytes = meta.Range{Start: r.Start, Length: r.Length}
	return l
}

// lock is Acquire with a space, once the subject is found and guarded.
func (r *request) lock(s spot) meta.Code {
	needed := meta.Read | meta.Write // either will do
	switch {
	case r.Space == meta.Fcntl && r.LeaseMode == meta.Shared:
		needed = meta.Read
	case r.Space == meta.Fcntl:
		needed = meta.Write
	}
	wanted := r.wantedLock(s.inode)
	code := cmp.Or(
		failIf(s.access&needed == 0, meta.AccessDenied),
		failIf(r.firstConflict(wanted) != 0, meta.Conflict),
		failIf(len(r.lockKeys(wanted.inode)) >= meta.MaxLocks, meta.NoSpace),
		r.roomForLease(),
	)
	if code == meta.OK {
		r.grant(wanted)
	}
	return code
}

// testLock is GetLease with a space.
func (r *request) testLock() meta.Code {
	s, code := r.subject()
	code = cmp.Or(code, failIf(s.access == 0, meta.AccessDenied))
	if code != meta.OK {
		return code
	}
	number := r.firstConflict(r.wantedLock(s.inode))
	if number == 0 {
		return meta.OK
	}
	held, _ := r.lease(number)
	r.reply = r.reply.byte(tagSession).uint(held.session)
	r.replyLease(number, held)
	r.reply = r.reply.byte(tagRange).uint(held.bytes.Start).uint(held.bytes.Length)
	return meta.OK
}

// firstConflict returns the lowest number of a lock that conflicts, or 0.
func (s *state) firstConflict(wanted lease) uint64 {
	for _, lockKey := range s.lockKeys(wanted.inode) {
		held, _ := s.lease(numberOf(lockKey))
		if conflict(held, wanted) {
			return numberOf(lockKey)
		}
	}
	return 0
}

// conflict compares two locks on one inode.
func conflict(a, b lease) bool {
	exclusive := a.mode == meta.Exclusive || b.mode == meta.Exclusive
	overlap := a.bytes.Start < end(b.bytes) && b.bytes.Start < end(a.bytes)
	return a.space == b.space && a.session != b.session && exclusive && overlap
}

func end(bytes meta.Range) uint64 {
	if bytes.Length == 0 {
		return 1 << 63
	}
	return bytes.Start + bytes.Length
}
