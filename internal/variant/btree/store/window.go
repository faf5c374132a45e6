package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"

	"ledgerline/internal/core/variant"
)

// A window is some adjacent leaves in each layer of a branch, seen through its buffer.
type window struct {
	*contents
	// It shows the keys from low up to but not including high, which is nil if there is no end.
	low, high []byte
	// spans has the leaves in which those are, by layer. A layer may be left out.
	spans [maxLayers]span
	// showsDeletions is for making a patch, which must go on hiding what the layers below it have.
	showsDeletions bool
	// passed counts the deletions that the last walk through it has passed over.
	passed int
}

// A span is an extent's leaves from first up to but not including end.
type span struct {
	extent     *extent
	first, end int
	// blocks has those leaves, once they have been read.
	blocks []byte
}

func (s *span) leaf(i int) ([]byte, error) { return s.extent.leaf(s.blocks, s.first, i) }

// spareChanges is how many more buffered changes a window may have than the records that are wanted of it.
const spareChanges = 256

// windowFrom returns a window that begins at low. It ends at high, at the end of the
// branch or after about so many records, deleted or not, whichever comes first.
func (t *Tree) windowFrom(low, high []byte, records int) window {
	b, branchHigh := t.level.Load().find(low)
	w := window{contents: b.contents.Load(), low: low, high: lesser(high, branchHigh)}
	w.high = lesser(w.high, w.buffer.keyAfter(low, records+spareChanges))
	var group uint64
	isOneGroup := w.depth > 1 && isWithinAGroup(low, high)
	if isOneGroup {
		group = t.secret.hash(low[:groupBytes])
	}
	for i, e := range w.layers() {
		if i > 0 && isOneGroup && !e.filter.mayHold(group) {
			continue
		}
		first := e.index.find(low)
		w.spans[i] = span{extent: e, first: first}
		// The first leaf may have nothing that is wanted, and the last is needed only in part.
		enough := first + 2 + records*e.index.leaves()/e.records
		if enough < e.index.leaves() && (w.high == nil || enough <= e.index.find(w.high)) {
			w.high = e.index.fence(enough)
			w.spans[i].end = enough
		}
	}
	for i, e := range w.layers() {
		s := &w.spans[i]
		if s.extent == nil {
			continue
		}
		s.end = cmp.Or(s.end, e.index.leaves())
		if w.high != nil {
			s.end = min(s.end, max(e.index.find(w.high), s.first)+1)
		}
		if i > 0 {
			b.patchReads.Add(1)
		}
	}
	return w
}

// A group is the keys that share their first groupBytes, a table and a number: the entries of a directory, or the backlinks of a file.
const groupBytes = 9

// isWithinAGroup reports whether all the keys from low up to but not including high belong to one.
func isWithinAGroup(low, high []byte) bool {
	if len(low) < groupBytes || len(high) < groupBytes || low[0] != high[0] {
		return false
	}
	first, last := binary.BigEndian.Uint64(low[1:]), binary.BigEndian.Uint64(high[1:])
	return first == last || len(high) == groupBytes && last-first == 1
}

// lesser returns the lower of two ends, of which nil is the highest.
func lesser(a, b []byte) []byte {
	if a == nil || b != nil && bytes.Compare(b, a) < 0 {
		return b
	}
	return a
}

// isStale says that the blocks may have been written again before they were read.
func (w *window) isStale() bool {
	for i := range w.spans {
		e := w.spans[i].extent
		if e != nil && e.reclaimed.Load() {
			return true
		}
	}
	return false
}

// each yields the window's records until yield returns false.
func (w *window) each(yield func(*row) bool) error { return w.eachOrRun(yield, nil) }

// eachOrRun is each, but lets takeRun, if that is not nil, take some of what follows a record in its leaf, up to the next change.
func (w *window) eachOrRun(yield func(*row) bool, takeRun func(r *row, rest, until []byte) []byte) error {
	changes := walks.Get().(*pendingChanges)
	defer changes.release()
	changes.begin(w)
	defer func() { w.passed = changes.passed }()
	r := rows.Get().(*row)
	defer r.release()
	base := &w.spans[0]
	for i := base.first; i < base.end; i++ {
		leaf, err := base.leaf(i)
		if err != nil {
			return err
		}
		var low []byte
		if i == base.first {
			low = w.low
		}
		for rest, found := r.seek(leaf, low); found; rest, found = r.next(rest) {
			if i == base.end-1 && w.high != nil && bytes.Compare(r.key, w.high) >= 0 {
				break
			}
			superseded, more := false, true
			if changes.upcoming != nil {
				superseded, more = changes.yieldThrough(r.key, yield)
			}
			if !more || changes.err != nil {
				return changes.err
			}
			if superseded {
				continue
			}
			if !yield(r) {
				return nil
			}
			if takeRun != nil {
				rest = takeRun(r, rest, changes.upcomingKey())
			}
		}
	}
	changes.yieldThrough(nil, yield)
	return changes.err
}

// readWindows reads the leaves of all the windows at once. Their memory is lent until release is called.
func (t *Tree) readWindows(windows []window) (release func(), err error) {
	reads := make([]variant.Read, 0, len(windows))
	spans := make([]*span, 0, 2*warmBatch)
	sizes := make([]int, 0, 2*warmBatch)
	for i := range windows {
		for j := range windows[i].spans {
			if s := &windows[i].spans[j]; s.first < s.end {
				offset, blocks := s.extent.read(s.first, s.end)
				reads = append(reads, variant.Read{Offset: offset})
				spans = append(spans, s)
				sizes = append(sizes, blocks)
			}
		}
	}
	release, err = t.readAll(reads, func(i int) int { return sizes[i] })
	for i, s := range spans {
		s.blocks = reads[i].Into[:reads[i].Filled]
	}
	return release, err
}

// readAll makes reads that have only their offsets, into memory that is lent until release is called.
func (t *Tree) readAll(reads []variant.Read, blocksOf func(i int) int) (release func(), err error) {
	if len(reads) == 0 {
		return func() {}, nil
	}
	total := 0
	for i := range reads {
		total += blocksOf(i)
	}
	memory, release := t.borrow(total)
	for i := range reads {
		length := blocksOf(i) * blockBytes
		reads[i].File = t.leaves
		reads[i].Into = memory[:length]
		memory = memory[length:]
	}
	return release, t.reader.Read(reads)
}

// borrow lends aligned memory.
func (t *Tree) borrow(blocks int) (memory []byte, release func()) {
	class := bits.Len(uint(blocks - 1))
	lent, _ := t.scratch[class].Get().(*[]byte)
	if lent == nil {
		lent = new(t.reader.Buffer(1 << class))
	}
	return (*lent)[:blocks*blockBytes], func() { t.scratch[class].Put(lent) }
}
