// Package sorted has a list that stays in order, and is cheap both with three items and with a million.
package sorted

import (
	"iter"
	"slices"
	"sort"
)

const maxChunk = 128

// List is a B+ tree of two levels. It does not know the order of its items: each search is given a
// function that says whether an item comes before what is sought. The zero value is empty.
type List[T any] struct {
	// The items are in chunks, in order, of which none is as long as maxChunk. Most lists have
	// one, which is kept apart to spare a cache miss. Only that one may be empty, if there is no other.
	first []T
	later [][]T
}

// Position is the place of an item, or the end of the list. Any change to the list voids it.
type Position struct{ chunk, item int }

func (l *List[T]) chunk(i int) *[]T {
	if i == 0 {
		return &l.first
	}
	return &l.later[i-1]
}

// IsEmpty reports whether the list has no item.
func (l *List[T]) IsEmpty() bool { return len(l.first) == 0 }

// Seek returns the position of the first item that does not come before what is sought.
func (l *List[T]) Seek(before func(*T) bool) Position {
	chunk := sort.Search(len(l.later), func(i int) bool {
		items := *l.chunk(i)
		return !before(&items[len(items)-1])
	})
	items := *l.chunk(chunk)
	return Position{chunk, sort.Search(len(items), func(i int) bool { return !before(&items[i]) })}
}

// At returns the item at a position, or nil at the end.
func (l *List[T]) At(p Position) *T {
	items := *l.chunk(p.chunk)
	if p.item == len(items) {
		return nil
	}
	return &items[p.item]
}

// Insert puts an item before the one at a position.
func (l *List[T]) Insert(p Position, item T) {
	chunk := l.chunk(p.chunk)
	items := slices.Insert(*chunk, p.item, item)
	*chunk = items
	if len(items) == maxChunk {
		*chunk = slices.Clone(items[:maxChunk/2])
		l.later = slices.Insert(l.later, p.chunk, slices.Clone(items[maxChunk/2:]))
	}
}

// Delete removes the item at a position.
func (l *List[T]) Delete(p Position) {
	chunk := l.chunk(p.chunk)
	*chunk = trimmed(slices.Delete(*chunk, p.item, p.item+1))
	if len(*chunk) == 0 && p.chunk > 0 {
		l.later = slices.Delete(l.later, p.chunk-1, p.chunk)
	}
	l.refillFirst()
}

// DeleteFunc removes every item of which unwanted says so.
func (l *List[T]) DeleteFunc(unwanted func(T) bool) {
	for i := range 1 + len(l.later) {
		*l.chunk(i) = slices.DeleteFunc(*l.chunk(i), unwanted)
	}
	l.later = slices.DeleteFunc(l.later, func(items []T) bool { return len(items) == 0 })
	l.refillFirst()
}

func (l *List[T]) refillFirst() {
	if len(l.first) == 0 && len(l.later) > 0 {
		l.first = l.later[0]
		l.later = slices.Delete(l.later, 0, 1)
	}
}

// trimmed gives back the memory of a chunk that has nearly emptied.
func trimmed[T any](items []T) []T {
	if cap(items) > 16 && len(items) < cap(items)/4 {
		return slices.Clone(items)
	}
	return items
}

// From yields the items from a position on. The list must not change meanwhile.
func (l *List[T]) From(p Position) iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for ; p.chunk <= len(l.later); p = (Position{chunk: p.chunk + 1}) {
			items := *l.chunk(p.chunk)
			for i := p.item; i < len(items); i++ {
				if !yield(&items[i]) {
					return
				}
			}
		}
	}
}
