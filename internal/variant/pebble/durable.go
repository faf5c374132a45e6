package pebble

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"ledgerline/internal/core/record"
)

const (
	bottomLevel = 6

	// A compaction begins once compactedFlushes overlap, and hurries at overdueFlushes.
	compactedFlushes = 7
	overdueFlushes   = 12

	// loadFileBytes is the most of a Load that goes into one file. The files of a
	// Load are written side by side, at most loadWriters at a time.
	loadFileBytes = 2300 << 10
	loadWriters   = 4
)

// durableTier holds the long-lived tables under their own keys. Checkpoints gather
// in a generation in memory, which Pebble ingests whole and with its mark, so the
// disk always holds exactly one checkpoint. Pebble keeps and compacts the files;
// reading them is the view's business.
type durableTier struct {
	database
	checkpoint  uint64
	memoryBytes int64

	view     atomic.Pointer[view]
	changing sync.Mutex // held to replace the view

	// renewing is held, before changing, to replace the view's files or map them. No
	// file is removed meanwhile.
	renewing sync.Mutex
	serving  bool // from when the database is open until it begins to close
	closing  chan struct{}
	tender   sync.WaitGroup
}

func durableOptions() *pebble.Options {
	o := &pebble.Options{
		L0CompactionThreshold:      2 * compactedFlushes,
		L0StopWritesThreshold:      1000, // nothing is written but by ingesting, which it does not stop
		LBaseMaxBytes:              256 << 20,
		MaxOpenFiles:               200,
		CompactionConcurrencyRange: func() (int, int) { return 1, 2 },
	}
	for level := range o.Levels {
		o.TargetFileSizes[level] = tableFileBytes
		o.Levels[level].IndexBlockSize = tableFileBytes
		o.Levels[level].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression } // see packing.go
		o.Levels[level].FilterPolicy = filterPolicy{}
	}
	// Most searches that come this far find their key.
	o.Levels[bottomLevel].FilterPolicy = pebble.NoFilterPolicy
	return o
}

func openDurable(dir string, memoryBytes int64, h *health) (*durableTier, error) {
	t := &durableTier{memoryBytes: memoryBytes, closing: make(chan struct{})}
	t.view.Store(&view{files: &fileSet{}, gaps: &gaps{}})
	release := func(path string) error {
		err := t.release(path)
		if err != nil {
			h.fail(err)
		}
		return err
	}
	var err error
	if t.database, t.checkpoint, err = openDatabase(dir, durableOptions(), newPacedFS(release), h); err != nil {
		return nil, err
	}
	t.renewing.Lock()
	t.serving = true
	err = t.renewFiles(func(*view) {})
	t.renewing.Unlock()
	if err != nil {
		return nil, errors.Join(err, t.close())
	}
	t.tender.Go(t.tendFiles)
	return t, nil
}

func (t *durableTier) close() error {
	close(t.closing)
	t.tender.Wait()
	t.renewing.Lock()
	t.serving = false
	t.replaceFiles(&fileSet{}, func(*view) {})
	t.renewing.Unlock()
	return t.database.close()
}

// changeView replaces the view with a changed copy, and returns the old one.
func (t *durableTier) changeView(change func(*view)) *view {
	t.changing.Lock()
	defer t.changing.Unlock()
	changed := *t.view.Load()
	change(&changed)
	return t.view.Swap(&changed)
}

// renewFiles gives the view Pebble's present files, in one step with another change.
func (t *durableTier) renewFiles(change func(*view)) error {
	files, err := openFileSet(&t.database, t.view.Load().files)
	if err != nil {
		return classify(err)
	}
	t.replaceFiles(files, change)
	t.mapBusiestFiles()
	t.fs.compactions.hurried.Store(files.flushes >= overdueFlushes)
	t.paceRemovals()
	return nil
}

func (t *durableTier) replaceFiles(files *fileSet, change func(*view)) {
	old := t.changeView(func(v *view) {
		v.files = files
		change(v)
	})
	old.files.closeExcept(files)
}

// release lets go of a file that a compaction has replaced.
func (t *durableTier) release(path string) error {
	t.renewing.Lock()
	defer t.renewing.Unlock()
	if !t.serving || t.view.Load().files.byPath[path] == nil {
		return nil
	}
	return t.renewFiles(func(*view) {})
}

// ingest hands staged files to Pebble, and shows them to readers along with a change.
func (t *durableTier) ingest(paths []string, change func(*view)) error {
	if err := t.db.Ingest(context.Background(), paths); err != nil {
		return classify(err)
	}
	t.renewing.Lock()
	defer t.renewing.Unlock()
	return t.renewFiles(change)
}

func (t *durableTier) apply(checkpoint uint64, parts []record.Batch) {
	changes := newMemoryRun(slices.Concat(parts...))
	t.changeView(func(v *view) {
		v.open, v.gaps = v.open.with(checkpoint, changes, t.memoryBytes), v.gaps.without(changes)
	})
}

// flush writes out the open generation. Only one flush may run at a time.
func (t *durableTier) flush(p *pace) error {
	g := t.changeView(func(v *view) { v.open, v.sealed = generation{}, v.open }).open
	if g.checkpoint == 0 {
		return nil
	}
	var paths []string
	for m := g.merger(); len(paths) == 0 || m.least() != nil; {
		path, err := t.stage(fmt.Sprint("flush", len(paths)), 0, p, func(file *sstable.Writer) error {
			if len(paths) == 0 {
				if err := file.Set(markKey, encodeMark(g.checkpoint)); err != nil {
					return err
				}
			}
			return fillFile(&packingWriter{file: file}, m)
		})
		if paths = append(paths, path); err != nil {
			return err
		}
	}
	return t.ingest(paths, func(v *view) { v.sealed = generation{} })
}

// fillFile moves changes to a file until it is full. A file that is not small also
// ends with its table, so that new inodes can go straight to the bottom level.
func fillFile(w *packingWriter, m *merger) error {
	var table byte
	for c := m.least(); c != nil && w.sizeBytes < tableFileBytes; c = m.advance() {
		if c.Key[0] != table && w.sizeBytes > tableFileBytes/8 {
			break
		}
		table = c.Key[0]
		if err := w.add(c.Change); err != nil {
			return err
		}
	}
	return nil
}

// load writes table files and hands them to Pebble, which as a rule puts them
// straight into the bottom level. No generation has a key within their span.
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
				paths[i], errs[w] = t.stage(fmt.Sprint("load", i), bottomLevel, nil, func(file *sstable.Writer) error {
					return (&packingWriter{file: file}).addAll(pieces[i])
				})
			}
		})
	}
	writers.Wait()
	if err := errors.Join(errs...); err != nil {
		return err
	}
	return t.ingest(paths, func(v *view) { v.gaps = &gaps{} })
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
