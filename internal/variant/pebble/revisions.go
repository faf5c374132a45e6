package pebble

import "sync/atomic"

// revisions tells whether a copy of an inode's record is still current. A copy is
// dated by the clock as it was read before the record was. Inodes share slots, so
// a current copy may be taken for outdated, but never the reverse.
type revisions struct {
	// last holds, by inode number modulo its length, the clock as it stood after the
	// round of the latest change, or 0. Its length is a power of two.
	last  []atomic.Uint64
	_     [64]byte
	clock atomic.Uint64 // one more than the last round that the machine finished, or 0
}

func (r *revisions) slot(inode uint64) *atomic.Uint64 { return &r.last[inode&uint64(len(r.last)-1)] }

// note records a change by the running round.
func (r *revisions) note(inode, round uint64) { r.slot(inode).Store(round + 1) }

func (r *revisions) changedSince(inode, copiedAt uint64) bool { return r.slot(inode).Load() > copiedAt }
