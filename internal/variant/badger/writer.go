package badger

import (
	"bytes"
	"math/rand/v2"
	"os"
	"sync"

	"ledgerline/internal/core/record"
)

// These keep a commit short, and within Badger's limits. A fold that would make
// more pieces makes larger ones, which are cut at their next fold.
const (
	maxFoldPieces  = 32
	maxJoined      = 8
	commitKeyBytes = 12 << 10
	keyOverhead    = 40 // what a write adds to its fence, at least
	commitBytes    = 2 << 20
)

const (
	// A fold has another builder for every builderPieces, as in a resync.
	builderPieces, maxBuilders = 8, 3
	keptBufferBytes            = 16 << 20
)

// writer takes patches to the disk. A patch is either merged into its chapter's
// delta, or folded with that into a new base. Bases and deltas are in different
// engines, so that what shares a file of a log turns to garbage at about the same time.
//
// A fold is committed before the removal of its delta. A delta that a crash left
// behind is told by its serial.
type writer struct {
	*store
	merger   merger
	builders [maxBuilders]runBuilder
	merged   record.Batch
	loading  record.Batch // what folds have yet to take of a Load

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
	var loaded record.Batch
	loaded, w.loading, _ = cutBelow(w.loading, c.end)
	w.merger.addBatch(loaded)
	w.merger.addPatch(c.frozen, c.skip)
	w.merger.addRun(&c.delta)
	if withBase {
		w.merger.addRun(&c.base)
	}
	_, err := w.merger.each(func(change *record.Change) bool {
		if !change.Deleted {
			w.merged.Put(change.Key, change.Value)
		} else if !withBase {
			w.merged.Delete(change.Key)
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
	c.delta, value = w.builders[0].build(w.merged, c.base.serial, true)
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
	w.build(w.cut(fence, end))
	return end, w.commitIfFull()
}

// load folds sorted changes straight into their chapters.
func (w *writer) load(records record.Batch) error {
	for w.loading = records; len(w.loading) > 0; {
		first, _, _ := w.loading.Next()
		if _, err := w.fold(w.index.find(first.Key).fence); err != nil {
			return err
		}
	}
	w.loading = nil
	return w.commit()
}

// cut divides merged into chapters of about equal size, which have no bases yet.
func (w *writer) cut(fence, end []byte) (pieces []*chapter, parts []record.Batch) {
	records := w.merged
	for left := min((len(records)+chapterBytes/2)/chapterBytes, maxFoldPieces); left > 1; left-- {
		rest, separator := cutAfter(records, len(records)/left)
		if len(rest) == 0 {
			break
		}
		pieces, parts = append(pieces, newChapter(fence, separator, run{})), append(parts, records[:len(records)-len(rest)])
		fence, records = separator, rest
	}
	return append(pieces, newChapter(fence, end, run{})), append(parts, records)
}

// build gives the pieces of a fold their bases.
func (w *writer) build(pieces []*chapter, parts []record.Batch) {
	values, builders := make([][]byte, len(pieces)), min(1+len(pieces)/builderPieces, maxBuilders)
	share := func(builder int) {
		for i := builder; i < len(pieces); i += builders {
			pieces[i].base, values[i] = w.builders[builder].build(parts[i], rand.Uint64(), false)
		}
	}
	var others sync.WaitGroup
	for builder := 1; builder < builders; builder++ {
		others.Go(func() { share(builder) })
	}
	share(0)
	others.Wait()
	for i, c := range pieces {
		w.add(&w.baseWrites, write{c.fence, values[i], &c.base})
	}
	w.successors = append(w.successors, pieces)
}

// cutAfter returns the records that begin after so many bytes, and the shortest
// key that parts them from those before.
func cutAfter(records record.Batch, size int) (rest record.Batch, separator []byte) {
	var last record.Change
	for rest = takeChange(&last, records); len(records)-len(rest) < size; {
		rest = takeChange(&last, rest)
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
		w.merged, w.builders = nil, [maxBuilders]runBuilder{}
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
