package badger

import (
	"bytes"
	"math/rand/v2"
	"os"

	"ledgerline/internal/record"
)

// These keep a commit short, and within Badger's limits. A fold that would make
// more pieces makes larger ones, which are cut at their next fold.
const (
	maxFoldPieces   = 32
	maxJoined       = 8
	commitKeyBytes  = 12 << 10
	keyOverhead     = 40 // what a write adds to its fence, at least
	commitBytes     = 2 << 20
	keptBufferBytes = 16 << 20
)

// writer takes patches to the disk. A patch is either merged into its chapter's
// delta, or folded with that into a new base. Bases and deltas are in different
// engines, so that what shares a file of a log turns to garbage at about the same time.
//
// A fold is committed before the removal of its delta. A delta that a crash left
// behind is told by its serial.
type writer struct {
	*store
	merger  merger
	builder runBuilder
	merged  record.Batch

	// What follows is the next commit.
	baseWrites, deltaWrites []write
	successors              [][]*chapter // each in place of the chapters with its span
	keyBytes, valueBytes    int
}

func (w *writer) add(writes *[]write, one write) {
	*writes = append(*writes, one)
	w.keyBytes, w.valueBytes = w.keyBytes+keyOverhead+len(one.fence), w.valueBytes+len(one.value)
}

// freeze sets aside the patch of the chapter that spans key, and appends the
// chapter's changes to merged: all its records, or only those that are not in its base.
func (w *writer) freeze(key []byte, withBase bool) (*chapter, error) {
	c := w.index.edit(key, func(c *chapter) { c.frozen, c.fresh = new(c.fresh), patch{} })
	w.merger.begin(c.fence)
	w.merger.addPatch(c.frozen, c.skip)
	w.merger.addRun(&c.delta)
	if withBase {
		w.merger.addRun(&c.base)
	}
	_, err := w.merger.each(func(change *record.Change) bool {
		if !withBase || !change.Deleted {
			w.merged.Add(*change)
		}
		return true
	})
	return c, err
}

// amend gives a chapter a new delta.
func (w *writer) amend(fence []byte) error {
	w.merged = w.merged[:0]
	old, err := w.freeze(fence, false)
	if err != nil {
		return err
	}
	c := newChapter(old.fence, old.end, old.base)
	var value []byte
	c.delta, value = w.builder.build(w.merged, c.base.serial, true)
	w.add(&w.deltaWrites, write{fence, value, &c.delta})
	w.successors = append(w.successors, []*chapter{c})
	return w.commitIfFull()
}

// fold rewrites a chapter, with those after it if it has become too small, and
// returns where they end.
func (w *writer) fold(fence []byte) (end []byte, err error) {
	w.merged, end = w.merged[:0], fence
	for joined := 0; joined < maxJoined; joined++ {
		c, err := w.freeze(end, true)
		if err != nil {
			return nil, err
		}
		if joined > 0 { // A piece with the same fence is written later, and so counts.
			w.add(&w.baseWrites, write{fence: c.fence})
		}
		if c.delta.changes > 0 {
			w.add(&w.deltaWrites, write{fence: c.fence})
		}
		if end = c.end; !c.isTooSmall(len(w.merged)) {
			break
		}
	}
	w.cut(fence, end)
	return end, w.commitIfFull()
}

// cut makes chapters of about equal size from merged.
func (w *writer) cut(fence, end []byte) {
	var pieces []*chapter
	records := w.merged
	for left := min(max((len(records)+chapterBytes/2)/chapterBytes, 1), maxFoldPieces); len(pieces) == 0 || len(records) > 0; left-- {
		rest, pieceEnd := record.Batch(nil), end
		if left > 1 {
			if later, between := cutAfter(records, len(records)/left); len(later) > 0 {
				rest, pieceEnd = later, between
			}
		}
		base, value := w.builder.build(records[:len(records)-len(rest)], rand.Uint64(), false)
		c := newChapter(fence, pieceEnd, base)
		w.add(&w.baseWrites, write{fence, value, &c.base})
		pieces, fence, records = append(pieces, c), pieceEnd, rest
	}
	w.successors = append(w.successors, pieces)
}

// cutAfter returns the records that begin after so many bytes, and the shortest
// key that parts them from those before.
func cutAfter(records record.Batch, size int) (rest record.Batch, separator []byte) {
	last, rest, _ := records.Next()
	for len(records)-len(rest) < size {
		last, rest, _ = rest.Next()
	}
	if next, _, ok := rest.Next(); ok {
		separator = bytes.Clone(next.Key[:commonPrefix(last.Key, next.Key)+1])
	}
	return rest, separator
}

func (w *writer) commitIfFull() error {
	if w.keyBytes < commitKeyBytes && w.valueBytes < commitBytes {
		return nil
	}
	return w.commit()
}

// commit makes what has been written durable, and shows it to the readers.
func (w *writer) commit() (err error) {
	oldest, _ := w.Marks()
	m := marks{oldest, w.begun.Load()}
	if len(w.baseWrites) > 0 {
		err = w.bases.commit(w.baseWrites, m)
	}
	if len(w.deltaWrites) > 0 && err == nil {
		err = w.deltas.commit(w.deltaWrites, m)
	}
	if err != nil {
		return err
	}
	for _, chapters := range w.successors {
		w.index.replace(chapters)
	}
	w.baseWrites, w.deltaWrites, w.successors, w.keyBytes, w.valueBytes = nil, nil, nil, 0, 0
	if cap(w.merged) > keptBufferBytes {
		w.merged, w.builder = nil, runBuilder{}
	}
	return nil
}

// raiseOldestMark follows a commit.
func (w *writer) raiseOldestMark() error {
	checkpoint := w.index.durable()
	if oldest, _ := w.Marks(); oldest >= checkpoint {
		return nil
	}
	return w.deltas.commit(nil, marks{checkpoint, w.begun.Load()})
}

// collect reclaims up to one file of each engine's log. It follows a commit.
func (w *writer) collect() error {
	if err := w.collectIn(w.bases, func(c *chapter) *run { return &c.base }); err != nil {
		return err
	}
	return w.collectIn(w.deltas, func(c *chapter) *run { return &c.delta })
}

func (w *writer) collectIn(e *engine, runOf func(*chapter) *run) error {
	return e.collect(func(file *os.File) error {
		chapters := w.index.contents.Load().chapters
		for i := range chapters {
			c := chapters[i].Load()
			if runOf(c).address.file != file {
				continue
			}
			end, err := e.endOf(c.fence)
			if err != nil {
				return err
			}
			moved, err := readRun(end)
			if err != nil {
				return err
			}
			w.index.edit(c.fence, func(c *chapter) { runOf(c).address = moved.address })
		}
		return nil
	})
}
