package load

import "sync/atomic"

const sparsePage = 512

// sparse is a long array that takes memory only where it has been used. A look into it misses the
// processor's cache once, where a concurrent map does so several times. Its elements guard themselves.
type sparse[T any] []atomic.Pointer[[sparsePage]T]

func newSparse[T any](length uint32) sparse[T] { return make(sparse[T], length/sparsePage+1) }

// peek returns nil for an element whose page has never been used.
func (s sparse[T]) peek(i uint32) *T {
	page := s[i/sparsePage].Load()
	if page == nil {
		return nil
	}
	return &page[i%sparsePage]
}

func (s sparse[T]) at(i uint32) *T {
	if s.peek(i) == nil {
		s[i/sparsePage].CompareAndSwap(nil, new([sparsePage]T))
	}
	return s.peek(i)
}

// marks is a set of numbers below some bound, which only grows.
type marks struct{ words sparse[atomic.Uint64] }

func newMarks(bound uint32) marks { return marks{newSparse[atomic.Uint64](bound / 64)} }

func (m marks) add(i uint32) { m.words.at(i / 64).Or(1 << (i % 64)) }

func (m marks) has(i uint32) bool {
	word := m.words.peek(i / 64)
	return word != nil && word.Load()&(1<<(i%64)) != 0
}
