// Package badger is the variant that keeps its records in Badger.
//
// Badger is slow for each key, so a key holds a page: a few dozen neighbouring
// records, which Badger keeps in its value log. An index in memory finds a
// record's page, and holds each page's patch, the changes that checkpoints have
// made since the page was written. A sweep goes over them at an even pace, folds
// some into their pages, spills the rest, and then raises the oldest mark.
//
// The machine looks for a record in its overlay (changes not yet stored), then
// in the store's cache, then in the patch and the page. Shortcuts spare it
// most of a path, and the hints that Prefetch leaves usually spare it the rest.
// Sessions, handles, leases and retry records it holds whole,
// with their timers in a calendar queue.
package badger

import (
	"bytes"
	"errors"
	"sync"
	"sync/atomic"

	"ledgerline/internal/record"
	"ledgerline/internal/variant"
)

// The shares of Options.MemoryBytes, as divisors.
const (
	cacheShare = 4
	patchShare = 8
)

// store is the records as of the last checkpoint: the engine's pages with the
// index's patches laid over them.
type store struct {
	engine *engine
	index  *index
	cache  *cache

	// begun is the highest checkpoint of which any change may be in a patch, and
	// applied the highest of which all are, unless they have been folded.
	begun, applied atomic.Uint64
	maxPatchBytes  int64
	machines       uint64 // how many have been started

	folding sync.Mutex    // held from reading pages until the index has their successors
	heavy   chan []string // fences of pages whose patches should not wait for the sweep
	failure atomic.Pointer[error]
	closing chan struct{}
	workers sync.WaitGroup
}

// Open opens or creates the store in options.Dir.
func Open(options variant.Options) (variant.Store, error) {
	engine, err := openEngine(options)
	if err != nil {
		return nil, err
	}
	s := &store{
		engine:        engine,
		index:         newIndex(engine.version),
		cache:         newCache(options.MemoryBytes / cacheShare),
		maxPatchBytes: options.MemoryBytes / patchShare,
		heavy:         make(chan []string, 4),
		closing:       make(chan struct{}),
	}
	engine.pages(s.index.addFence)
	if err := engine.readSpills(func(spill record.Batch) { s.index.patch(spill, heavyPatchBytes) }); err != nil {
		return nil, errors.Join(err, engine.close())
	}
	oldest, newest := s.Marks()
	s.applied.Store(oldest)
	s.begun.Store(newest)
	s.work(s.sweepForever)
	s.work(s.collectForever)
	return s, nil
}

func (s *store) Marks() (oldest, newest uint64) {
	m := s.engine.marks.Load()
	return m.oldest, m.newest
}

func (s *store) Apply(checkpoint uint64, changes record.Batch) error {
	s.begun.Store(max(checkpoint, s.begun.Load()))
	heavy := s.index.patch(changes, heavyPatchBytes)
	s.cache.follow(changes)
	s.applied.Store(max(checkpoint, s.applied.Load()))
	if len(heavy) > 0 {
		select {
		case s.heavy <- heavy:
		default: // The next change to those pages names them again.
		}
	}
	for s.index.patchBytes.Load() > s.maxPatchBytes && s.failed() == nil {
		s.awaitSweep()
	}
	return s.failed()
}

func (s *store) Load(records record.Batch) error {
	fences := s.index.patch(records, 0)
	s.cache.empty()
	return s.fold(fences)
}

func (s *store) Scan(start, end []byte, yield func(key, value []byte) bool) error {
	var p page
	return s.scan(&p, start, end, yield)
}

// scan is Scan with p for a buffer.
func (s *store) scan(p *page, start, end []byte, yield func(key, value []byte) bool) error {
	before := func(key []byte) bool { return end == nil || bytes.Compare(key, end) < 0 }
	for from := start; before(from); from = bytes.Clone(p.end) {
		if err := s.read(p, from); err != nil {
			return err
		}
		for key, value := range p.from(from) {
			if !before(key) || !yield(key, value) {
				return nil
			}
		}
		if len(p.end) == 0 {
			break
		}
	}
	return nil
}

// read fills p with the page that spans key.
func (s *store) read(p *page, key []byte) (err error) {
	// A read fails innocently if Badger moved or discarded the value meanwhile.
	const attempts = 4
	for failures := 0; failures < attempts; {
		version := s.index.find(p, key)
		if s.engine.log.read(p) {
			return nil
		}
		if p.address = s.engine.addressAt(p.fence, version); s.engine.log.read(p) && s.engine.keeps(version) {
			s.index.correct(p.fence, p.address, version)
			return nil
		}
		err = s.engine.read(p, version)
		switch {
		case !s.engine.keeps(version):
		case err == nil:
			return nil
		default:
			failures++
		}
	}
	return err
}

func (s *store) Flush() error {
	if err := s.failed(); err != nil {
		return err
	}
	return s.sweep(func(run) bool { return true }, func(float64) error { return nil })
}

func (s *store) Close() error {
	close(s.closing)
	s.workers.Wait()
	return errors.Join(s.failed(), s.engine.close())
}

var errClosing = errors.New("the store is closing")

// work runs a task in the background. Its error is kept for the host's next call.
func (s *store) work(task func() error) {
	s.workers.Go(func() {
		if err := task(); !errors.Is(err, errClosing) {
			s.failure.CompareAndSwap(nil, &err)
		}
	})
}

func (s *store) failed() error {
	if err := s.failure.Load(); err != nil {
		return *err
	}
	return nil
}
