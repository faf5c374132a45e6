package bolt

import (
	"bytes"
	"slices"
	"sync/atomic"
)

const (
	// minCleared is the number of deletions that a listing steps over before it is
	// worth sparing the next one that.
	minCleared       = 512
	maxClearingBytes = 16 << 10
	clearingPlaces   = 64
	clearingsInPlace = 16
)

// Deletions stay in the runs until a merge reaches the oldest, and a listing has to
// step over each. A clearing is what remained of a stretch of one directory after
// some batch. Within that stretch it stands in for all runs that have nothing newer.
//
// Later changes hide it as they would hide those runs, so it stays true until a
// merge drops a later deletion.
type clearing struct {
	start, end []byte // the stretch, without end
	asOf       batchNumber
	remains    *run
}

// clearings holds the latest few clearings, by the hash of their prefix.
type clearings [clearingPlaces]atomic.Pointer[[]*clearing]

// find returns the usable clearing around start that reaches furthest, or nil.
func (t *clearings) find(v *view, start []byte, hash uint64) (best *clearing) {
	if list := t[hash%clearingPlaces].Load(); list != nil {
		for _, c := range *list {
			usable := c.asOf >= v.purged && bytes.Compare(c.start, start) <= 0 && bytes.Compare(start, c.end) < 0
			if usable && (best == nil || bytes.Compare(c.end, best.end) > 0) {
				best = c
			}
		}
	}
	return best
}

// add drops the clearings that begin within the new one, so that each stretch has
// only its latest. If it loses a race, some listing will make its clearing again.
func (t *clearings) add(c *clearing, hash uint64) {
	list := []*clearing{c}
	if old := t[hash%clearingPlaces].Load(); old != nil {
		list = append(list, *old...)
	}
	list = slices.DeleteFunc(list, func(other *clearing) bool {
		return other != c && bytes.Compare(other.start, c.end) < 0 && bytes.Compare(c.start, other.start) <= 0
	})
	list = list[:min(len(list), clearingsInPlace)]
	t[hash%clearingPlaces].Store(&list)
}

// clear reads the store from l.start on once more, and leaves a clearing if that
// still meets many deletions.
func (l *lister) clear(s *store, v *view) error {
	l.merger.reset()
	if err := l.seekStore(s, v); err != nil {
		return err
	}
	var remains runBuilder
	c := &clearing{start: slices.Clone(l.start), end: appendKey(nil, l.start[0], keyNumber(l.start)+1, ""), asOf: v.added}
	room, cleared := maxClearingBytes, 0
	for change := l.next(); change != nil; change = l.next() {
		if change.Deleted {
			cleared++
		} else if room -= len(change.Key) + len(change.Value); room >= 0 {
			remains.put(change)
		} else {
			c.end = slices.Clone(change.Key)
			break
		}
	}
	if c.remains = remains.finish(); cleared >= minCleared && l.merger.err == nil {
		s.clearings.add(c, l.prefixHash)
	}
	return l.merger.err
}
