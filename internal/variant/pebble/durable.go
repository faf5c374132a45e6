package pebble

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"ledgerline/internal/record"
)

const (
	bottomLevel  = 6
	viewAttempts = 3

	// loadFileBytes is the most of a Load that goes into one file. The files of a
	// Load are written side by side, at most loadWriters at a time.
	loadFileBytes = 2300 << 10
	loadWriters   = 4
)

// durableTier holds the long-lived tables under their own keys. Every batch
// carries the mark, and Pebble flushes whole batches in order, so the disk
// always holds exactly one checkpoint.
type durableTier struct {
	database
	checkpoint  uint64
	filterBytes int64

	writing sync.Mutex           // held to change the database or the fields below
	view    atomic.Pointer[view] // nil from a Load until the next flush
	// upcoming is the filter of the view that a running flush is going to open.
	upcoming keyFilter
}

func openDurable(dir string, memoryBytes int64, h *health) (*durableTier, error) {
	o := &pebble.Options{
		CacheSize:                   max(memoryBytes/blockCacheShare, 8<<20),
		MemTableSize:                uint64(min(max(memoryBytes/memtableShare, 1<<20), 64<<20)),
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       10, // twice the flushes that a compaction waits for
		L0StopWritesThreshold:       40,
		LBaseMaxBytes:               128 << 20,
		MaxOpenFiles:                4000,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 2 },
	}
	o.Experimental.ReadSamplingMultiplier = -1 // reads must not cause writes
	for level := range o.Levels {
		o.TargetFileSizes[level] = 16 << 20
		o.Levels[level].IndexBlockSize = 1 << 20 // one index block a file spares each search a step
		o.Levels[level].Compression = func() *sstable.CompressionProfile { return sstable.SnappyCompression }
		o.Levels[level].FilterPolicy = filterPolicy{}
	}
	// Most searches that come this far find their key.
	o.Levels[bottomLevel].FilterPolicy = pebble.NoFilterPolicy
	d, mark, err := openDatabase(dir, o, h)
	if err != nil {
		return nil, err
	}
	t := &durableTier{database: d, checkpoint: mark, filterBytes: memoryBytes / changedShare}
	t.upcoming = newKeyFilter(t.filterBytes) // the memtable is empty, as after a flush
	t.renewView()
	return t, nil
}

// renewView opens a view with the upcoming filter. That can fail, as when a
// compaction has just removed a file, and then the old view serves on.
func (t *durableTier) renewView() {
	t.writing.Lock()
	old := t.view.Load()
	renewed := old
	for range viewAttempts {
		if v, err := openView(&t.database, t.upcoming, old); err == nil {
			renewed = v
			break
		}
	}
	t.view.Store(renewed)
	t.upcoming = nil
	t.writing.Unlock()
	old.closeExcept(renewed) // this frees what compactions removed, which takes a while
}

func (t *durableTier) dropView() { t.view.Swap(nil).closeExcept(nil) }

func (t *durableTier) close() error {
	t.dropView()
	return t.db.Close()
}

// writer is a Pebble batch or table file, as far as changes need it.
type writer struct {
	put    func(key, value []byte) error
	delete func(key []byte) error
}

func (w writer) add(changes record.Batch) (err error) {
	for c, rest, ok := changes.Next(); ok && err == nil; c, rest, ok = rest.Next() {
		if c.Deleted {
			err = w.delete(c.Key)
		} else {
			err = w.put(c.Key, c.Value)
		}
	}
	return err
}

func (t *durableTier) apply(checkpoint uint64, parts []record.Batch) error {
	size := 64
	for _, part := range parts {
		size += len(part) + len(part)/8
	}
	batch := t.db.NewBatchWithSize(size)
	defer batch.Close()
	w := writer{
		put:    func(key, value []byte) error { return batch.Set(key, value, nil) },
		delete: func(key []byte) error { return batch.Delete(key, nil) },
	}
	err := w.put(markKey, encodeMark(checkpoint))
	for _, part := range parts {
		err = errors.Join(err, w.add(part))
	}
	if err != nil {
		return err
	}
	t.writing.Lock()
	defer t.writing.Unlock()
	for _, part := range parts {
		if v := t.view.Load(); v != nil {
			v.changed.note(part)
		}
		if t.upcoming != nil {
			t.upcoming.note(part)
		}
	}
	return classify(batch.Commit(pebble.NoSync))
}

// load writes table files and hands them to Pebble, which as a rule puts them
// straight into the bottom level.
func (t *durableTier) load(parts []record.Batch) error {
	var pieces []record.Batch
	for _, part := range parts {
		pieces = appendPieces(pieces, part, loadFileBytes)
	}
	if len(pieces) == 0 {
		return nil
	}
	paths, errs := make([]string, len(pieces)), make([]error, loadWriters)
	var writers sync.WaitGroup
	for w := range loadWriters {
		writers.Go(func() {
			for i := w; i < len(pieces) && errs[w] == nil; i += loadWriters {
				paths[i], errs[w] = t.stage(fmt.Sprint("load", i), func(file *sstable.Writer) error {
					return writer{file.Set, file.Delete}.add(pieces[i])
				})
			}
		})
	}
	writers.Wait()
	if err := errors.Join(errs...); err != nil {
		return err
	}
	t.writing.Lock()
	defer t.writing.Unlock()
	t.dropView()
	return classify(t.db.Ingest(context.Background(), paths))
}

// appendPieces cuts b into pieces of equal size, about maxBytes or less.
func appendPieces(pieces []record.Batch, b record.Batch, maxBytes int) []record.Batch {
	pieceBytes := len(b)/(len(b)/maxBytes+1) + 1
	for len(b) > 0 {
		rest := b
		for len(rest) > 0 && len(b)-len(rest) < pieceBytes {
			_, rest, _ = rest.Next()
		}
		pieces, b = append(pieces, b[:len(b)-len(rest)]), rest
	}
	return pieces
}

func (t *durableTier) flush(h *health) error {
	t.writing.Lock()
	t.upcoming = newKeyFilter(t.filterBytes)
	t.writing.Unlock()
	flushed, err := t.db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		t.renewView()
		return nil
	case <-h.failed:
		return h.cause
	}
}

// scan yields the records in [start, end), and reports whether yield wants more.
func (t *durableTier) scan(start, end []byte, yield func(key, value []byte) bool) (more bool, err error) {
	if bytes.Compare(start, firstKey) < 0 {
		start = firstKey
	}
	if end != nil && bytes.Compare(start, end) >= 0 {
		return true, nil
	}
	it, err := t.db.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return false, classify(err)
	}
	defer func() { err = classify(it.Close()) }()
	for valid := it.First(); valid; valid = it.Next() {
		if value, err := it.ValueAndErr(); err != nil || !yield(it.Key(), value) {
			return false, nil // Close reports the error
		}
	}
	return true, nil
}

// get calls use with the record of k, which is valid only during the call.
func (t *durableTier) get(k key, use func(entry)) error {
	p := probes.Get().(*probe)
	defer probes.Put(p)
	p.aim(k)
	if e, ok := t.view.Load().get(p); ok {
		use(e)
		return nil
	}
	value, closer, err := t.db.Get(p.key)
	if errors.Is(err, pebble.ErrNotFound) {
		use(entry{})
		return nil
	}
	if err != nil {
		return err
	}
	use(entry{borrow(value), true})
	return closer.Close()
}
