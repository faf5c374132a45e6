package bolt

import (
	"bytes"
	"iter"
	"slices"
)

// lister is a reader's scratch space for names.
type lister struct {
	start       []byte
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
		l.merger.reset()
		l.seekOverlay(k, r.m.overlay.layers.Load().through(r.m.stamps.ofInode(number)))
		v := r.m.store.pin()
		defer r.m.store.unpin(v)
		hash := hashKey(l.start[:prefixBytes])
		r.fail(l.seekRuns(v.since(r.m.store.recency.last(hash)), hash))
		for c := l.merger.next(); c != nil && bytes.HasPrefix(c.Key, l.start[:prefixBytes]); c = l.merger.next() {
			if c.Deleted {
				continue
			}
			if count--; !yield(c.Key[prefixBytes:], c.Value) || count == 0 {
				break
			}
		}
		r.fail(l.merger.err)
	}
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

// seekRuns adds the runs that may hold the prefix with this hash.
func (l *lister) seekRuns(runs []*run, hash uint64) error {
	l.runCursors = slices.Grow(l.runCursors[:0], len(runs))[:len(runs)]
	for i, r := range runs {
		may, err := r.mayHoldNames(l.start, hash)
		if err != nil {
			return err
		}
		if may {
			l.runCursors[i].seek(r, l.start)
			l.merger.add(&l.runCursors[i])
		}
	}
	return nil
}
