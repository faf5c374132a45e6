package mount

import (
	"slices"

	"ledgerline/meta"
)

// span is the bytes that a lock covers, from start up to but not including end.
type span struct{ start, end uint64 }

// endOfFile is the end of a span that covers all that a file may ever hold.
const endOfFile = 1 << 63

func (s span) overlaps(other span) bool { return s.start < other.end && other.start < s.end }
func (s span) touches(other span) bool  { return s.start <= other.end && other.start <= s.end }
func (s span) contains(other span) bool { return s.start <= other.start && other.end <= s.end }

// unlocked is the mode of a request to unlock. The modes rise with their strength.
const unlocked meta.LeaseMode = 0

// lockOwner is a process for fcntl, and an open file for flock and for fcntl's
// F_OFD locks. The kernel numbers them, and may give a closed file's number to
// another before it has told the mount of the close.
type lockOwner struct {
	space meta.LockSpace
	id    uint64
}

// lock is one that this machine holds, or a request for one.
type lock struct {
	owner lockOwner
	span
	mode meta.LeaseMode
	// pid took it, as user and through handle. It ends when that handle is released, and no other.
	pid    uint32
	user   *meta.User
	handle *handle
	// ofDescription says that it may be an F_OFD lock, which outlasts every close.
	ofDescription bool
	// byClose says that it is a request that comes with a close, whose result a program that exits never sees.
	byClose bool
	// since is the number of the last attempt to begin before its owner had any lock on the file.
	since uint64
	// lease keeps other machines out. It covers at least the span, in at least the mode.
	lease *lease
}

// guardsWrites is true of an exclusive lock even on a reader's handle, as flock(1) takes for a program that writes.
func (l lock) guardsWrites() bool { return l.mode == meta.Exclusive || l.handle.writes() }

// locks are this machine's on one file. Those of one owner never overlap, and
// do not touch if their mode and handle are the same. No method changes the slice.
type locks []lock

func (held locks) matching(wanted func(lock) bool) locks {
	return slices.DeleteFunc(slices.Clone(held), func(l lock) bool { return !wanted(l) })
}

func (held locks) of(owner lockOwner) locks {
	return held.matching(func(l lock) bool { return l.owner == owner })
}

// against returns the other owners' locks that are in the way of a request.
func (held locks) against(request lock) locks {
	return held.matching(func(l lock) bool {
		rivals := l.owner.space == request.owner.space && l.owner != request.owner
		return rivals && l.overlaps(request.span) && request.mode != unlocked && max(l.mode, request.mode) == meta.Exclusive
	})
}

// weakenedBy returns the locks of which a request gives something up.
func (held locks) weakenedBy(request lock) locks {
	return held.matching(func(l lock) bool {
		return l.owner == request.owner && l.overlaps(request.span) && l.mode > request.mode
	})
}

// after returns the locks that there are once a request has been granted. Those
// that are new, or were cut or joined, have no lease.
func (held locks) after(request lock) (next locks) {
	joined := request
	for _, l := range held {
		alike := l.mode == request.mode && l.handle == request.handle
		switch {
		case l.owner != request.owner || !l.touches(request.span):
			next = append(next, l)
		case alike && l.contains(request.span):
			return slices.Clone(held)
		case alike:
			joined.span = span{min(joined.start, l.start), max(joined.end, l.end)}
		case !l.overlaps(request.span):
			next = append(next, l)
		default:
			next = next.withPart(l, span{l.start, request.start})
			next = next.withPart(l, span{request.end, l.end})
		}
	}
	if request.mode == unlocked {
		return next
	}
	// The one that others may refuse comes first, so that nothing is taken in vain.
	return append(locks{joined}, next...)
}

func (held locks) withPart(l lock, part span) locks {
	if part.start >= part.end {
		return held
	}
	l.span = part
	l.lease = nil
	return append(held, l)
}

// leases returns each lease once.
func (held locks) leases() (leases []*lease) {
	seen := map[*lease]bool{nil: true}
	for _, l := range held {
		if !seen[l.lease] {
			seen[l.lease] = true
			leases = append(leases, l.lease)
		}
	}
	return leases
}

// leaseCovering returns a lease that would do for a lock of the same owner, or nil.
func (held locks) leaseCovering(wanted lock) *lease {
	for _, l := range held.of(wanted.owner) {
		if l.contains(wanted.span) && l.mode >= wanted.mode {
			return l.lease
		}
	}
	return nil
}

func (held locks) any(wanted func(lock) bool) bool { return slices.ContainsFunc(held, wanted) }

func (held locks) anyLost() bool {
	return slices.ContainsFunc(held, func(l lock) bool { return l.lease.isLost() })
}
