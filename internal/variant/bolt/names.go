package bolt

import (
	"bytes"
	"errors"
	"iter"
	"slices"

	"ledgerline/internal/core/record"
)

// lister is a reader's scratch space for names.
type lister struct {
	start       []byte
	prefixHash  uint64 // of start
	merger      merger
	refs        []itemRef
	itemCursors []itemCursor
	runCursors  []runCursor
}

// names yields, ascending, the names after the given one and their values among
// a directory's entries or an inode's xattrs. Both last for one step only.
//
// count is how many the inode says it has. Once all are seen, there is no need
// to wade through the deletions that may follow.
func (r *reader) names(table byte, number uint64, after string, count uint64) iter.Seq2[[]byte, []byte] {
	return func(yield func(name, value []byte) bool) {
		if count == 0 {
			return
		}
		l, k := &r.lister, recordKey{table, number, after}
		l.start = append(k.append(l.start[:0]), 0)
		l.prefixHash = hashKey(l.start[:prefixBytes])
		l.merger.reset()
		l.seekOverlay(k, r.m.overlay.layers.Load().through(r.m.stamps.ofInode(number)))
		v := r.m.store.pin()
		defer r.m.store.unpin(v)
		r.fail(l.seekStore(r.m.store, v))
		deletions := 0
		for c := l.next(); c != nil; c = l.next() {
			if c.Deleted {
				deletions++
			} else if count--; !yield(c.Key[prefixBytes:], c.Value) || count == 0 {
				break
			}
		}
		if r.fail(l.merger.err); deletions >= minCleared {
			r.fail(l.clear(r.m.store, v))
		}
	}
}

// next returns the next change that has the prefix of l.start, or nil.
func (l *lister) next() *record.Change {
	if c := l.merger.next(); c != nil && bytes.HasPrefix(c.Key, l.start[:prefixBytes]) {
		return c
	}
	return nil
}

func (l *lister) seekOverlay(k recordKey, generations []*generation) {
	l.itemCursors, l.refs = l.itemCursors[:0], l.refs[:0]
	for _, g := range generations {
		newer, older := g.sortFamily(k, l.refs[len(l.refs):])
		l.refs = append(l.refs, newer...)
		l.itemCursors = append(l.itemCursors, g.seek(newer, l.start), g.seek(older, l.start))
	}
	for i := range l.itemCursors {
		l.merger.add(&l.itemCursors[i])
	}
}

// seekStore adds the store's runs, and a clearing if there is one.
func (l *lister) seekStore(s *store, v *view) error {
	runs := v.since(s.recency.last(l.prefixHash))
	l.runCursors = slices.Grow(l.runCursors[:0], len(runs)+1)
	c := s.clearings.find(v, l.start, l.prefixHash)
	if c == nil {
		return l.seekRuns(runs, l.start)
	}
	newer := 0
	for newer < len(runs) && runs[newer].newest > c.asOf {
		newer++
	}
	return errors.Join(l.seekRuns(runs[:newer], l.start), l.seekRuns([]*run{c.remains}, l.start), l.seekRuns(runs[newer:], c.end))
}

// seekRuns adds those of runs that may have the prefix from start on.
func (l *lister) seekRuns(runs []*run, start []byte) error {
	for _, r := range runs {
		may, err := r.mayHoldNames(start, l.prefixHash)
		if err != nil {
			return err
		}
		if may {
			l.runCursors = l.runCursors[:len(l.runCursors)+1]
			c := &l.runCursors[len(l.runCursors)-1]
			c.seek(r, start)
			l.merger.add(c)
		}
	}
	return nil
}
