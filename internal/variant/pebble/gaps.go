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

// A gap is a span of keys in which a view has many deletions and no record. Until a
// compaction drops them, each listing of a directory that was emptied would have to
// pass them all. With gaps, only the first does.
type gap struct {
	from, to  []byte // they never change
	deletions int    // an estimate
}

// gaps are the known gaps of one checkpoint. They are disjoint, and ascend.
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

// add adds a gap that reaches as far as any can, and joins those that it overlaps.
func (s *gaps) add(g gap) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.list) >= maxGaps {
		victim := rand.IntN(len(s.list))
		s.list = slices.Delete(s.list, victim, victim+1)
	}
	first, end := s.endingAfter(g.from), s.endingAfter(g.to)
	if first < end && bytes.Compare(s.list[first].from, g.from) < 0 {
		g.from = s.list[first].from
	}
	s.list = slices.Replace(s.list, first, end, g)
}

// without returns the gaps of the next checkpoint: what its records leave of these.
func (s *gaps) without(next *memoryRun) *gaps {
	s.mu.Lock()
	list := slices.Clone(s.list)
	s.mu.Unlock()
	left := &gaps{}
	for _, g := range list {
		left.list = append(left.list, g.splitBy(next)...)
	}
	left.list = left.list[:min(len(left.list), maxGaps)]
	return left
}

// splitBy returns the pieces of g between a run's records, unless they get too small.
func (g gap) splitBy(r *memoryRun) (pieces []gap) {
	for c := range r.from(boundOf(g.from)).All() {
		if bytes.Compare(c.Key, g.to) >= 0 {
			break
		}
		if c.Deleted {
			continue
		}
		if len(pieces) > g.deletions/minGapDeletions {
			return nil
		}
		successor := append(bytes.Clone(c.Key), 0)
		pieces, g.from = append(pieces, gap{from: g.from, to: successor[:len(c.Key)]}), successor
	}
	pieces = append(pieces, g)
	for i := range pieces {
		pieces[i].deletions = g.deletions / len(pieces)
	}
	return slices.DeleteFunc(pieces, func(p gap) bool { return bytes.Compare(p.from, p.to) >= 0 })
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
