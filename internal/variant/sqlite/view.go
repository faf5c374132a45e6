package sqlite

import (
	"bytes"
	"slices"
	"sync"

	"ledgerline/internal/core/record"
)

// span is the keys from start up to but not including end. A nil end is no end.
type span struct{ start, end []byte }

func (s span) reaches(key []byte) bool { return s.end == nil || bytes.Compare(key, s.end) < 0 }

func (s span) intersect(other span) span {
	if bytes.Compare(other.start, s.start) > 0 {
		s.start = other.start
	}
	if other.end != nil && s.reaches(other.end) {
		s.end = other.end
	}
	return s
}

// shelf holds the keys from its start to the next shelf's. Its runs are newest
// first, and the last, its base, has no deletions and no filter.
type shelf struct {
	start []byte
	runs  []*run
}

// layout is what one version of the catalog says. It is immutable. There is at
// least one shelf, and the first starts at the empty key.
type layout struct {
	checkpoint uint64
	shelves    []shelf
	fences          // the starts of the shelves
	residents  *run // the resident tables, or nil if they are empty

	// users counts the views that may still read the runs.
	users sync.WaitGroup
}

// setShelves lets the keys of a shelf that has vanished fall to a neighbour.
func (l *layout) setShelves(shelves []shelf) {
	if l.shelves = shelves; len(shelves) == 0 {
		l.shelves = []shelf{{}}
	}
	l.shelves[0].start = nil
	for _, s := range l.shelves {
		l.addFence(s.start)
	}
	l.index()
}

func (l *layout) span(shelf int) span {
	s := span{start: l.shelves[shelf].start}
	if shelf+1 < len(l.shelves) {
		s.end = l.shelves[shelf+1].start
	}
	return s
}

// runs returns all the runs by their numbers.
func (l *layout) runs() map[uint64]*run {
	all := map[uint64]*run{}
	for _, s := range l.shelves {
		for _, r := range s.runs {
			all[r.id] = r
		}
	}
	if l.residents != nil {
		all[l.residents.id] = l.residents
	}
	return all
}

// view is the tables that are not resident, at one moment. Reading it takes no
// lock that a writer holds.
type view struct {
	drafts []*draft // newest first
	// sieves have the keys of all the drafts between them, and so spare most lookups
	// the drafts' own filters. The first is for the fresh drafts, and if a flush is
	// under way a second is for the frozen.
	sieves []filter
	*layout
}

func (v view) release() { v.users.Done() }

// drafted returns the newest change to key among the drafts.
func (v *view) drafted(key []byte, h keyHash) (c record.Change, found bool) {
	if !slices.ContainsFunc(v.sieves, func(f filter) bool { return f.admits(h) }) {
		return c, false
	}
	for _, d := range v.drafts {
		if !d.filter.admits(h) {
			continue
		}
		if c, _, ok := d.from(key).Next(); ok && bytes.Equal(c.Key, key) {
			return c, true
		}
	}
	return c, false
}

// get appends the value of key to dst.
func (v view) get(dst, key []byte, s *search) (_ []byte, exists bool, err error) {
	s.uncached = false
	h := hashKey(key)
	if c, found := v.drafted(key, h); found {
		return append(dst, c.Value...), !c.Deleted, nil
	}
	for _, r := range v.shelves[v.partFor(key)].runs {
		if !r.filter.admits(h) {
			continue
		}
		if dst, exists, known, err := r.find(dst, key, h, s); known || err != nil {
			return dst, exists, err
		}
	}
	return dst, false, nil
}

// scan yields the records in keys, and reports whether yield wanted them all. It
// reads only the drafts and runs whose filters are of interest.
func (v view) scan(m *merger, keys span, interests func(filter) bool, yield func(key, value []byte) bool) (bool, error) {
	defer m.reset()
	for i := v.partFor(keys.start); i < len(v.shelves) && keys.reaches(v.shelves[i].start); i++ {
		part := keys.intersect(v.span(i))
		m.reset()
		for _, d := range v.drafts {
			if interests(d.filter) {
				m.addBatch(d.from(part.start))
			}
		}
		for _, r := range v.shelves[i].runs {
			if interests(r.filter) {
				m.addRun(r, part.start)
			}
		}
		if more, err := drain(m, part, yield); !more {
			return false, err
		}
	}
	return true, nil
}

func everyFilter(filter) bool { return true }

func drain(m *merger, keys span, yield func(key, value []byte) bool) (more bool, err error) {
	var c *record.Change
	for {
		if c, err = m.next(); c == nil || !keys.reaches(c.Key) {
			return err == nil, err
		}
		if !c.Deleted && !yield(c.Key, c.Value) {
			return false, nil
		}
	}
}
