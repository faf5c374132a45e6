package live

import (
	"iter"
	"slices"
	"sort"

	"github.com/tidwall/btree"

	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/internal/variant/lsm/warm"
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

// handleTable is a session's handle records. Like a numberSet it is a list while they are few.
type handleTable struct {
	few  slots
	many *btree.Map[uint64, []byte]
}

const mostFewHandles = 32

func (h *handleTable) count() int {
	if h.many != nil {
		return h.many.Len()
	}
	return len(h.few)
}

func (h *handleTable) get(number uint64) []byte {
	if h.many == nil {
		return h.few.find(number).value
	}
	value, _ := h.many.Get(number)
	return value
}

// scan yields the records by number.
func (h *handleTable) scan(yield func(uint64, []byte) bool) {
	if h.many != nil {
		h.many.Scan(yield)
	}
	for _, kept := range h.few {
		if !yield(kept.number, kept.value) {
			return
		}
	}
}

// exchange puts a value, or with nil deletes it, and returns the one that was there.
func (h *handleTable) exchange(number uint64, value []byte) (old []byte) {
	if len(h.few) == mostFewHandles {
		h.moveTo(handleTable{many: new(btree.Map[uint64, []byte])})
	}
	if h.many != nil && h.many.Len() <= mostFewHandles/2 {
		h.moveTo(handleTable{})
	}
	return h.exchangeInPlace(number, value)
}

func (h *handleTable) moveTo(empty handleTable) {
	for number, value := range h.scan {
		empty.exchangeInPlace(number, value)
	}
	*h = empty
}

func (h *handleTable) exchangeInPlace(number uint64, value []byte) (old []byte) {
	switch {
	case h.many == nil:
		old = h.few.exchange(number, value)
	case value == nil:
		old, _ = h.many.Delete(number)
	default:
		old, _ = h.many.Set(number, value)
	}
	return old
}

// slots is a session's retry records or handles, ascending. Most sessions have very few.
type slots []slot

type slot struct {
	number uint64
	value  []byte
	// head is the number that the value begins with: a request ID, or an inode. In a retry record leaseTime follows it.
	head, leaseTime uint64
}

func (s *slot) set(value []byte) {
	front := layout.ParseRetry(value)
	s.value = value
	s.head = front.ID
	s.leaseTime = front.LeaseTime
}

func (s slots) search(number uint64) (int, bool) {
	at := sort.Search(len(s), func(i int) bool { return s[i].number >= number })
	return at, at < len(s) && s[at].number == number
}

var blankSlot slot

func (s slots) find(number uint64) *slot {
	at, found := s.search(number)
	if !found {
		return &blankSlot
	}
	return &s[at]
}

// warm asks for as many slots as a usual session has.
func (s slots) warm() {
	const usualSlots = 4
	warm.RoomToWrite(s, min(len(s)+1, usualSlots))
}

func (s *slots) exchange(number uint64, value []byte) (old []byte) {
	at, found := s.search(number)
	if found {
		old = (*s)[at].value
	}
	switch {
	case found && value != nil:
		(*s)[at].set(value)
	case value != nil:
		*s = slices.Insert(*s, at, slot{number: number})
		(*s)[at].set(value)
	case found:
		*s = trimmed(slices.Delete(*s, at, at+1))
	}
	return old
}

// trimmed gives up the room of a list that has shrunk. Quotas bound the records, but not the room that they once needed.
func trimmed[List ~[]T, T any](list List) List {
	const keptRoom = 2
	if len(list) > cap(list)/4 || cap(list) <= keptRoom {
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
