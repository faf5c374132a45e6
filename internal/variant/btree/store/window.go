package store

import (
	"bytes"
	"math/bits"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
)

// A window is some adjacent leaves of a branch, seen through its buffer.
type window struct {
	*contents
	// It shows the keys from low up to but not including high, which is nil if there is no end.
	low, high []byte
	// Those are all in the leaves from first up to but not including end.
	first, end int
	// blocks has those leaves, once they have been read.
	blocks []byte
	// passed counts the deletions that the last walk through it has passed over.
	passed int
}

// spareChanges is how many more buffered changes a window may have than the records that are wanted of it.
const spareChanges = 256

// windowFrom returns a window that begins at low. It ends at high, at the end of the
// branch or after about so many records, deleted or not, whichever comes first.
func (t *Tree) windowFrom(low, high []byte, records int) window {
	b, branchHigh := t.level.Load().find(low)
	w := window{contents: b.contents.Load(), low: low, high: lesser(high, branchHigh)}
	w.high = lesser(w.high, w.buffer.keyAfter(low, records+spareChanges))
	if w.extent == nil {
		return w
	}
	index := w.extent.index
	w.first = index.find(low)
	w.end = index.leaves()
	if w.high != nil {
		w.end = max(index.find(w.high), w.first) + 1
	}
	// The first leaf may have nothing that is wanted, and the last is needed only in part.
	enough := w.first + 2 + records*index.leaves()/w.extent.records
	if enough < w.end {
		w.end = enough
		w.high = index.fence(enough)
	}
	return w
}

// lesser returns the lower of two ends, of which nil is the highest.
func lesser(a, b []byte) []byte {
	if a == nil || b != nil && bytes.Compare(b, a) < 0 {
		return b
	}
	return a
}

// isStale says that the blocks may have been written again before they were read.
func (w *window) isStale() bool { return w.extent != nil && w.extent.reclaimed.Load() }

// each yields the window's records until yield returns false.
func (w *window) each(yield func(*row) bool) error { return w.eachOrRun(yield, nil) }

// eachOrRun is each, but lets takeRun, if that is not nil, take some of what follows a record in its leaf, up to the next change.
func (w *window) eachOrRun(yield func(*row) bool, takeRun func(r *row, rest, until []byte) []byte) error {
	changes := w.changes()
	defer func() { w.passed = changes.passed }()
	r := rows.Get().(*row)
	defer r.release()
	for i := w.first; i < w.end; i++ {
		leaf, err := w.extent.leaf(w.blocks, w.first, i)
		if err != nil {
			return err
		}
		var low []byte
		if i == w.first {
			low = w.low
		}
		for rest, found := r.seek(leaf, low); found; rest, found = r.next(rest) {
			if i == w.end-1 && w.high != nil && bytes.Compare(r.key, w.high) >= 0 {
				break
			}
			superseded, more := false, true
			if changes.next < changes.end {
				superseded, more = changes.yieldThrough(r.key, yield)
			}
			if more && !superseded {
				more = yield(r)
			}
			if !more {
				return nil
			}
			if takeRun != nil && !superseded {
				rest = takeRun(r, rest, changes.upcoming.Key)
			}
		}
	}
	changes.yieldThrough(nil, yield)
	return nil
}

// pendingChanges is what is left of a window's part of the buffer.
type pendingChanges struct {
	buffer    *buffer
	next, end int
	// upcoming is the change at next. Its key is nil if it has not been looked at.
	upcoming record.Change
	row      row
	// The changes before warmed have been asked for.
	warmed int
	// passed counts the deletions before next.
	passed int
}

func (w *window) changes() pendingChanges {
	p := pendingChanges{buffer: &w.buffer, end: len(w.buffer.order)}
	p.next, _ = w.buffer.seek(0, w.low)
	if w.high != nil {
		p.end, _ = w.buffer.seek(p.next, w.high)
	}
	p.warmed = p.next
	p.warm()
	return p
}

func (p *pendingChanges) warm() {
	for ; p.warmed < min(p.next+changesAhead, p.end); p.warmed++ {
		p.buffer.warm(p.warmed, usualChangeBytes)
	}
}

// yieldThrough yields the buffered records up to and including a key, or all if that is nil.
func (p *pendingChanges) yieldThrough(key []byte, yield func(*row) bool) (hadKey, more bool) {
	for p.next < p.end && !hadKey {
		if p.upcoming.Key == nil {
			p.warm()
			p.upcoming = p.buffer.at(p.next)
		}
		order := bytes.Compare(p.upcoming.Key, key)
		if key != nil && order > 0 {
			break
		}
		hadKey = order == 0
		change := p.upcoming
		p.next++
		p.passed += deletionsIn(change)
		p.upcoming.Key = nil
		p.row.key = change.Key
		p.row.tail = change.Value
		if !change.Deleted && !yield(&p.row) {
			return hadKey, false
		}
	}
	return hadKey, true
}

// readWindows reads the leaves of all the windows at once. Their memory is lent until release is called.
func (t *Tree) readWindows(windows []window) (release func(), err error) {
	reads := make([]variant.Read, 0, len(windows))
	readers := make([]int, 0, warmBatch)
	sizes := make([]int, 0, warmBatch)
	for i := range windows {
		if w := &windows[i]; w.first < w.end {
			offset, blocks := w.extent.read(w.first, w.end)
			reads = append(reads, variant.Read{Offset: offset})
			readers = append(readers, i)
			sizes = append(sizes, blocks)
		}
	}
	release, err = t.readAll(reads, func(i int) int { return sizes[i] })
	for i, reader := range readers {
		windows[reader].blocks = reads[i].Into[:reads[i].Filled]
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
