package live

import (
	"cmp"
	"iter"
	"slices"

	"github.com/tidwall/btree"
)

func include(set *btree.Set[uint64], number uint64, included bool) {
	if included {
		set.Insert(number)
	} else {
		set.Delete(number)
	}
}

func ascending(set *btree.Set[uint64], from uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) { set.Ascend(from, yield) }
}

func lowest(set *btree.Set[uint64], from uint64, limit int) (numbers []uint64) {
	numbers = make([]uint64, 0, min(set.Len(), limit))
	for number := range ascending(set, from) {
		if len(numbers) >= limit {
			break
		}
		numbers = append(numbers, number)
	}
	return numbers
}

// numberSet is numbers in ascending order. Most sessions have few leases, and a list costs one wait for memory where a tree costs two.
type numberSet struct {
	// few has the numbers while many is nil.
	few  []uint64
	many *btree.Set[uint64]
}

// mostFew bounds what an insertion or a deletion has to move.
const mostFew = 128

func (s *numberSet) count() int {
	if s.many != nil {
		return s.many.Len()
	}
	return len(s.few)
}

func (s *numberSet) insert(number uint64) {
	if len(s.few) == mostFew {
		s.many = new(btree.Set[uint64])
		for _, kept := range s.few {
			s.many.Insert(kept)
		}
		s.few = nil
	}
	if s.many != nil {
		s.many.Insert(number)
		return
	}
	at, found := slices.BinarySearch(s.few, number)
	if !found {
		s.few = slices.Insert(s.few, at, number)
	}
}

func (s *numberSet) remove(number uint64) {
	if s.many == nil {
		at, found := slices.BinarySearch(s.few, number)
		if found {
			s.few = slices.Delete(s.few, at, at+1)
		}
		return
	}
	s.many.Delete(number)
	if s.many.Len() <= mostFew/2 {
		*s = numberSet{few: s.many.Keys()}
	}
}

// lowest returns a list that is valid until the set changes.
func (s *numberSet) lowest(limit int) []uint64 {
	if s.many != nil {
		return lowest(s.many, 0, limit)
	}
	return s.few[:min(len(s.few), limit)]
}

// glimpse loads the list into the processor's cache. The result means nothing.
func (s *numberSet) glimpse() uint64 {
	if len(s.few) == 0 {
		return 0
	}
	return s.few[0] + s.few[len(s.few)/2] + s.few[len(s.few)-1]
}

// exchange puts a value, or with nil deletes it, and returns the one that was there.
func exchange(records *btree.Map[uint64, []byte], number uint64, value []byte) (old []byte) {
	if value == nil {
		old, _ = records.Delete(number)
	} else {
		old, _ = records.Set(number, value)
	}
	return old
}

// slots is a session's retry records, ascending. Most sessions have very few, and nearly every write changes one.
type slots []slot

type slot struct {
	number uint64
	value  []byte
}

func (s slots) search(number uint64) (int, bool) {
	return slices.BinarySearchFunc(s, number, func(kept slot, number uint64) int { return cmp.Compare(kept.number, number) })
}

func (s slots) get(number uint64) []byte {
	at, found := s.search(number)
	if !found {
		return nil
	}
	return s[at].value
}

func (s *slots) exchange(number uint64, value []byte) (old []byte) {
	at, found := s.search(number)
	if found {
		old = (*s)[at].value
	}
	switch {
	case found && value != nil:
		(*s)[at].value = value
	case value != nil:
		*s = slices.Insert(*s, at, slot{number, value})
	case found:
		*s = trimmed(slices.Delete(*s, at, at+1))
	}
	return old
}

// trimmed gives up the room of a list that has shrunk. Quotas bound the records, but not the room that they once needed.
func trimmed[List ~[]T, T any](list List) List {
	if len(list) > cap(list)/4 {
		return list
	}
	return append(List(nil), list...)
}

// count is 1 for a record and 0 for none.
func count(value []byte) int {
	if value == nil {
		return 0
	}
	return 1
}
