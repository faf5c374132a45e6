package pebble

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
)

const (
	// minGapDeletions take about as long to pass as a seek does.
	minGapDeletions = 64
	maxGaps         = 1024
)

// A gap is a span of keys with many deletions and no record. The machine remembers
// deletions until they are stored, and the store until they are compacted. Meanwhile
// each listing of an emptied directory would have to pass them all. With gaps, only
// the first does.
type gap struct {
	from, to  []byte // they never change
	deletions int    // an estimate
}

// gaps are the known gaps of a view, or of a machine. They are disjoint, and ascend.
type gaps struct {
	mu   sync.Mutex
	list []gap
}

// endingAfter returns the position of the first gap that ends after a key.
func (s *gaps) endingAfter(key []byte) int {
	return sort.Search(len(s.list), func(i int) bool { return bytes.Compare(s.list[i].to, key) > 0 })
}

func (s *gaps) around(key []byte) (gap, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := s.endingAfter(key); i < len(s.list) && bytes.Compare(s.list[i].from, key) <= 0 {
		return s.list[i], true
	}
	return gap{}, false
}

// add adds a gap that reaches up to a record, and joins those that it overlaps.
func (s *gaps) add(g gap) {
	s.mu.Lock()
	defer s.mu.Unlock()
	first, end := s.endingAfter(g.from), s.endingAfter(g.to)
	if first < end && bytes.Compare(s.list[first].from, g.from) < 0 {
		g.from = s.list[first].from
	}
	s.replace(first, end, g)
}

// replace replaces some gaps by those of others that are worth keeping.
func (s *gaps) replace(first, end int, others ...gap) {
	others = slices.DeleteFunc(others, func(g gap) bool {
		return g.deletions < minGapDeletions || bytes.Compare(g.from, g.to) >= 0
	})
	if s.list = slices.Replace(s.list, first, end, others...); len(s.list) > maxGaps {
		victim := rand.IntN(len(s.list))
		s.list = slices.Delete(s.list, victim, victim+1)
	}
}

// split makes room for a record. Nobody else may be using the gaps.
func (s *gaps) split(key []byte) {
	i := s.endingAfter(key)
	if i == len(s.list) || bytes.Compare(key, s.list[i].from) < 0 {
		return
	}
	// The two estimates add up to more, since one side often has nearly all.
	g, successor := s.list[i], append(bytes.Clone(key), 0)
	deletions := g.deletions - g.deletions/4
	s.replace(i, i+1, gap{g.from, successor[:len(key)], deletions}, gap{successor, g.to, deletions})
}

// without returns the gaps of the next checkpoint: what its records leave of these.
func (s *gaps) without(next *memoryRun) *gaps {
	s.mu.Lock()
	before, left := slices.Clone(s.list), &gaps{list: slices.Clone(s.list)}
	s.mu.Unlock()
	for _, g := range before {
		for c := range next.from(boundOf(g.from)).All() {
			if bytes.Compare(c.Key, g.to) >= 0 {
				break
			}
			if !c.Deleted {
				left.split(c.Key)
			}
		}
	}
	return left
}

// A streak is the deletions that a scan has passed since its last record.
type streak struct {
	first     []byte
	deletions int
}

// extend counts a deletion. If that lies in a known gap, it may return the gap's end.
func (s *streak) extend(key []byte, known *gaps) (beyond []byte) {
	if s.deletions++; s.deletions == 1 {
		s.first = append(s.first[:0], key...)
	}
	if s.deletions%(minGapDeletions/4) != 0 {
		return nil
	}
	g, ok := known.around(key)
	if ok {
		s.deletions = max(s.deletions, g.deletions)
	}
	return g.to
}

// end ends the streak at a record or at the end of the owner's names.
func (s *streak) end(key []byte, known *gaps) {
	if s.deletions >= minGapDeletions {
		known.add(gap{bytes.Clone(s.first), bytes.Clone(key), s.deletions})
	}
	s.deletions = 0
}
