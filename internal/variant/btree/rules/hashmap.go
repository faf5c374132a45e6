package rules

import (
	"iter"

	"ledgerline/internal/variant/btree/prefetch"
)

const hashMapShardBits = 7

// A hashMap is an open table in which a row lies where its hash says, or soon after. That is one cache miss
// where the built-in map has three, and one that can be asked for ahead. An absent key has the zero value.
//
// It is in shards that grow and shrink apart, so that no change moves more than a few thousand rows.
type hashMap[K comparable, V any] struct {
	hash   func(K) uint64
	count  int
	shards [1 << hashMapShardBits]hashShard[K, V]
}

type hashShard[K comparable, V any] struct {
	// cells has a length of 0 or a power of two, and is never full.
	cells []hashCell[K, V]
	count int
}

type hashCell[K comparable, V any] struct {
	// tag is part of the hash, and is 0 only in a free cell.
	tag   uint32
	key   K
	value V
}

func (m *hashMap[K, V]) locate(hash uint64) (*hashShard[K, V], uint32) {
	return &m.shards[hash>>(64-hashMapShardBits)], uint32(hash>>24) | 1<<31
}

// find returns the position of a key, or else of the free cell in which it belongs. The shard has cells.
func (s *hashShard[K, V]) find(tag uint32, key K) uint32 {
	mask := uint32(len(s.cells) - 1)
	i := tag & mask
	for s.cells[i].tag != 0 && (s.cells[i].tag != tag || s.cells[i].key != key) {
		i = (i + 1) & mask
	}
	return i
}

func (m *hashMap[K, V]) get(key K) (value V) {
	if m.count == 0 {
		return value
	}
	return m.getHashed(m.hash(key), key)
}

func (m *hashMap[K, V]) getHashed(hash uint64, key K) (value V) {
	s, tag := m.locate(hash)
	if s.count == 0 {
		return value
	}
	return s.cells[s.find(tag, key)].value
}

// warm asks for the cells at which the search for a key begins.
func (m *hashMap[K, V]) warm(key K) {
	s, tag := m.locate(m.hash(key))
	if len(s.cells) > 0 {
		home := s.cells[tag&uint32(len(s.cells)-1):]
		prefetch.Slice(home[:min(len(home), 3)])
	}
}

// put returns the value that it replaces.
func (m *hashMap[K, V]) put(hash uint64, key K, value V) (old V) {
	s, tag := m.locate(hash)
	if 8*s.count >= 5*len(s.cells) {
		s.resize(max(2*len(s.cells), 4))
	}
	cell := &s.cells[s.find(tag, key)]
	if cell.tag == 0 {
		s.count++
		m.count++
	}
	old = cell.value
	*cell = hashCell[K, V]{tag, key, value}
	return old
}

// delete returns the value that it removes.
func (m *hashMap[K, V]) delete(hash uint64, key K) (old V) {
	s, tag := m.locate(hash)
	if s.count == 0 {
		return old
	}
	hole := s.find(tag, key)
	if s.cells[hole].tag == 0 {
		return old
	}
	old = s.cells[hole].value
	// Each later row of the run moves into the hole, unless that would put it before its home.
	mask := uint32(len(s.cells) - 1)
	for i := (hole + 1) & mask; s.cells[i].tag != 0; i = (i + 1) & mask {
		if (i-s.cells[i].tag)&mask >= (i-hole)&mask {
			s.cells[hole] = s.cells[i]
			hole = i
		}
	}
	s.cells[hole] = hashCell[K, V]{}
	s.count--
	m.count--
	if len(s.cells) > 64 && s.count < len(s.cells)/8 {
		s.resize(len(s.cells) / 2)
	}
	return old
}

func (s *hashShard[K, V]) resize(length int) {
	old := s.cells
	s.cells = make([]hashCell[K, V], length)
	for _, cell := range old {
		if cell.tag != 0 {
			s.cells[s.find(cell.tag, cell.key)] = cell
		}
	}
}

func (m *hashMap[K, V]) all() iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		for i := range m.shards {
			for j := range m.shards[i].cells {
				cell := &m.shards[i].cells[j]
				if cell.tag != 0 && !yield(cell.key, cell.value) {
					return
				}
			}
		}
	}
}
