// Package badger is the variant that keeps its records in Badger.
//
// Badger is slow for each key, so a key holds a run: thousands of neighbouring
// records in small blocks, which Badger keeps in its value log. The records are
// divided into chapters, each a base, a delta of later changes, and a patch of
// those that are still only in memory. A sweep goes round the chapters at an even
// pace, writes their patches, and so raises the oldest mark. A lookup reads one
// block, and as many runs as fit stay in memory.
//
// The machine looks for a record in its overlay (changes not yet stored), then in
// the hint that Prefetch left for the call, then in the store. Shortcuts spare it
// most of a path. Sessions, handles, leases and retry records it holds whole, with
// their timers in a calendar queue.
package badger

import (
	"errors"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant"
)

// The shares of Options.MemoryBytes, in 32nds.
const (
	residentShare = 15
	patchShare    = 3
	shortcutShare = 2
)

// store is the records as of the last checkpoint.
type store struct {
	bases, deltas *engine
	index         index
	begun         atomic.Uint64 // the highest checkpoint of which any change may be in a chapter

	maxResidentBytes, maxPatchBytes, maxShortcutBytes int64

	writing sync.Mutex // guards the writer and the engines
	writer  writer
	scanner merger
	failure atomic.Pointer[error]

	heavy                  chan [][]byte // fences of chapters that should not wait for the sweep
	urgent, closing, swept chan struct{}
}

// Open opens or creates the store in options.Dir.
func Open(options variant.Options) (variant.Store, error) {
	labelled, err := checkFormat(options.Dir)
	if err != nil {
		return nil, err
	}
	unit := options.MemoryBytes / 32
	s := &store{
		maxResidentBytes: unit * residentShare, maxPatchBytes: unit * patchShare, maxShortcutBytes: unit * shortcutShare,
		scanner: merger{audits: true},
		heavy:   make(chan [][]byte, 8),
		urgent:  make(chan struct{}, 1), closing: make(chan struct{}), swept: make(chan struct{}),
	}
	s.writer.store = s
	s.index.roomBytes.Store(s.maxResidentBytes)
	if s.bases, err = openEngine(filepath.Join(options.Dir, basesFolder)); err != nil {
		return nil, err
	}
	if s.deltas, err = openEngine(filepath.Join(options.Dir, deltasFolder)); err != nil {
		return nil, errors.Join(err, s.bases.close())
	}
	oldest, newest := s.Marks()
	s.index.applied = oldest
	s.begun.Store(newest)
	err = s.readChapters()
	if err == nil && !labelled {
		err = writeFormat(options.Dir)
	}
	if err != nil {
		return nil, errors.Join(err, s.bases.close(), s.deltas.close())
	}
	go s.sweepForever()
	return s, nil
}

// readChapters fills the index, and removes the deltas whose bases are gone.
func (s *store) readChapters() error {
	bases, basesErr := s.bases.runs()
	deltas, deltasErr := s.deltas.runs()
	if err := errors.Join(basesErr, deltasErr); err != nil {
		return err
	}
	fences := append(slices.Collect(maps.Keys(bases)), "")
	for _, table := range []byte{eventTable, entryTable, globalsTable, handleTable, inodeTable, leaseTable, retryTable, sessionTable, xattrTable} {
		fences = append(fences, string(table))
	}
	slices.Sort(fences)
	fences = slices.Compact(fences)
	chapters, end := make([]*chapter, len(fences)), []byte(nil)
	for i, fence := range slices.Backward(fences) {
		c := newChapter([]byte(fence), end, bases[fence])
		if delta, found := deltas[fence]; found && delta.serial == c.base.serial {
			c.delta = delta
			delete(deltas, fence)
		}
		s.index.admit(c)
		chapters[i], end = c, c.fence
	}
	s.index.contents.Store(new(contents).splice(0, 0, chapters))
	for fence := range deltas {
		s.writer.add(&s.writer.deltaWrites, write{fence: []byte(fence)})
		if err := s.writer.commitIfFull(); err != nil {
			return err
		}
	}
	return s.writer.commit()
}

func (s *store) Marks() (oldest, newest uint64) {
	a, b := s.bases.marks.Load(), s.deltas.marks.Load()
	return max(a.oldest, b.oldest), max(a.newest, b.newest)
}

func (s *store) Apply(checkpoint uint64, changes record.Batch) error {
	s.begun.Store(max(checkpoint, s.begun.Load()))
	if heavy := s.index.patch(checkpoint, changes); len(heavy) > 0 {
		select {
		case s.heavy <- heavy:
		default: // The sweep will come to them.
		}
	}
	if s.isShortOfMemory() {
		s.hurry()
	}
	for s.index.patchBytes.Load() > s.maxPatchBytes && s.failed() == nil {
		time.Sleep(time.Millisecond)
	}
	return s.failed()
}

func (s *store) Load(records record.Batch) error {
	return s.write(func() error { return s.writer.load(records) })
}

func (s *store) Scan(start, end []byte, yield func(key, value []byte) bool) error {
	return s.scan(&s.scanner, start, end, yield)
}

func (s *store) Flush() error { return s.flush(isRipe) }

func (s *store) flush(folds func(*chapter) bool) error {
	return s.write(func() error {
		if _, err := s.writer.sweep([]byte{}, math.MaxInt, folds); err != nil {
			return err
		}
		return s.writer.raiseOldestMark()
	})
}

func (s *store) Close() error {
	close(s.closing)
	<-s.swept
	return errors.Join(s.failed(), s.bases.close(), s.deltas.close())
}

// write runs a task of the writer's. After one has failed, none runs again.
func (s *store) write(task func() error) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.failed() == nil {
		if err := task(); err != nil {
			s.failure.Store(&err)
		}
	}
	return s.failed()
}

func (s *store) failed() error {
	if err := s.failure.Load(); err != nil {
		return *err
	}
	return nil
}
