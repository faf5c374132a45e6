package store

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"ledgerline/internal/core/record"
)

// A branch holds the records from its low key up to that of the next branch. No record ever
// leaves it for another: a split makes new branches, and leaves the old one as it was for those still reading it.
type branch struct {
	low      []byte
	contents atomic.Pointer[contents]

	// patchReads counts the reads of ranges that its patches have cost since it last had none.
	patchReads atomic.Int64

	// The tree's lock guards these.

	// oldest is when the buffer took its first change.
	oldest time.Time
	// slot is its slot on the wheel, and place its position there.
	slot, place int
	// isUnsaved says that the buffer has changes which the spool lacks. They all came after the checkpoint savedThrough.
	isUnsaved    bool
	savedThrough uint64
	spooled      spooling
	// isOnWheel, isDue and isToBeSpooled say that it is in those lists of the tree.
	isOnWheel, isDue, isToBeSpooled bool
	// isMoving says that its next drain should leave none of its extents where it is.
	isMoving bool
	// dueSince is the tree's laps when it became due.
	dueSince float64
	// draining is set while a drain has the branch, and for good once it has left the level.
	draining bool
	hasLeft  bool
}

// maxLayers bounds the reads that a range takes in one branch.
const maxLayers = 6

// contents are a branch's records at one moment. They never change.
type contents struct {
	// The first depth of the stack are its layers. The lowest is the base, and each other a patch, which overrides those below.
	depth  int
	stack  [maxLayers]*extent
	buffer buffer
}

func (c *contents) layers() []*extent { return c.stack[:c.depth] }

func (c *contents) patches() []*extent { return c.stack[min(1, c.depth):c.depth] }

func (c *contents) push(e *extent) {
	c.stack[c.depth] = e
	c.depth++
}

func newBranch(low []byte, c contents) *branch {
	b := &branch{low: low, slot: rand.IntN(wheelSlots)}
	b.contents.Store(&c)
	return b
}

// take buffers a sorted batch, and returns by how much the buffer's memory has grown.
func (b *branch) take(changes record.Batch, s secret, growth float64, now time.Time) int64 {
	old := b.contents.Load()
	if len(old.buffer.order) == 0 {
		b.oldest = now
	}
	kept := old.buffer
	// A drain tells the changes that it has missed by where they lie in the log.
	if !b.draining && kept.isWorthCompacting(len(changes)) {
		kept, b.spooled.logBytes = kept.compacted(len(changes), b.spooled.logBytes, growth)
		// Under a new name little is written twice, and Open is spared all that the spool has under the old.
		if b.spooled.logBytes < len(kept.log)/2 {
			b.spooled.isStale = true
		}
	}
	grown := *old
	grown.buffer = kept.with(changes, s, growth)
	b.contents.Store(&grown)
	return grown.buffer.memory() - old.buffer.memory()
}

// beyond returns the end of a sorted batch that is known to be above all the branch's keys, and above its low key.
func (b *branch) beyond(changes record.Batch) record.Batch {
	c := b.contents.Load()
	last := [][]byte{b.low}
	for _, e := range c.layers() {
		if e.lastKey == nil {
			return nil
		}
		last = append(last, e.lastKey)
	}
	if count := len(c.buffer.order); count > 0 {
		last = append(last, c.buffer.at(count-1).Key)
	}
	above := append(slices.Clone(slices.MaxFunc(last, bytes.Compare)), 0)
	return changes[len(below(changes, above)):]
}
