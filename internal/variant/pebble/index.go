package pebble

import "sync/atomic"

// tag is 24 bits of a key's hash, never 0. It also gives the key's home slot.
type tag uint32

func tagOf(hash uint64) tag { return tag(hash>>40) | 1<<23 }

// slot locates an item: its key's tag, the low 24 bits of its segment's number,
// and its offset there. 0 is an empty slot.
type slot uint64

const segmentIDMask = 1<<24 - 1

func slotOf(t tag, segmentID uint64, offset int) slot {
	return slot(uint64(t)<<40 | segmentID&segmentIDMask<<16 | uint64(offset))
}

func (s slot) tag() tag          { return tag(s >> 40) }
func (s slot) segmentID() uint64 { return uint64(s) >> 16 & segmentIDMask }
func (s slot) offset() int       { return int(uint16(s)) }

// index is a shard's hash table, with linear probing, and its ring of segments.
// Both lengths are powers of two, and some slot is always empty. A search
// without the shard's lock may miss a key, but never finds a wrong item.
type index struct {
	slots    []atomic.Uint64
	segments []atomic.Pointer[segment]
}

// hit is the outcome of a search. If the key was not found, segment is nil and
// position is the empty slot that the key would take.
type hit struct {
	entry    entry
	segment  *segment
	position int
}

func (x *index) segment(id uint64) *atomic.Pointer[segment] {
	return &x.segments[id&uint64(len(x.segments)-1)]
}

func (x *index) find(k key, t tag) hit {
	mask := len(x.slots) - 1
	for i := int(t) & mask; ; i = (i + 1) & mask {
		s := slot(x.slots[i].Load())
		if s == 0 {
			return hit{position: i}
		}
		if s.tag() != t {
			continue
		}
		if g := x.segmentOf(s); g != nil {
			if found, e := g.item(s.offset()); found == k {
				return hit{e, g, i}
			}
		}
	}
}

// guess returns a segment's bytes from the first item with a tag, or nil.
func (x *index) guess(t tag) []byte {
	mask := len(x.slots) - 1
	for i := int(t) & mask; ; i = (i + 1) & mask {
		s := slot(x.slots[i].Load())
		if s == 0 {
			return nil
		}
		if s.tag() == t {
			if g := x.segmentOf(s); g != nil {
				return g.data[s.offset():]
			}
		}
	}
}

// segmentOf returns nil if the segment was evicted after s was read.
func (x *index) segmentOf(s slot) *segment {
	if g := x.segment(s.segmentID()).Load(); g != nil && g.id&segmentIDMask == s.segmentID() {
		return g
	}
	return nil
}

// remove empties the slot that holds s, if any does, and closes the gap.
func (x *index) remove(s slot) bool {
	mask := len(x.slots) - 1
	gap := int(s.tag()) & mask
	for ; slot(x.slots[gap].Load()) != s; gap = (gap + 1) & mask {
		if x.slots[gap].Load() == 0 {
			return false
		}
	}
	for i := (gap + 1) & mask; ; i = (i + 1) & mask {
		next := slot(x.slots[i].Load())
		if next == 0 {
			x.slots[gap].Store(0)
			return true
		}
		if fromHome := (i - int(next.tag())) & mask; fromHome >= (i-gap)&mask {
			x.slots[gap].Store(uint64(next))
			gap = i
		}
	}
}

func (x *index) withMoreSlots() *index {
	grown := &index{slots: make([]atomic.Uint64, 2*len(x.slots)), segments: x.segments}
	mask := len(grown.slots) - 1
	for i := range x.slots {
		if s := slot(x.slots[i].Load()); s != 0 {
			j := int(s.tag()) & mask
			for grown.slots[j].Load() != 0 {
				j = (j + 1) & mask
			}
			grown.slots[j].Store(uint64(s))
		}
	}
	return grown
}

func (x *index) withMoreSegments() *index {
	grown := &index{slots: x.slots, segments: make([]atomic.Pointer[segment], 2*len(x.segments))}
	for i := range x.segments {
		if g := x.segments[i].Load(); g != nil {
			grown.segment(g.id).Store(g)
		}
	}
	return grown
}
