package bolt

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/bbolt"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant"
)

// Shares of Options.MemoryBytes, as divisors.
const (
	routeShare   = 32 // the cache of routes
	recordShare  = 8  // the cache of records that are not mapped
	recencyShare = 256
	backlogShare = 10 // unflushed changes at which Apply blocks
	flushShare   = 32 // unflushed changes that start a flush, on average
)

// residentPercent of Options.MemoryBytes is for the indexes of segments in files,
// the cache of records, and the segments that are used in bbolt's mapping.
const residentPercent = 55

var errClosed = errors.New("bolt: the store is closed")

// store implements variant.Store.
type store struct {
	dir             string
	memoryBytes     int
	view            atomic.Pointer[view]
	recency         recency
	records, routes *cache // the latter is lent to the machine
	clearings       clearings
	awaited         atomic.Bool   // Flush is waiting
	lastFile        atomic.Uint64 // the highest file number in use

	// Apply and Load keep their builders, for the buffers.
	liveBuilder, recentBuilder runBuilder

	// commitMu orders changes to the manifest, and so to the view's disk runs.
	// It is taken before mu.
	commitMu    sync.Mutex
	manifestDB  *bbolt.DB
	manifest    manifest
	mappedBytes int

	mu         sync.Mutex // never held during I/O
	changed    sync.Cond  // the view or a field below has changed
	mark       uint64
	flushed    batchNumber   // the latest batch that is on disk
	wanted     batchNumber   // the latest that should be flushed now
	garbage    []uint64      // the files to be removed
	flushBytes int           // the unflushed changes that start the next flush
	merging    map[*run]bool // the disk runs that a compaction has claimed
	failure    error         // ends the background work; errClosed after Close
	stopping   chan struct{} // closed by Close

	workers, closing sync.WaitGroup
}

// Open opens or creates the store in options.Dir.
func Open(options variant.Options) (variant.Store, error) {
	found, err := listFiles(options.Dir)
	if err != nil {
		return nil, err
	}
	db, m, err := openManifest(options.Dir, len(found) == 0)
	if err != nil {
		return nil, err
	}
	runs, err := openLayout(options.Dir, m)
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	s := &store{
		dir: options.Dir, memoryBytes: int(options.MemoryBytes), recency: newRecency(int(options.MemoryBytes / recencyShare)),
		manifestDB: db, manifest: m, mark: m.mark, garbage: m.unnamed(found),
		merging: make(map[*run]bool), stopping: make(chan struct{}),
	}
	if err := s.makeCaches(); err != nil {
		closeFiles(filesOf(runs.disk...))
		return nil, errors.Join(err, db.Close())
	}
	s.changed.L, s.flushBytes = &s.mu, jitter(s.memoryBytes/flushShare)
	s.lastFile.Store(slices.Max(append(found, 0)))
	s.view.Store(new(view))
	s.update(func(v *view) { v.layout, v.checkpoint = runs, m.mark })

	s.workers.Go(s.loadIndexes)
	s.workers.Go(s.scheduleFlushes)
	jobs := []func() func() error{s.nextGrowth, s.nextLiveMerge, s.nextRecentJob, s.nextRemoval}
	for range compactors {
		jobs = append(jobs, s.nextCompaction)
	}
	for _, next := range jobs {
		s.workers.Go(func() { s.work(next) })
	}
	return s, nil
}

func (s *store) makeCaches() (err error) {
	if s.records, err = newCache(s.memoryBytes / recordShare); err != nil {
		return err
	}
	if s.routes, err = newCache(s.memoryBytes / routeShare); err != nil {
		return errors.Join(err, s.records.release())
	}
	return nil
}

// openLayout opens the runs of the namespace, and reads the live tables into memory.
func openLayout(dir string, m manifest) (layout, error) {
	var runs []*run
	for _, numbers := range append([][]uint64{m.live}, m.runs...) {
		r := new(run)
		runs = append(runs, r)
		for _, number := range numbers {
			f, err := openFile(dir, number)
			if err != nil {
				closeFiles(filesOf(runs...))
				return layout{}, err
			}
			r.addFile(f)
		}
	}
	live, err := mergeInMemory(runs[:1], dropDeletions)
	if err != nil {
		closeFiles(filesOf(runs...))
		return layout{}, err
	}
	closeFiles(runs[0].files)
	return layout{live: pushRun(nil, live), disk: runs[1:]}, nil
}

