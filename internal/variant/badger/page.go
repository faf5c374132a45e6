package badger

import (
	"bytes"
	"encoding/binary"
	"iter"
	"sort"

	"ledgerline/internal/record"
)

// run is a sorted batch that can be searched: the batch, then the offset of each
// change, then their number, as little-endian 32-bit words. A nil run is empty.
type run []byte

const wordBytes = 4

func (r run) word(fromEnd int) int {
	return int(binary.LittleEndian.Uint32(r[len(r)-wordBytes*fromEnd:]))
}

func (r run) count() int {
	if len(r) == 0 {
		return 0
	}
	return r.word(1)
}

// tail returns the changes from the i-th on.
func (r run) tail(i int) record.Batch {
	n := r.count()
	if i >= n {
		return nil
	}
	return record.Batch(r[r.word(1+n-i) : len(r)-wordBytes*(n+1)])
}

// from returns the changes whose keys are not below key.
func (r run) from(key []byte) record.Batch {
	return r.tail(sort.Search(r.count(), func(i int) bool {
		c, _, _ := r.tail(i).Next()
		return bytes.Compare(c.Key, key) >= 0
	}))
}

// is reports whether two runs are the same memory.
func (r run) is(other run) bool {
	return len(r) == len(other) && (len(r) == 0 || &r[0] == &other[0])
}

// runBuilder makes runs from ascending changes.
type runBuilder struct {
	changes record.Batch
	offsets []byte
}

// add appends one change in its encoded form.
func (b *runBuilder) add(encoded []byte) {
	b.offsets = binary.LittleEndian.AppendUint32(b.offsets, uint32(len(b.changes)))
	b.changes = append(b.changes, encoded...)
}

// finish returns the run in memory of its own, and starts the next.
func (b *runBuilder) finish() run {
	b.offsets = binary.LittleEndian.AppendUint32(b.offsets, uint32(len(b.offsets)/wordBytes))
	r := bytes.Join([][]byte{b.changes, b.offsets}, nil)
	b.changes, b.offsets = b.changes[:0], b.offsets[:0]
	return r
}

// overlaid yields the changes of two sorted batches in order, each with its
// encoding. Where both have a key, only the newer change is yielded.
func overlaid(older, newer record.Batch) iter.Seq2[*record.Change, []byte] {
	return func(yield func(*record.Change, []byte) bool) {
		o, olderRest, hasOlder := older.Next()
		n, newerRest, hasNewer := newer.Next()
		for hasOlder || hasNewer {
			order := -1
			if !hasOlder {
				order = 1
			} else if hasNewer {
				order = bytes.Compare(o.Key, n.Key)
			}
			if order < 0 && !yield(&o, older[:len(older)-len(olderRest)]) ||
				order >= 0 && !yield(&n, newer[:len(newer)-len(newerRest)]) {
				return
			}
			if order <= 0 {
				older = olderRest
				o, olderRest, hasOlder = older.Next()
			}
			if order >= 0 {
				newer = newerRest
				n, newerRest, hasNewer = newer.Next()
			}
		}
	}
}

// page is a reader's copy of the records from fence up to end. An empty end
// means that there is no later page. Its memory is reused, except the patch's.
type page struct {
	fence, end []byte
	records    run
	patch      run
	address    address // of the records
	buffer     []byte  // holds the records
}

func (p *page) spans(key []byte) bool {
	return bytes.Compare(p.fence, key) <= 0 && (len(p.end) == 0 || bytes.Compare(key, p.end) < 0)
}

func (p *page) get(key []byte) (value []byte, found bool) {
	for _, r := range [...]run{p.patch, p.records} {
		if c, _, ok := r.from(key).Next(); ok && bytes.Equal(c.Key, key) {
			return c.Value, !c.Deleted
		}
	}
	return nil, false
}

// from yields the records whose keys are not below start.
func (p *page) from(start []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for c := range overlaid(p.records.from(start), p.patch.from(start)) {
			if !c.Deleted && !yield(c.Key, c.Value) {
				return
			}
		}
	}
}
