package live

import (
	"hash/maphash"

	"ledgerline/internal/variant/isam/warm"
)

const (
	// shardBits makes shards so small that resizing one does not hold up a round.
	shardBits  = 7
	leastCells = 4
)

var seed = maphash.MakeSeed()

// hashed is a map whose keys lie beside their values. A search waits for memory once where
// Go's own map waits two or three times, and warm lets it not wait at all. Its zero value is empty.
//
// Each key is at or after its home cell, with no free cell between. No shard is more than three quarters full.
type hashed[K comparable, V any] struct {
	shards [1 << shardBits]shard[K, V]
}

type shard[K comparable, V any] struct {
	// cells has a length that is 0 or a power of two.
	cells []cell[K, V]
	used  int
}

type cell[K comparable, V any] struct {
	// tag is 0 in a free cell, and otherwise holds the low bits of the key's hash.
	tag   uint32
	key   K
	value V
}

func (h *hashed[K, V]) locate(key K) (s *shard[K, V], tag uint32) {
	hash := maphash.Comparable(seed, key)
	return &h.shards[hash>>(64-shardBits)], uint32(hash) | 1<<31
}

// probe returns the cell that has a key, or else the free one where it belongs.
func (s *shard[K, V]) probe(key K, tag uint32) uint32 {
	mask := uint32(len(s.cells) - 1)
	at := tag & mask
	for s.cells[at].tag != 0 && (s.cells[at].tag != tag || s.cells[at].key != key) {
		at = (at + 1) & mask
	}
	return at
}

// warm asks for a key's home cell and the next, where most searches and removals end.
func (h *hashed[K, V]) warm(key K) (tag uint32) {
	s, tag := h.locate(key)
	if s.used > 0 {
		home := int(tag) & (len(s.cells) - 1)
		warm.Slice(s.cells[home:min(home+2, len(s.cells))])
	}
	return tag
}

// get returns the zero value for a key that is absent.
func (h *hashed[K, V]) get(key K) (value V) {
	s, tag := h.locate(key)
	if s.used == 0 {
		return value
	}
	return s.cells[s.probe(key, tag)].value
}

// at adds the key if it is absent. The result is valid until a key is added or removed.
func (h *hashed[K, V]) at(key K) *V {
	s, tag := h.locate(key)
	return s.at(key, tag)
}

func (s *shard[K, V]) at(key K, tag uint32) *V {
	if s.used >= len(s.cells)*3/4 {
		s.resize(max(2*len(s.cells), leastCells))
	}
	c := &s.cells[s.probe(key, tag)]
	if c.tag == 0 {
		c.tag = tag
		c.key = key
		s.used++
	}
	return &c.value
}

// remove takes a key that is present.
func (h *hashed[K, V]) remove(key K) {
	s, tag := h.locate(key)
	s.remove(key, tag)
}

func (s *shard[K, V]) remove(key K, tag uint32) {
	mask := uint32(len(s.cells) - 1)
	hole := s.probe(key, tag)
	for at := (hole + 1) & mask; s.cells[at].tag != 0; at = (at + 1) & mask {
		fromHome := (at - s.cells[at].tag) & mask
		if fromHome >= (at-hole)&mask {
			s.cells[hole] = s.cells[at]
			hole = at
		}
	}
	s.cells[hole] = cell[K, V]{}
	s.used--
	if s.used < len(s.cells)/16 {
		s.resize(len(s.cells) / 2)
	}
}

func (s *shard[K, V]) resize(cells int) {
	old := s.cells
	s.cells = make([]cell[K, V], cells)
	for _, c := range old {
		if c.tag != 0 {
			s.cells[s.probe(c.key, c.tag)] = c
		}
	}
}
