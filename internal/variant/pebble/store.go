package pebble

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"time"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant"
)

// savePeriod weighs the checkpoints that a crash must replay against the number
// of snapshots and small flushes written. It is a mean: the copies of a store
// should not all flush and compact at the same moment.
const savePeriod = 10 * time.Second

// Shares of Options.MemoryBytes, as divisors. A cache's index adds up to a third to
// the cache, and the live tables take what they need. The shares are small because
// a byte of heap takes two of memory, which could instead be mapping files.
const (
	cacheShare       = 48
	routesShare      = 24
	pagesShare       = 48
	resolutionsShare = 80
	bookmarksShare   = 256 // with the resolutions that they keep
	revisionsShare   = 1024
	namesShare       = 256
	generationShare  = 32 // when one is flushed; at twice that, Apply waits
)

// What an item of each memo usually takes, which decides how many slots it gets.
const (
	usualRouteBytes      = 160
	usualPageBytes       = 2 << 10
	usualResolutionBytes = 256
)

// store joins the two tiers. Each tier is always at exactly one checkpoint, in
// memory and on disk; the two differ only after a crash.
type store struct {
	memoryBytes int64
	health      *health
	durable     *durableTier
	live        *liveTier

	saving sync.Mutex // held throughout a save, and before mu

	mu             sync.Mutex // guards the fields below and the tiers' checkpoints and runs
	unsaved        bool
	oldest, newest uint64

	flushes pace
	full    chan struct{} // asks for an early save
	closing chan struct{}
	saver   sync.WaitGroup
}

// Open opens or creates a store.
func Open(o variant.Options) (variant.Store, error) {
	durableDir := filepath.Join(o.Dir, "durable")
	liveDir := filepath.Join(o.Dir, "live")
	err := refuseForeignFormat(durableDir, liveDir)
	if err != nil {
		return nil, err
	}
	h := newHealth()
	durable, err := openDurable(durableDir, o.MemoryBytes, h)
	if err != nil {
		h.close()
		return nil, err
	}
	live, err := openLive(liveDir, h)
	if err != nil {
		h.close()
		return nil, errors.Join(err, durable.close())
	}
	s := &store{memoryBytes: o.MemoryBytes, health: h, durable: durable, live: live}
	s.full, s.closing = make(chan struct{}, 1), make(chan struct{})
	s.flushes.bytesPerSecond.Store(flushBytesPerSecond)
	s.setMarks(durable.checkpoint, live.checkpoint)
	s.saver.Go(s.saveRegularly)
	return s, nil
}

func (s *store) Marks() (oldest, newest uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.oldest, s.newest
}

func (s *store) setMarks(a, b uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.oldest, s.newest = min(a, b), max(a, b)
}

func (s *store) Apply(checkpoint uint64, changes record.Batch) error {
	if err := s.health.err(); err != nil {
		return err
	}
	live, durable := splitTiers(changes)
	// After a crash one tier may be ahead. It waits for the replay to reach it.
	if checkpoint > s.durable.checkpoint {
		s.durable.apply(checkpoint, durable)
	}
	runs := s.live.runs
	if checkpoint > s.live.checkpoint {
		runs = runs.merged(live)
	}
	s.advance(checkpoint, runs)
	return s.boundMemory()
}

// fullness is 1 when the open generation is due to be flushed.
func (s *store) fullness() float64 {
	return float64(s.durable.view.Load().open.sizeBytes) / float64(s.memoryBytes/generationShare)
}

// boundMemory has a full generation saved. It hurries a save that is behind, and
// waits for one that is far behind.
func (s *store) boundMemory() error {
	fullness := s.fullness()
	s.flushes.hurried.Store(fullness >= 1.5)
	if fullness >= 2 {
		return s.Flush()
	}
	if fullness >= 1 {
		select {
		case s.full <- struct{}{}:
		default:
		}
	}
	return nil
}

func (s *store) Load(records record.Batch) error {
	if err := s.health.err(); err != nil {
		return err
	}
	live, durable := splitTiers(records)
	if err := s.durable.load(durable); err != nil {
		return err
	}
	s.advance(0, s.live.runs.merged(live))
	return nil
}

// advance shows the saver a new state. No tier moves backward.
func (s *store) advance(checkpoint uint64, runs liveRuns) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.durable.checkpoint = max(s.durable.checkpoint, checkpoint)
	s.live.checkpoint = max(s.live.checkpoint, checkpoint)
	s.live.runs, s.unsaved = runs, true
}

// splitTiers cuts a sorted batch into its part for each live table, and the
// stretches between those, which are the durable tier's.
func splitTiers(b record.Batch) (live [len(liveTables)]record.Batch, durable []record.Batch) {
	for i, table := range []byte(liveTables) {
		var between record.Batch
		if between, b = cutBefore(b, []byte{table}); len(between) > 0 {
			durable = append(durable, between)
		}
		live[i], b = cutBefore(b, []byte{table + 1})
	}
	if len(b) > 0 {
		durable = append(durable, b)
	}
	return live, durable
}

func (s *store) Scan(start, end []byte, yield func(key, value []byte) bool) error {
	for i, table := range []byte(liveTables) {
		more, err := s.durable.scan(start, earlierEnd(end, []byte{table}), yield)
		if err != nil || !more {
			return err
		}
		if !s.live.runs[i].scan(start, end, yield) {
			return nil
		}
		if next := []byte{table + 1}; bytes.Compare(start, next) < 0 {
			start = next
		}
	}
	_, err := s.durable.scan(start, end, yield)
	return err
}

func earlierEnd(end, limit []byte) []byte {
	if end != nil && bytes.Compare(end, limit) < 0 {
		return end
	}
	return limit
}

func (s *store) Flush() error {
	s.saving.Lock()
	defer s.saving.Unlock()
	if err := s.health.err(); err != nil {
		return err
	}
	s.mu.Lock()
	unsaved, durableMark, liveMark, runs := s.unsaved, s.durable.checkpoint, s.live.checkpoint, s.live.runs
	s.unsaved = false
	s.mu.Unlock()
	if !unsaved {
		return nil
	}
	if err := errors.Join(s.durable.flush(&s.flushes), s.live.save(liveMark, runs, &s.flushes)); err != nil {
		s.health.fail(err)
		return err
	}
	s.setMarks(durableMark, liveMark)
	return nil
}

func (s *store) saveRegularly() {
	for {
		select {
		case <-s.closing:
			return
		case <-s.full:
			if s.fullness() < 1 {
				continue // the last save took that generation
			}
		case <-time.After(savePeriod*3/4 + rand.N(savePeriod/2)):
		}
		if s.Flush() != nil {
			return // the next Apply reports it
		}
	}
}

func (s *store) Start(leaseTime uint64, now time.Duration) (variant.Machine, error) {
	if err := s.health.err(); err != nil {
		return nil, err
	}
	m := newMachine(s.durable, s.memoryBytes, leaseTime, now)
	if err := m.restore(s.live.runs); err != nil {
		return nil, err
	}
	return m, nil
}

func (s *store) Close() error {
	close(s.closing)
	s.flushes.hurried.Store(true)
	s.saver.Wait()
	defer s.health.close()
	return errors.Join(s.durable.close(), s.live.close())
}
