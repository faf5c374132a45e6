package store

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"
	"sort"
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
	grown := old.buffer.with(changes, s)
	// A drain tells the changes that it has missed by where they lie in the log.
	if !b.draining && grown.deadBytes > len(grown.log)/2 {
		grown = grown.compacted()
		b.spooled = spooling{}
	}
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

// A level lists the branches in order. The first has the empty low key. It never changes.
type level struct {
	branches []*branch
	// heads has the head of each low key, so that a search seldom follows a pointer.
	heads []head
}

func newLevel(branches []*branch) *level {
	l := &level{branches: branches, heads: make([]head, len(branches))}
	for i, b := range branches {
		l.heads[i] = headOf(b.low)
	}
	return l
}

// A head is the first sixteen bytes of a key, padded with zeros: its table, its number and the start of its name.
type head struct{ first, second uint64 }

func headOf(key []byte) head {
	var padded [16]byte
	copy(padded[:], key)
	return head{binary.BigEndian.Uint64(padded[:]), binary.BigEndian.Uint64(padded[8:])}
}

func (l *level) position(key []byte) int {
	wanted := headOf(key)
	above := sort.Search(len(l.heads), func(i int) bool {
		h := l.heads[i]
		switch {
		case h.first != wanted.first:
			return h.first > wanted.first
		case h.second != wanted.second:
			return h.second > wanted.second
		}
		return bytes.Compare(l.branches[i].low, key) > 0
	})
	return above - 1
}

func (l *level) contentsAt(key []byte) *contents { return l.branches[l.position(key)].contents.Load() }

// find returns the branch of a key, and the key at which that branch ends, which is nil for the last.
func (l *level) find(key []byte) (b *branch, high []byte) {
	i := l.position(key)
	if i+1 < len(l.branches) {
		high = l.branches[i+1].low
	}
	return l.branches[i], high
}

// A share is the part of a sorted batch that belongs to one branch.
type share struct {
	branch  *branch
	changes record.Batch
}

func (l *level) shares(changes record.Batch) iter.Seq[share] {
	return func(yield func(share) bool) {
		for len(changes) > 0 {
			first, _, _ := changes.Next()
			b, high := l.find(first.Key)
			own := below(changes, high)
			changes = changes[len(own):]
			if !yield(share{b, own}) {
				return
			}
		}
	}
}

// below returns the part of a sorted batch that comes before a key, or all of it if that is nil.
func below(changes record.Batch, high []byte) record.Batch {
	rest := changes
	for high != nil {
		change, after, ok := rest.Next()
		if !ok {
			break
		}
		if bytes.Compare(change.Key, high) >= 0 {
			return changes[:len(changes)-len(rest)]
		}
		rest = after
	}
	return changes
}

// replacing returns a level that has others in the place of one branch.
func (l *level) replacing(b *branch, others *level) *level {
	i := l.position(b.low)
	return &level{
		branches: slices.Concat(l.branches[:i], others.branches, l.branches[i+1:]),
		heads:    slices.Concat(l.heads[:i], others.heads, l.heads[i+1:]),
	}
}
