package archive

import "sync"

// memo works each key's value out once, however many ask for it at a time. It keeps no failure, so a step that is repeated asks again.
type memo[K comparable, V any] struct{ slots sync.Map }

type memoSlot[V any] struct {
	mu      sync.Mutex
	isKnown bool
	value   V
}

func (m *memo[K, V]) get(key K, find func() (V, error)) (_ V, err error) {
	stored, _ := m.slots.LoadOrStore(key, new(memoSlot[V]))
	slot := stored.(*memoSlot[V])
	slot.mu.Lock()
	defer slot.mu.Unlock()
	if !slot.isKnown {
		slot.value, err = find()
		slot.isKnown = err == nil
	}
	return slot.value, err
}
