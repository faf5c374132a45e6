package mount

import (
	"maps"
	"slices"
	"sync"
)

// table numbers what the kernel has open.
type table[T any] struct {
	mu      sync.Mutex
	last    uint64
	entries map[uint64]*T
}

func (t *table[T]) add(entry *T) uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.entries == nil {
		t.entries = map[uint64]*T{}
	}
	t.last++
	t.entries[t.last] = entry
	return t.last
}

func (t *table[T]) get(number uint64) *T {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.entries[number]
}

func (t *table[T]) all() []*T {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Collect(maps.Values(t.entries))
}

// latest returns the number of the last entry to have been added.
func (t *table[T]) latest() uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.last
}

// skip uses up a number, and returns it.
func (t *table[T]) skip() uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.last++
	return t.last
}

// after returns the entries with higher numbers than some.
func (t *table[T]) after(number uint64) (later []*T) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for own, entry := range t.entries {
		if own > number {
			later = append(later, entry)
		}
	}
	return later
}

// take removes an entry and returns it, or nil if it was drained.
func (t *table[T]) take(number uint64) *T {
	t.mu.Lock()
	defer t.mu.Unlock()
	defer delete(t.entries, number)
	return t.entries[number]
}

func (t *table[T]) drain() map[uint64]*T {
	t.mu.Lock()
	defer t.mu.Unlock()
	entries := t.entries
	t.entries = nil
	return entries
}
