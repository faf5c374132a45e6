package pebble

import (
	"sync/atomic"
	"unsafe"
)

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
	segments []segmentCell
}

// segmentCell is all that a search needs of a segment, and spares it a read of the
// segment itself. The data changes only while the id is 0, which no segment has.
type segmentCell struct {
	id   atomic.Uint64
	data atomic.Pointer[byte]
}

func (c *segmentCell) set(id uint64, data *byte) {
	c.id.Store(0)
	c.data.Store(data)
	c.id.Store(id)
}

// hit is the outcome of a search. If the key was not found, segmentID is 0 and
// position is the empty slot that the key would take.
type hit struct {
	entry     entry
	segmentID uint64
	position  int
}

func (x *index) segment(id uint64) *segmentCell {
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
		if it, id := x.itemOf(s); it != nil {
			if found, e := it.decode(); found == k {
				return hit{e, id, i}
			}
		}
	}
}

// touch warms the slot where a search for a tag would begin.
func (x *index) touch(t tag) { hint(&x.slots[int(t)&(len(x.slots)-1)]) }

// guess returns the first item with a tag, or nil.
func (x *index) guess(t tag) *item {
	mask := len(x.slots) - 1
	for i := int(t) & mask; ; i = (i + 1) & mask {
		s := slot(x.slots[i].Load())
		if s == 0 {
			return nil
		}
		if s.tag() == t {
			it, _ := x.itemOf(s)
			return it
		}
	}
}

// itemOf returns nil if the segment was evicted after s was read.
func (x *index) itemOf(s slot) (it *item, segmentID uint64) {
	cell := x.segment(s.segmentID())
	data, id := cell.data.Load(), cell.id.Load() // in this order
	if id == 0 || id&segmentIDMask != s.segmentID() {
		return nil, 0
	}
	return (*item)(unsafe.Add(unsafe.Pointer(data), s.offset())), id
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
	grown := &index{slots: x.slots, segments: make([]segmentCell, 2*len(x.segments))}
	for i := range x.segments {
		if id := x.segments[i].id.Load(); id != 0 {
			grown.segment(id).set(id, x.segments[i].data.Load())
		}
	}
	return grown
}
