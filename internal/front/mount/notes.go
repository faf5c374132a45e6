package mount

import "sync"

// maxNotes bounds each half of a notes.
const maxNotes = 1 << 16

// notes is a map that has at least the maxNotes latest entries, and forgets older ones.
type notes[K comparable, V any] struct {
	mu           sync.Mutex
	newer, older map[K]V
}

func (t *notes[K, V]) put(key K, value V) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.newer == nil || len(t.newer) == maxNotes {
		t.older = t.newer
		t.newer = map[K]V{}
	}
	t.newer[key] = value
}

func (t *notes[K, V]) get(key K) (V, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.getLocked(key)
}

func (t *notes[K, V]) getLocked(key K) (value V, found bool) {
	value, found = t.newer[key]
	if !found {
		value, found = t.older[key]
	}
	return value, found
}

// take removes an entry and returns it.
func (t *notes[K, V]) take(key K) (value V, found bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	value, found = t.getLocked(key)
	delete(t.newer, key)
	delete(t.older, key)
	return value, found
}

func (t *notes[K, V]) isEmpty() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.newer)+len(t.older) == 0
}
