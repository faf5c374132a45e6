package badger

import "math/bits"

const (
	tableShardBits = 8
	minShardSlots  = 8
)

// table maps numbers other than 0 to values, by linear probing. Unlike Go's map
// it costs one miss of the processor's caches, which touch can take early. Its
// shards grow one at a time, so it never pauses for long. The zero value is empty.
type table[V any] struct {
	shards [1 << tableShardBits]tableShard[V]
	count  int
}

// tableShard has at most 5/8 of its slots taken.
type tableShard[V any] struct {
	slots []tableSlot[V]
	count int
}

type tableSlot[V any] struct {
	number uint64
	value  V
}

// tableSecret keeps clients from choosing numbers that collide.
var tableSecret = newGenerator().word()

func scatter(number uint64) uint64 {
	high, low := bits.Mul64(number^tableSecret, oddMultiplier)
	return (high ^ low) * oddMultiplier
}

func (t *table[V]) shard(number uint64) *tableShard[V] {
	return &t.shards[scatter(number)>>(64-tableShardBits)]
}

func (s *tableShard[V]) home(number uint64) int {
	home, _ := bits.Mul64(scatter(number)<<tableShardBits, uint64(len(s.slots)))
	return int(home)
}

func (s *tableShard[V]) after(i int) int {
	if i++; i == len(s.slots) {
		return 0
	}
	return i
}

// distance is the number of steps from one slot on to another.
func (s *tableShard[V]) distance(from, to int) int {
	if to < from {
		to += len(s.slots)
	}
	return to - from
}

// probe returns the slot that has a number, or else the empty one where it belongs.
func (s *tableShard[V]) probe(number uint64) int {
	i := s.home(number)
	for s.slots[i].number != number && s.slots[i].number != 0 {
		i = s.after(i)
	}
	return i
}

func (s *tableShard[V]) resize(slots int) {
	old := s.slots
	s.slots = make([]tableSlot[V], max(minShardSlots, slots))
	clear(s.slots) // Fresh memory that is read before it is written faults twice.
	for _, slot := range old {
		if slot.number != 0 {
			s.slots[s.probe(slot.number)] = slot
		}
	}
}

// reserve makes room in an empty table for about count numbers.
func (t *table[V]) reserve(count int) {
	for i := range t.shards {
		t.shards[i].resize(count / len(t.shards) * 7 / 4)
	}
}

// find returns a number's value, or nil. It is valid until the next add or remove.
func (t *table[V]) find(number uint64) *V {
	if s := t.shard(number); s.count > 0 {
		if slot := &s.slots[s.probe(number)]; slot.number != 0 {
			return &slot.value
		}
	}
	return nil
}

// get returns a number's value, or the zero value.
func (t *table[V]) get(number uint64) (value V) {
	if found := t.find(number); found != nil {
		return *found
	}
	return value
}

// add is find, but gives a missing number the zero value.
func (t *table[V]) add(number uint64) *V {
	s := t.shard(number)
	if (s.count+1)*8 > len(s.slots)*5 {
		s.resize(2 * len(s.slots))
	}
	slot := &s.slots[s.probe(number)]
	if slot.number == 0 {
		slot.number, s.count, t.count = number, s.count+1, t.count+1
	}
	return &slot.value
}

// remove takes out a number that the table has, and closes the gap.
func (t *table[V]) remove(number uint64) {
	s := t.shard(number)
	gap := s.probe(number)
	for i := s.after(gap); s.slots[i].number != 0; i = s.after(i) {
		if s.distance(s.home(s.slots[i].number), i) >= s.distance(gap, i) {
			s.slots[gap], gap = s.slots[i], i
		}
	}
	s.slots[gap], s.count, t.count = tableSlot[V]{}, s.count-1, t.count-1
}

// touch loads the slot at which the search for a number begins. See warmBatch.
func (t *table[V]) touch(number uint64) uint64 {
	if s := t.shard(number); len(s.slots) > 0 {
		return s.slots[s.home(number)].number
	}
	return 0
}
