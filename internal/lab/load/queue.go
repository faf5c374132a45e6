package load

import "sync"

// A queue holds things that answers have made and later operations may use. It
// forgets its oldest item rather than exceed its limit, and is safe for
// concurrent use.
type queue[T any] struct {
	mu sync.Mutex
	// ring holds count items from first on, and grows only when it is full.
	ring         []T
	first, count int
	limit        int
}

func (q *queue[T]) len() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.count
}

func (q *queue[T]) push(item T) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.count == q.limit {
		q.take()
	}
	if q.count == len(q.ring) {
		grown := make([]T, min(2*q.count+1, q.limit))
		copy(grown[copy(grown, q.ring[q.first:]):], q.ring[:q.first])
		q.ring, q.first = grown, 0
	}
	q.ring[(q.first+q.count)%len(q.ring)] = item
	q.count++
}

func (q *queue[T]) pop() (T, bool) { return q.popFirst(func(T) bool { return true }) }

// popFirst returns the oldest item that suits, and forgets those before it.
func (q *queue[T]) popFirst(suits func(T) bool) (item T, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for q.count > 0 {
		if oldest := q.take(); suits(oldest) {
			return oldest, true
		}
	}
	return item, false
}

func (q *queue[T]) take() (item T) {
	item, q.ring[q.first] = q.ring[q.first], item
	q.count--
	if q.first++; q.first == len(q.ring) {
		q.first = 0
	}
	return item
}
