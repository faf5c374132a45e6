package sorted

import (
	"iter"
	"slices"
	"sort"

	"ledgerline/internal/variant/btree/prefetch"
)

// Numbers is an ordered set of numbers above 0. The zero value is empty.
type Numbers struct{ list List[uint64] }

// IsEmpty reports whether the set has no number.
func (s *Numbers) IsEmpty() bool { return s.list.IsEmpty() }

// Has reports whether a number is in the set.
func (s *Numbers) Has(number uint64) bool {
	_, found := s.find(number)
	return found
}

// Set adds a number or removes it.
func (s *Numbers) Set(number uint64, present bool) {
	position, had := s.find(number)
	if present && !had {
		s.list.Insert(position, number)
	} else if had && !present {
		s.list.Delete(position)
	}
}

// find returns where a number is or belongs. It tries the last chunk first, since new numbers are mostly the highest.
func (s *Numbers) find(number uint64) (p Position, found bool) {
	later := s.list.later
	p.chunk = len(later)
	if p.chunk > 0 && number < later[p.chunk-1][0] {
		p.chunk = sort.Search(len(later), func(i int) bool { return later[i][0] > number })
	}
	items := *s.list.chunk(p.chunk)
	if len(items) > 0 && items[len(items)-1] < number {
		return Position{p.chunk, len(items)}, false
	}
	p.item, found = slices.BinarySearch(items, number)
	return p, found
}

// Warm asks for the numbers at the two ends of the set, where most changes fall.
func (s *Numbers) Warm() {
	const enough = 16
	first := s.list.first
	prefetch.Slice(first[:min(cap(first), len(first)+1, enough)])
	last := *s.list.chunk(len(s.list.later))
	if len(first) > enough || len(s.list.later) > 0 {
		prefetch.Value(&last[len(last)-1])
	}
}

// Above yields the numbers that are greater than a given one. The set must not change meanwhile.
func (s *Numbers) Above(floor uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for n := range s.list.From(s.list.Seek(func(n *uint64) bool { return *n <= floor })) {
			if !yield(*n) {
				return
			}
		}
	}
}

// Lowest returns the lowest number, or 0 if there is none.
func (s *Numbers) Lowest() uint64 {
	lowest := s.list.At(Position{})
	if lowest == nil {
		return 0
	}
	return *lowest
}

// After returns the lowest number above a cursor, or else the lowest of all, or else 0.
func (s *Numbers) After(cursor uint64) uint64 {
	for n := range s.Above(cursor) {
		return n
	}
	return s.Lowest()
}
