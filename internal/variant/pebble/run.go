package pebble

import (
	"bytes"
	"iter"
	"sort"

	"ledgerline/internal/core/record"
)

// runPageBytes is the size beyond which a page of a run takes no more records.
const runPageBytes = 30 << 10

// A run is a sorted table in memory: ascending pages, none of them empty or
// holding a deletion. Neither a run nor a page ever changes, so a snapshot is a
// copy of the slice header, and the collector has no pointers to follow.
type run []record.Batch

func firstKeyOf(page record.Batch) []byte {
	c, _, _ := page.Next()
	return c.Key
}

// cutBefore splits a sorted batch at its first key that is not below key.
func cutBefore(b record.Batch, key []byte) (before, from record.Batch) {
	from = b
	for c, rest, ok := b.Next(); ok && bytes.Compare(c.Key, key) < 0; c, rest, ok = rest.Next() {
		from = rest
	}
	return b[:len(b)-len(from)], from
}

// merged returns r with sorted changes applied. It shares untouched pages with r.
func (r run) merged(changes record.Batch) run {
	if len(changes) == 0 {
		return r
	}
	b := runBuilder{pages: make(run, 0, len(r)+1)}
	for i := 0; i+1 < len(r); i++ {
		var within record.Batch
		within, changes = cutBefore(changes, firstKeyOf(r[i+1]))
		b.merge(r[i], within)
	}
	var last record.Batch
	if len(r) > 0 {
		last = r[len(r)-1]
	}
	b.merge(last, changes)
	b.closePage()
	return b.pages
}

type runBuilder struct {
	pages run
	open  record.Batch // scratch space for the page being filled
}

func (b *runBuilder) merge(page, changes record.Batch) {
	if len(changes) == 0 && len(b.open) == 0 {
		b.pages = append(b.pages, page)
		return
	}
	for c := range changes.All() {
		var before record.Batch
		before, page = cutBefore(page, c.Key)
		b.open = append(b.open, before...)
		if old, rest, ok := page.Next(); ok && bytes.Equal(old.Key, c.Key) {
			page = rest
		}
		if !c.Deleted {
			b.open.Put(c.Key, c.Value)
		}
		if len(b.open) >= runPageBytes {
			b.closePage()
		}
	}
	// A small remainder joins the next page, so that pages do not dwindle.
	if b.open = append(b.open, page...); len(b.open) >= runPageBytes/4 {
		b.closePage()
	}
}

func (b *runBuilder) closePage() {
	if len(b.open) > 0 {
		b.pages, b.open = append(b.pages, bytes.Clone(b.open)), b.open[:0]
	}
}

// scan yields the records in [start, end), and reports whether yield wants more.
func (r run) scan(start, end []byte, yield func(key, value []byte) bool) bool {
	after := sort.Search(len(r), func(i int) bool { return bytes.Compare(firstKeyOf(r[i]), start) > 0 })
	for key, value := range r[max(after-1, 0):].all() {
		if end != nil && bytes.Compare(key, end) >= 0 {
			break
		}
		if bytes.Compare(key, start) >= 0 && !yield(key, value) {
			return false
		}
	}
	return true
}

func (r run) all() iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for _, page := range r {
			for c, rest, ok := page.Next(); ok; c, rest, ok = rest.Next() {
				if !yield(c.Key, c.Value) {
					return
				}
			}
		}
	}
}

func (r run) count() (n int) {
	for range r.all() {
		n++
	}
	return n
}
