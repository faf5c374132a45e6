package keyed

import (
	"math/bits"

	"ledgerline/internal/variant/pagelog/text"
)

// shardCount keeps a shard of the largest table so small that growing it takes under a millisecond.
const shardCount = 128

// Table maps numbers to values other than 0. Beside a Go map, its gain is Prefetch: a caller who knows some keys
// beforehand can wait for all their memory at once. Its slots hold no pointers, and it never shrinks.
type Table struct {
	mixer  *Mixer
	shards *[shardCount]shard
}

// shard has the keys whose hashes end alike, and grows by itself.
type shard struct {
	// slots are probed in turn from a key's home, which is the top bits of its hash. At most five eighths are in use.
	slots        []slot
	shift, count uint32
}

type slot struct {
	key   uint64
	value uint32 // 0 if the slot is free
	// hash is the top of the key's.
	hash uint32
}

// NewTable returns an empty table.
func NewTable(mixer *Mixer) Table {
	t := Table{mixer, new([shardCount]shard)}
	for i := range t.shards {
		t.shards[i].resize(4)
	}
	return t
}

func (t *Table) locate(key uint64) (s *shard, hash uint32) {
	hash = uint32(t.mixer.Number(key) >> 32)
	return &t.shards[hash%shardCount], hash
}

// Prefetch starts to load the memory that a key will need. A search or a removal often goes on to the next slots.
func (t *Table) Prefetch(key uint64) {
	const probed = 3
	s, hash := t.locate(key)
	home := min(int(hash>>s.shift), len(s.slots)-probed)
	text.PrefetchAt((*[probed]slot)(s.slots[home:]))
}

// Get returns 0 for a key that is absent.
func (t *Table) Get(key uint64) uint32 {
	s, hash := t.locate(key)
	return s.slots[s.find(key, hash)].value
}

// Set removes a key if the value is 0.
func (t *Table) Set(key uint64, value uint32) {
	s, hash := t.locate(key)
	s.fill(s.find(key, hash), slot{key, value, hash})
}

// Take removes a key, and returns what Get would have.
func (t *Table) Take(key uint64) uint32 {
	s, hash := t.locate(key)
	i := s.find(key, hash)
	value := s.slots[i].value
	s.fill(i, slot{})
	return value
}

// Add changes a key's value by some amount.
func (t *Table) Add(key uint64, amount int) {
	if amount != 0 {
		s, hash := t.locate(key)
		i := s.find(key, hash)
		s.fill(i, slot{key, s.slots[i].value + uint32(amount), hash})
	}
}

// find returns the slot that has a key, or would take it.
func (s *shard) find(key uint64, hash uint32) int {
	i := int(hash >> s.shift)
	for s.slots[i].value != 0 && s.slots[i].key != key {
		i = (i + 1) & (len(s.slots) - 1)
	}
	return i
}

// fill is given the slot that find has returned.
func (s *shard) fill(i int, with slot) {
	had := s.slots[i].value != 0
	switch {
	case with.value == 0 && had:
		s.vacate(i)
	case with.value != 0:
		s.slots[i] = with
	}
	if with.value != 0 && !had {
		s.count++
	}
	if 8*int(s.count) > 5*len(s.slots) {
		s.resize(2 * len(s.slots))
	}
}

// vacate closes the gap with later keys whose search would stop at it.
func (s *shard) vacate(gap int) {
	mask := len(s.slots) - 1
	for i := (gap + 1) & mask; s.slots[i].value != 0; i = (i + 1) & mask {
		home := int(s.slots[i].hash >> s.shift)
		if (i-home)&mask >= (i-gap)&mask {
			s.slots[gap] = s.slots[i]
			gap = i
		}
	}
	s.slots[gap] = slot{}
	s.count--
}

// resize passes through the old slots and the new in nearly the same order.
func (s *shard) resize(size int) {
	old := s.slots
	s.slots = make([]slot, size)
	s.shift = uint32(32 - bits.TrailingZeros(uint(size)))
	for _, moved := range old {
		if moved.value != 0 {
			s.slots[s.find(moved.key, moved.hash)] = moved
		}
	}
}
