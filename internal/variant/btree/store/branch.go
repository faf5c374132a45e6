package store

import (
	"bytes"
	"sync/atomic"
	"time"

	"ledgerline/internal/core/record"
)

// A branch holds the records from its low key up to that of the next branch. No record ever
// leaves it for another: a split makes new branches, and leaves the old one as it was for those still reading it.
type branch struct {
	low      []byte
	contents atomic.Pointer[contents]

	// The tree's lock guards these.

	// oldest and newest are when the buffer took its first change and its last.
	oldest, newest time.Time
	// draining is set while a drain has the branch, and for good once it has left the level.
	draining bool
	hasLeft  bool
	spooled  spooling
}

// contents are a branch's records at one moment. They never change.
type contents struct {
	// extent is nil if there are no leaves.
	extent *extent
	buffer buffer
}

func newBranch(low []byte, c contents, now time.Time) *branch {
	b := &branch{low: low, oldest: now, newest: now}
	b.contents.Store(&c)
	return b
}

// take buffers a sorted batch, and returns by how much the buffer's memory has grown.
func (b *branch) take(changes record.Batch, s secret, now time.Time) int64 {
	old := b.contents.Load()
	if len(old.buffer.order) == 0 {
		b.oldest = now
	}
	b.newest = now
	kept := old.buffer
	// A drain tells the changes that it has missed by where they lie in the log.
	if !b.draining && kept.isWorthCompacting(len(changes)) {
		kept, b.spooled.logBytes = kept.compacted(len(changes), b.spooled.logBytes)
		// Under a new name little is written twice, and Open is spared all that the spool has under the old.
		if b.spooled.logBytes < len(kept.log)/2 {
			b.spooled = spooling{}
		}
	}
	grown := kept.with(changes, s)
	b.contents.Store(&contents{extent: old.extent, buffer: grown})
	return grown.memory() - old.buffer.memory()
}

// endsBefore reports whether the branch is known to have no key as high as the first of a batch, nor a low key that high.
func (b *branch) endsBefore(changes record.Batch) bool {
	first, _, _ := changes.Next()
	c := b.contents.Load()
	position, _ := c.buffer.seek(0, first.Key)
	leavesEnd := c.extent == nil || c.extent.lastKey != nil && bytes.Compare(c.extent.lastKey, first.Key) < 0
	return leavesEnd && position == len(c.buffer.order) && !bytes.Equal(b.low, first.Key)
}
