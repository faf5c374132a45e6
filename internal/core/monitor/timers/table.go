package timers

import (
	"hash/maphash"
	"math/bits"
)

const leastSlots = 8

// key is a timer with its hash, which is keyed since executors choose what they report.
type key struct {
	timer
	hash uint32
}

func keyOf(seed maphash.Seed, t timer) key { return key{t, uint32(maphash.Comparable(seed, t))} }

// slot is free while by is empty.
type slot struct {
	timer
	hash uint32
	by   seats
}

// table maps timers to the seats that have reported them. Unlike Go's map, it reads and changes an entry with
// one hash and one cache miss (journal/tallying-timers.md).
//
// It probes linearly. The slots are a power of two, and at most half are used.
type table struct {
	slots []slot
	used  int
}

func newTable() table { return table{slots: make([]slot, leastSlots)} }

// home uses the hash's high bits, so that growing writes the slots in order.
func (t *table) home(hash uint32) int {
	return int(hash >> bits.LeadingZeros32(uint32(len(t.slots)-1)))
}

func (t *table) wrap(i int) int { return i & (len(t.slots) - 1) }

// find returns the index of a key's slot, or of the free one where it belongs.
func (t *table) find(k key) int {
	i := t.home(k.hash)
	for t.slots[i].by != 0 && t.slots[i].timer != k.timer {
		i = t.wrap(i + 1)
	}
	return i
}

// insert fills the free slot that find has just returned.
func (t *table) insert(i int, k key, by seats) {
	t.slots[i] = slot{k.timer, k.hash, by}
	t.used++
	if 2*t.used <= len(t.slots) {
		return
	}
	old := t.slots
	t.slots = make([]slot, 2*len(old))
	for _, s := range old {
		if s.by != 0 {
			t.slots[t.find(key{s.timer, s.hash})] = s
		}
	}
}

// remove frees a slot, and moves back those that could then no longer be found.
func (t *table) remove(hole int) {
	for i := t.wrap(hole + 1); t.slots[i].by != 0; i = t.wrap(i + 1) {
		if t.wrap(i-t.home(t.slots[i].hash)) >= t.wrap(i-hole) {
			t.slots[hole] = t.slots[i]
			hole = i
		}
	}
	t.slots[hole] = slot{}
	t.used--
}

// emptied returns an empty table. It has t's memory, unless that is far too much for the entries expected.
func (t *table) emptied(expected int) table {
	if len(t.slots) > max(16*expected, leastSlots) {
		return newTable()
	}
	clear(t.slots)
	return table{slots: t.slots}
}
