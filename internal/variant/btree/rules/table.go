package rules

import (
	"math/bits"
	"sync"
)

// A table is a map that holds the latest state, and remembers enough to answer for earlier rounds.
// An absent key has the zero value. Only the serial stage changes a table, so that alone reads it without the lock.
type table[K comparable, V any] struct {
	mu   sync.Mutex
	rows hashMap[K, V]
	// open takes the old values of the round that is being applied. It is nil in a standby.
	open *undo[K, V]
}

// An undo has what some keys were before a round changed them. Each leads to that of a later
// round, and a view holds the first after its own, so the collector frees those that no view needs.
type undo[K comparable, V any] struct {
	was []oldRow[K, V]
	// index is an open table of positions in was, plus one. Its length is 0 or a power of two, and it is at most half full.
	index []uint32
	// expected is how many rows the round before changed.
	expected int
	next     *undo[K, V]
}

type oldRow[K comparable, V any] struct {
	hash  uint64
	key   K
	value V
}

// find returns the cell of the index that has a key, or else the free one in which it belongs. The index has cells.
func (u *undo[K, V]) find(hash uint64, key K) *uint32 {
	for i := int(hash >> 32); ; i++ {
		cell := &u.index[i&(len(u.index)-1)]
		if *cell == 0 || u.was[*cell-1].hash == hash && u.was[*cell-1].key == key {
			return cell
		}
	}
}

// note keeps a key's old value, unless it has one already.
func (u *undo[K, V]) note(hash uint64, key K, old V) {
	if len(u.was) == cap(u.was) {
		room := max(2*len(u.was), u.expected+u.expected/2, 4)
		u.was = append(make([]oldRow[K, V], 0, room), u.was...)
		u.index = make([]uint32, 2<<bits.Len(uint(room-1)))
		for i := range u.was {
			*u.find(u.was[i].hash, u.was[i].key) = uint32(i + 1)
		}
	}
	cell := u.find(hash, key)
	if *cell == 0 {
		u.was = append(u.was, oldRow[K, V]{hash, key, old})
		*cell = uint32(len(u.was))
	}
}

// set puts a row or deletes it, and returns what was there.
func (t *table[K, V]) set(key K, value V, present bool) (old V) {
	hash := t.rows.hash(key)
	t.mu.Lock()
	defer t.mu.Unlock()
	if present {
		old = t.rows.put(hash, key, value)
	} else {
		old = t.rows.delete(hash, key)
	}
	if t.open != nil {
		t.open.note(hash, key, old)
	}
	return old
}

// before returns a row as it was when an undo was begun. With nil it returns the latest, for the serial stage.
func (t *table[K, V]) before(u *undo[K, V], key K) V {
	if u == nil {
		return t.rows.get(key)
	}
	hash := t.rows.hash(key)
	t.mu.Lock()
	defer t.mu.Unlock()
	// Only the last undo can be empty.
	for ; u != nil && len(u.was) > 0; u = u.next {
		position := *u.find(hash, key)
		if position != 0 {
			return u.was[position-1].value
		}
	}
	return t.rows.getHashed(hash, key)
}

// isEmpty goes by the latest state, and may be called from any goroutine.
func (t *table[K, V]) isEmpty() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.rows.count == 0
}

// endRound returns the undo by which the table can be read as it is now, whatever happens to it later.
func (t *table[K, V]) endRound() *undo[K, V] {
	if t.open == nil {
		t.open = new(undo[K, V])
	}
	if len(t.open.was) == 0 {
		return t.open
	}
	next := &undo[K, V]{expected: len(t.open.was)}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.open.next = next
	t.open = next
	return next
}

// eachChange calls visit for every row that differs from what it was when the round began.
func eachChange[K, V comparable](t *table[K, V], visit func(key K, old, latest V)) {
	for i := range t.open.was {
		old := &t.open.was[i]
		latest := t.rows.getHashed(old.hash, old.key)
		if latest != old.value {
			visit(old.key, old.value, latest)
		}
	}
}
