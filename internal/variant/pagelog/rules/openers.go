package rules

import (
	"cmp"
	"encoding/binary"

	"ledgerline/meta"
)

// What the handles that name an inode say of it. Views ask too, so this comes from a derived table that keeps a history.

// appendOpenerBound appends the start of an inode's handles that have write access, or of those that lack it.
func appendOpenerBound(dst []byte, inode uint64, writes meta.Access) []byte {
	return append(binary.BigEndian.AppendUint64(append(dst, openers), inode), byte(writes))
}

// nextOpener returns the lowest session above one that has such a handle, or 0.
func (r *reader) nextOpener(inode uint64, writes meta.Access, after uint64) (session uint64) {
	start := r.End(binary.BigEndian.AppendUint64(appendOpenerBound(r.Begin(), inode, writes), after+1))
	end := r.End(appendOpenerBound(r.Begin(), inode, writes+1))
	key := r.first(start, end).Key
	if key == "" {
		return 0
	}
	return lastNumberIn(key[:len(start)])
}

func (r *reader) hasWriter(inode uint64) bool { return r.nextOpener(inode, meta.Write, 0) != 0 }

// holders yields the sessions that have an inode open, ascending.
func (r *reader) holders(inode uint64, yield func(session uint64) bool) {
	reading, writing := r.nextOpener(inode, 0, 0), r.nextOpener(inode, meta.Write, 0)
	for reading != 0 || writing != 0 {
		session := min(cmp.Or(reading, writing), cmp.Or(writing, reading))
		if !yield(session) {
			return
		}
		if reading == session {
			reading = r.nextOpener(inode, 0, session)
		}
		if writing == session {
			writing = r.nextOpener(inode, meta.Write, session)
		}
	}
}

// refuseOrphan is the two rows about holders at the start of a search (§5).
func (r *reader) refuseOrphan(c *meta.Call, inode uint64) meta.Code {
	held, count := false, 0
	r.holders(inode, func(session uint64) bool {
		count++
		held = held || count > meta.HeavyHolders || !r.isDead(session)
		if isLight(c) {
			return count <= meta.LightHolders
		}
		return !held
	})
	return cmp.Or(refuse(isLight(c) && count > meta.LightHolders, meta.NeedsHeavy), refuse(!held, meta.NotFound))
}
