package txn

import (
	"slices"
	"sort"

	"ledgerline/internal/variant/lsm/layout"
)

const (
	// leastGap is how many deleted records in a row are worth remembering.
	leastGap = 32
	// Beyond these bounds half the gaps of a shelf, or all gaps, are forgotten. Scans then step over deletions again, which makes the tree merge them away.
	maxGapsOnShelf = 1 << 11
	maxGaps        = 1 << 15
)

// gap is keys of one family where a scan found only deleted records, so that later scans need not step over them.
// From its tick through the last that has been sorted, there is no record from its first key up to but not including its end.
//
// That need not be true of a tick that the store has passed. No view is so old, and a guess that is does not hold if its shelf has changed since.
type gap struct {
	first, end layout.Key
	tick       Tick
}

func (g gap) continuesInto(next gap) bool {
	return g.tick == next.tick && g.end.Equal(next.first) && g.first.SameFamily(next.first)
}

// gapsAbove returns the position of the first gap that ends above a key.
func (s *shelf) gapsAbove(key layout.Key) int {
	return sort.Search(len(s.gaps), func(i int) bool { return s.gaps[i].end.Compare(key) > 0 })
}

// skip returns the first key from one on that no gap rules out at a tick. That may be of the next family.
// The store has reached settled.
func (o *order) skip(from layout.Key, at, settled Tick) layout.Key {
	s := o.shelfOf(from)
	s.Lock()
	defer s.Unlock()
	first := s.gapsAbove(from)
	end := first
	reached := from
	for ; end < len(s.gaps) && s.gaps[end].first.SameFamily(from) && s.gaps[end].first.Compare(reached) <= 0 && s.gaps[end].tick <= at; end++ {
		reached = s.gaps[end].end
	}
	if end-first > 1 {
		o.replaceGaps(s, first, end, joined(s.gaps[first:end], settled)...)
	}
	return reached
}

// joined makes one of the gaps that touch and serve the same views, in place.
func joined(gaps []gap, settled Tick) []gap {
	kept := gaps[:0]
	for _, g := range gaps {
		if g.tick <= settled {
			g.tick = 0
		}
		last := len(kept) - 1
		if last >= 0 && kept[last].continuesInto(g) {
			kept[last].end = g.end
		} else {
			kept = append(kept, g)
		}
	}
	return kept
}

func (o *order) replaceGaps(s *shelf, first, end int, with ...gap) {
	before := len(s.gaps)
	with = slices.DeleteFunc(with, func(g gap) bool { return g.first.Compare(g.end) >= 0 })
	s.gaps = slices.Replace(s.gaps, first, end, with...)
	switch {
	case len(s.gaps) == 0:
		s.gaps = nil
	case len(s.gaps) > maxGapsOnShelf:
		// Most scans begin at the front of a family.
		s.gaps = slices.Delete(s.gaps, maxGapsOnShelf/2, len(s.gaps))
	}
	o.gaps.Add(int64(len(s.gaps) - before))
}

// revive takes out of its gap a key that the open round has deleted and then put again, which is no new change for add to see.
func (o *order) revive(c *change) {
	c.shelf.Lock()
	defer c.shelf.Unlock()
	o.split(c.shelf, c.key)
}

// split takes a key that has been added out of its gap. The caller has the shelf's lock.
func (o *order) split(s *shelf, key layout.Key) {
	at := s.gapsAbove(key)
	if at == len(s.gaps) || s.gaps[at].first.Compare(key) > 0 {
		return
	}
	whole := s.gaps[at]
	key = key.Clone()
	o.replaceGaps(s, at, at+1, gap{whole.first, key, whole.tick}, gap{key.Successor(), whole.end, whole.tick})
}

// addGap takes what a scan has found at a tick. Its pin must keep the changes after that.
func (o *order) addGap(found gap, at Tick) {
	const mostSplits = 256
	if o.gaps.Load() > maxGaps {
		o.forgetGaps()
	}
	found.first = found.first.Clone()
	found.end = found.end.Clone()
	s := o.shelfOf(found.first)
	s.Lock()
	defer s.Unlock()
	var end *layout.Key
	if found.end.SameFamily(found.first) {
		end = &found.end
	}
	later := s.from(found.first, end, mostSplits, at)
	if len(later) == mostSplits {
		found.end = later[mostSplits-1].Key.Successor()
	}
	o.fillBetweenGaps(s, found)
	for _, added := range later {
		o.split(s, added.Key)
	}
}

// fillBetweenGaps leaves the gaps that are there, since they may serve older views.
func (o *order) fillBetweenGaps(s *shelf, found gap) {
	first := s.gapsAbove(found.first)
	end := first
	// A long walk tells of its gap a window at a time.
	if first > 0 && s.gaps[first-1].continuesInto(found) {
		first--
		found.first = s.gaps[first].first
	}
	var filled []gap
	for ; end < len(s.gaps) && s.gaps[end].first.Compare(found.end) < 0; end++ {
		filled = append(filled, gap{found.first, s.gaps[end].first, found.tick}, s.gaps[end])
		found.first = s.gaps[end].end
	}
	o.replaceGaps(s, first, end, append(filled, found)...)
}

func (o *order) forgetGaps() {
	for i := range o.shelves {
		s := &o.shelves[i]
		s.Lock()
		o.replaceGaps(s, 0, len(s.gaps))
		s.Unlock()
	}
}