// update is publish for a caller that does not hold s.mu.
func (s *store) update(edit func(*view)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.publish(edit)
}

// await blocks until ready, which runs under s.mu, or until the store fails.
func (s *store) await(ready func() bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.failure == nil && !ready() {
		s.changed.Wait()
	}
	return s.failure
}

func (s *store) fail(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failure == nil {
		s.failure = err
	}
	s.changed.Broadcast()
}

// work runs one job after another until the store fails. next runs under s.mu,
// and returns nil if there is nothing to do.
func (s *store) work(next func() func() error) {
	var job func() error
	for s.await(func() bool { job = next(); return job != nil }) == nil {
		if err := job(); err != nil {
			s.fail(err)
		}
	}
}

func (s *store) Marks() (oldest, newest uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.mark, s.mark
}

func (s *store) Apply(checkpoint uint64, changes record.Batch) error {
	number := s.view.Load().added + 1
	s.recency.note(changes, number)
	return s.add(checkpoint, changes, history{notedFrom: number, newest: number})
}

// Load leaves the checkpoint where it is. Its many keys are not worth noting.
func (s *store) Load(records record.Batch) error {
	return s.add(0, records, history{newest: s.view.Load().added + 1})
}

func (s *store) add(checkpoint uint64, changes record.Batch, h history) error {
	if err := s.await(s.hasRoom); err != nil {
		return err
	}
	for c, rest, ok := changes.Next(); ok; c, rest, ok = rest.Next() {
		if isLive(c.Key) {
			s.liveBuilder.put(&c)
		} else {
			s.recentBuilder.put(&c)
		}
	}
	live, recent := s.liveBuilder.finish(), s.recentBuilder.finish()
	recent.history = h
	s.update(func(v *view) {
		v.live, v.recent = pushRun(v.live, live), pushRun(v.recent, recent)
		v.checkpoint = max(v.checkpoint, checkpoint)
		v.added = h.newest
	})
	return nil
}

// hasRoom reports whether the background work is keeping up.
func (s *store) hasRoom() bool {
	v := s.view.Load()
	return measure(v.recent).bytes <= s.memoryBytes/backlogShare &&
		len(v.recent) < maxMemoryRuns && len(v.live) < maxMemoryRuns
}

func (s *store) Scan(start, end []byte, yield func(key, value []byte) bool) error {
	v := s.pin()
	defer s.unpin(v)
	return scanRuns(slices.Concat(v.live, v.namespace), start, end, yield)
}

// scanRuns yields the records of runs from start up to end, or to the last if end is nil.
func scanRuns(runs []*run, start, end []byte, yield func(key, value []byte) bool) error {
	m := sweep(runs, start)
	for c := m.next(); c != nil && (end == nil || bytes.Compare(c.Key, end) < 0); c = m.next() {
		if !c.Deleted && !yield(c.Key, c.Value) {
			break
		}
	}
	return m.err
}

func (s *store) Flush() error {
	s.awaited.Store(true)
	defer s.awaited.Store(false)
	s.requestFlush()
	return s.await(func() bool { return s.flushed >= s.wanted })
}

func (s *store) requestFlush() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.wanted = s.view.Load().added
	s.changed.Broadcast()
}

// scheduleFlushes keeps the mark moving when too little changes to fill memory.
func (s *store) scheduleFlushes() {
	for s.sleep(jitter(flushInterval)) == nil {
		s.requestFlush()
	}
}

// sleep returns errClosed as soon as the store is closing.
func (s *store) sleep(d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-s.stopping:
		return errClosed
	}
}

func (s *store) isStopping() bool {
	select {
	case <-s.stopping:
		return true
	default:
		return false
	}
}

func (s *store) Close() error {
	if s.isStopping() {
		return nil
	}
	s.fail(errClosed)
	close(s.stopping)
	s.workers.Wait()
	s.update(func(v *view) { v.layout = layout{} })
	s.closing.Wait()
	s.reserveMapped(0)
	return errors.Join(s.records.release(), s.routes.release(), s.manifestDB.Close())
}
