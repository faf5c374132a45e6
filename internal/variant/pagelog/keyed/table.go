package keyed

import (
	"math/bits"

	"ledgerline/internal/variant/pagelog/text"
)

// Table maps numbers to values other than 0. Beside a Go map, its gain is Prefetch: a caller who knows some keys
// beforehand can wait for all their memory at once. It holds no pointers, and never shrinks.
type Table struct {
	mixer *Mixer
	// slots are probed in turn from a key's home, which is the top bits of its hash. At most five eighths are in use.
	slots []slot
	shift int
	count int
}

type slot struct {
	key   uint64
	value uint32 // 0 if the slot is free
	// hash is the top of the key's.
	hash uint32
}

// NewTable returns an empty table.
func NewTable(mixer *Mixer) Table {
	t := Table{mixer: mixer}
	t.resize(8)
	return t
}

func (t *Table) hash(key uint64) uint32 { return uint32(t.mixer.Number(key) >> 32) }

// Prefetch starts to load the memory that a key will need. A search or a removal often goes on to the next slots.
func (t *Table) Prefetch(key uint64) {
	const probed = 3
	home := min(int(t.hash(key)>>t.shift), len(t.slots)-probed)
	text.PrefetchAt((*[probed]slot)(t.slots[home:]))
}

// find returns the slot that has a key, or would take it.
func (t *Table) find(key uint64, hash uint32) int {
	i := int(hash >> t.shift)
	for t.slots[i].value != 0 && t.slots[i].key != key {
		i = (i + 1) & (len(t.slots) - 1)
	}
	return i
}

// Get returns 0 for a key that is absent.
func (t *Table) Get(key uint64) uint32 { return t.slots[t.find(key, t.hash(key))].value }

// Set removes a key if the value is 0.
func (t *Table) Set(key uint64, value uint32) {
	hash := t.hash(key)
	t.fill(t.find(key, hash), slot{key, value, hash})
}

// fill is given the slot that find has returned.
func (t *Table) fill(i int, with slot) {
	had := t.slots[i].value != 0
	switch {
	case with.value == 0 && had:
		t.vacate(i)
	case with.value != 0:
		t.slots[i] = with
	}
	if with.value != 0 && !had {
		t.count++
	}
	if 8*t.count > 5*len(t.slots) {
		t.resize(2 * len(t.slots))
	}
}

// Take removes a key, and returns what Get would have.
func (t *Table) Take(key uint64) uint32 {
	i := t.find(key, t.hash(key))
	value := t.slots[i].value
	t.fill(i, slot{})
	return value
}

// Add changes a key's value by some amount.
func (t *Table) Add(key uint64, amount int) {
	if amount != 0 {
		hash := t.hash(key)
		i := t.find(key, hash)
		t.fill(i, slot{key, t.slots[i].value + uint32(amount), hash})
	}
}

// vacate closes the gap with later keys whose search would stop at it.
func (t *Table) vacate(gap int) {
	mask := len(t.slots) - 1
	for i := (gap + 1) & mask; t.slots[i].value != 0; i = (i + 1) & mask {
		home := int(t.slots[i].hash >> t.shift)
		if (i-home)&mask >= (i-gap)&mask {
			t.slots[gap] = t.slots[i]
			gap = i
		}
	}
	t.slots[gap] = slot{}
	t.count--
}

// resize passes through the old slots and the new in nearly the same order.
func (t *Table) resize(size int) {
	old := t.slots
	t.slots = make([]slot, size)
	t.shift = 32 - bits.TrailingZeros(uint(size))
	for _, s := range old {
		if s.value != 0 {
			t.slots[t.find(s.key, s.hash)] = s
		}
	}
}
