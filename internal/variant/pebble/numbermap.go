package pebble

import "math/bits"

const (
	mapShardBits = 8
	minMapSlots  = 8
)

// numberMap is a hash map keyed by the numbers that writes draw, which are never 0.
// Unlike in Go's own map, a key's place follows from the key alone, so it can be
// touched ahead of its use (warm.go). Each shard probes linearly and grows by
// itself, which keeps pauses short. The zero value is empty.
type numberMap[V any] struct {
	shards [1 << mapShardBits]mapShard[V]
	count  int
}

// mapShard has no slots, or a power of two of which some are empty.
type mapShard[V any] struct {
	slots []mapSlot[V]
	count int
}

type mapSlot[V any] struct {
	key   uint64
	value V
}

func scatter(key uint64) uint64 {
	high, low := bits.Mul64(key, 0x9e3779b97f4a7c15)
	return (high ^ low) * 0xd6e8feb86659fd93
}

func (m *numberMap[V]) shard(key uint64) *mapShard[V] {
	return &m.shards[scatter(key)>>(64-mapShardBits)]
}

func (s *mapShard[V]) home(key uint64) int { return int(scatter(key)>>24) & (len(s.slots) - 1) }

// find returns the position of key, or the empty one that it would take.
func (s *mapShard[V]) find(key uint64) int {
	i := s.home(key)
	for s.slots[i].key != key && s.slots[i].key != 0 {
		i = (i + 1) & (len(s.slots) - 1)
	}
	return i
}

func (s *mapShard[V]) resize(slots int) {
	old := s.slots
	s.slots = make([]mapSlot[V], slots)
	for _, slot := range old {
		if slot.key != 0 {
			s.slots[s.find(slot.key)] = slot
		}
	}
}

// reserve makes room in an empty map for about n keys. It writes the slots in
// order, so that their pages are not faulted in one by one as keys arrive.
func (m *numberMap[V]) reserve(n int) {
	for i := range m.shards {
		m.shards[i].resize(max(1<<bits.Len(uint(n*3/2>>mapShardBits)), minMapSlots))
		clear(m.shards[i].slots)
	}
}

// get returns the zero value for a key that is absent.
func (m *numberMap[V]) get(key uint64) (value V) {
	if s := m.shard(key); s.count > 0 {
		value = s.slots[s.find(key)].value
	}
	return value
}

// touch warms the memory where a search for key would begin.
func (m *numberMap[V]) touch(key uint64) {
	if s := m.shard(key); s.count > 0 {
		hint(&s.slots[s.home(key)])
	}
}

// at adds key if it is absent, and returns its value, valid until the map changes.
func (m *numberMap[V]) at(key uint64) *V {
	s := m.shard(key)
	if s.count*4 >= len(s.slots)*3 {
		s.resize(max(2*len(s.slots), minMapSlots))
	}
	slot := &s.slots[s.find(key)]
	if slot.key == 0 {
		slot.key = key
		s.count++
		m.count++
	}
	return &slot.value
}

// delete removes a key that is present, and closes the gap.
func (m *numberMap[V]) delete(key uint64) {
	s := m.shard(key)
	gap, mask := s.find(key), len(s.slots)-1
	for i := (gap + 1) & mask; s.slots[i].key != 0; i = (i + 1) & mask {
		if fromHome := (i - s.home(s.slots[i].key)) & mask; fromHome >= (i-gap)&mask {
			s.slots[gap], gap = s.slots[i], i
		}
	}
	s.slots[gap] = mapSlot[V]{}
	s.count--
	m.count--
}
