package rules

import "sync"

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
	was  map[K]V
	next *undo[K, V]
}

// set puts a row or deletes it, and returns what was there.
func (t *table[K, V]) set(key K, value V, present bool) (old V) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if present {
		old = t.rows.put(key, value)
	} else {
		old = t.rows.delete(key)
	}
	if t.open != nil {
		_, changedBefore := t.open.was[key]
		if !changedBefore {
			t.open.was[key] = old
		}
	}
	return old
}

// before returns a row as it was when an undo was begun. With nil it returns the latest, for the serial stage.
func (t *table[K, V]) before(u *undo[K, V], key K) V {
	if u == nil {
		return t.rows.get(key)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for ; u != nil; u = u.next {
		old, changed := u.was[key]
		if changed {
			return old
		}
	}
	return t.rows.get(key)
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
		t.open = &undo[K, V]{was: map[K]V{}}
	}
	if len(t.open.was) == 0 {
		return t.open
	}
	next := &undo[K, V]{was: make(map[K]V, len(t.open.was))}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.open.next = next
	t.open = next
	return next
}

// eachChange calls visit for every row that differs from what it was when the round began.
func eachChange[K, V comparable](t *table[K, V], visit func(key K, old, latest V)) {
	for key, old := range t.open.was {
		latest := t.rows.get(key)
		if latest != old {
			visit(key, old, latest)
		}
	}
}
