package txn

import (
	"slices"
	"sort"

	"ledgerline/internal/variant/lsm/layout"
)

const (
	// leastGap is how many deleted records in a row are worth remembering.
	leastGap = 32
	// Beyond these bounds the gaps of a shelf, or all, are forgotten. Scans then step over deletions again, which makes the tree merge them away.
	maxGapsOnShelf = 1 << 11
	maxGaps        = 1 << 15
)

// gap is keys of one family where a scan found only deleted records, so that later scans need not step over them.
// From its tick through the last that has been sorted, there is no record from its first key up to but not including its end.
type gap struct {
	first, end layout.Key
	tick       Tick
}

// gapsAbove returns the position of the first gap that ends above a key.
func (s *shelf) gapsAbove(key layout.Key) int {
	return sort.Search(len(s.gaps), func(i int) bool { return s.gaps[i].end.Compare(key) > 0 })
}

// skip returns the first key from one on that no gap rules out at a tick. That may be of the next family.
// No view is older than settled, so gaps from before then that touch can be joined.
func (o *order) skip(from layout.Key, at, settled Tick) layout.Key {
	s := o.shelfOf(from)
	s.Lock()
	defer s.Unlock()
	first := s.gapsAbove(from)
	end := first
	var latest Tick
	for ; end < len(s.gaps) && s.gaps[end].first.SameFamily(from) && s.gaps[end].first.Compare(from) <= 0 && s.gaps[end].tick <= at; end++ {
		latest = max(latest, s.gaps[end].tick)
		from = s.gaps[end].end
		if !from.SameFamily(s.gaps[end].first) {
			return from
		}
	}
	if end-first > 1 && latest <= settled {
		o.replaceGaps(s, first, end, gap{s.gaps[first].first, from, latest})
	}
	return from
}

func (o *order) replaceGaps(s *shelf, first, end int, with ...gap) {
	with = slices.DeleteFunc(with, func(g gap) bool { return g.first.Compare(g.end) >= 0 })
	o.gaps.Add(int64(len(with) - (end - first)))
	s.gaps = slices.Replace(s.gaps, first, end, with...)
	if len(s.gaps) == 0 || len(s.gaps) > maxGapsOnShelf {
		o.gaps.Add(-int64(len(s.gaps)))
		s.gaps = nil
	}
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

// addGap takes what a view has found. Its pin must keep the changes after the gap's tick.
func (o *order) addGap(found gap) {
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
	later := s.from(found.first, end, mostSplits, found.tick)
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
