package sqlite

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant"
)

// The shares of Options.MemoryBytes, as divisors. Sessions, leases and the summaries
// of the runs come on top. All but the drafts are outside the Go heap, where they
// need no room for garbage. They take half, and allowance leaves the heap the rest.
const (
	blockShare   = 2.4
	cacheShare   = 24
	pageShare    = 32
	draftShare   = 20
	findingShare = 128
	touchShare   = 256
)

// usualChangeBytes says how many keys to expect of drafts that fill their share.
const usualChangeBytes = 48

// store implements variant.Store. One transaction moves all its files to the
// next mark, so its two marks are always equal.
type store struct {
	memoryBytes int
	shelfBytes  int
	catalog     catalog
	lastRun     atomic.Uint64

	// viewLock is held only to read or replace current, and is the one lock that
	// the machine's reads take. Replacing current needs intake too.
	viewLock sync.Mutex
	current  view

	// intake is held to take in a batch, and at the start and end of a flush.
	intake         sync.Mutex
	residents      residents
	applied        uint64 // the last checkpoint
	intakes        uint64 // how many batches have come since Open
	flushedIntakes uint64 // how many of them are durable
	frozenDrafts   int    // how many of the oldest drafts are being flushed
	failure        error  // why flushing has stopped
	flushEnded     sync.Cond
	waiters        atomic.Int32 // for flushEnded

	loadedAt    atomic.Pointer[time.Time] // when Load last took a batch, or nil
	stepRest    time.Duration             // of the flush under way
	flushWanted chan struct{}
	closing     chan struct{}
	background  sync.WaitGroup
}

// Open opens or creates a store.
func Open(options variant.Options) (variant.Store, error) { return open(options, usualShelfBytes) }

func open(options variant.Options, shelfBytes int) (variant.Store, error) {
	dir, err := filepath.Abs(options.Dir)
	if err != nil {
		return nil, err
	}
	cache, err := newBlockCache(int(float64(options.MemoryBytes) / blockShare))
	if err != nil {
		return nil, err
	}
	catalog, l, err := openCatalog(dir, cache)
	if err != nil {
		cache.region.unmap()
		return nil, err
	}
	s := &store{
		memoryBytes: int(options.MemoryBytes),
		shelfBytes:  shelfBytes,
		catalog:     catalog,
		current:     view{layout: l},
		applied:     l.checkpoint,
		flushWanted: make(chan struct{}, 1),
		closing:     make(chan struct{}),
	}
	s.flushEnded.L = &s.intake
	s.current.sieves = []filter{s.newSieve()}
	for id := range l.runs() {
		s.lastRun.Store(max(id, s.lastRun.Load()))
	}
	if err := s.residents.restore(l.residents); err != nil {
		s.closeFiles()
		return nil, err
	}
	s.background.Go(s.flushInBackground)
	s.background.Go(s.preload)
	return s, nil
}

// acquire returns the present view, which the caller must release.
func (s *store) acquire() view {
	s.viewLock.Lock()
	defer s.viewLock.Unlock()
	s.current.users.Add(1)
	return s.current
}

func (s *store) publish(v view) {
	s.viewLock.Lock()
	defer s.viewLock.Unlock()
	s.current = v
}

func (s *store) newSieve() filter {
	return newFilter(s.memoryBytes / draftShare / 2 / usualChangeBytes)
}

// freshDrafts returns the drafts that no flush has taken.
func (s *store) freshDrafts() []*draft {
	return s.current.drafts[:len(s.current.drafts)-s.frozenDrafts]
}

func (s *store) Marks() (oldest, newest uint64) {
	v := s.acquire()
	defer v.release()
	return v.checkpoint, v.checkpoint
}

func (s *store) Apply(checkpoint uint64, changes record.Batch) error {
	s.intake.Lock()
	defer s.intake.Unlock()
	if err := s.awaitRoom(); err != nil {
		return err
	}
	s.applied = max(s.applied, checkpoint)
	s.takeIn(changes)
	return nil
}

func (s *store) Load(records record.Batch) error {
	s.intake.Lock()
	defer s.intake.Unlock()
	if err := s.awaitRoom(); err != nil {
		return err
	}
	s.takeIn(records)
	s.loadedAt.Store(new(time.Now()))
	return nil
}

// awaitRoom waits while the drafts fill their share of memory.
func (s *store) awaitRoom() error {
	for s.failure == nil && draftBytes(s.current.drafts) > s.memoryBytes/draftShare {
		s.awaitFlush()
	}
	return s.failure
}

func (s *store) takeIn(changes record.Batch) {
	s.intakes++
	durable := s.residents.absorb(changes)
	if len(durable) == 0 {
		return
	}
	fresh := s.freshDrafts()
	frozen := s.current.drafts[len(fresh):]
	fresh = stackDraft(fresh, durable, s.current.sieves[0])
	s.publish(view{append(fresh, frozen...), s.current.sieves, s.current.layout})
	// Half the share is left for what arrives during the flush.
	if draftBytes(fresh) > s.memoryBytes/draftShare/2 {
		s.requestFlush()
	}
}

// Scan needs no lock for the resident tables, because only calls that the host
// makes one at a time change them.
func (s *store) Scan(start, end []byte, yield func(key, value []byte) bool) error {
	v := s.acquire()
	defer v.release()
	var m merger
	keys := span{start, end}
	for i, letter := range []byte(residentTables) {
		table := span{[]byte{letter}, []byte{letter + 1}}
		if bytes.Compare(keys.start, table.end) >= 0 || !keys.reaches(table.start) {
			continue
		}
		if bytes.Compare(keys.start, table.start) < 0 {
			if more, err := v.scan(&m, span{keys.start, table.start}, everyFilter, yield); !more {
				return err
			}
		}
		if !scanBatch(s.residents.tables[i], keys, yield) {
			return nil
		}
		keys.start = table.end
	}
	_, err := v.scan(&m, keys, everyFilter, yield)
	return err
}

func (s *store) Flush() error {
	s.intake.Lock()
	defer s.intake.Unlock()
	for s.failure == nil && s.flushedIntakes < s.intakes {
		s.awaitFlush()
	}
	return s.failure
}

func (s *store) Close() error {
	close(s.closing)
	s.background.Wait()
	s.closeFiles()
	return nil
}

func (s *store) closeFiles() {
	s.current.users.Wait()
	for _, r := range s.current.runs() {
		r.close()
	}
	s.catalog.close()
	s.catalog.cache.region.unmap()
}

func randomDuration(below time.Duration) time.Duration {
	var b [8]byte
	rand.Read(b[:])
	return time.Duration(binary.BigEndian.Uint64(b[:]) % uint64(below))
}
