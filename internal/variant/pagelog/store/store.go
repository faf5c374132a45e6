// Package store keeps ordered records in a log of pages, with its index apart, in memory.
//
// A page holds some dozens of neighbouring records. The index has a bound, an address and a small
// filter for each, so a record costs one read and an absent one none. A checkpoint's changes wait in the
// index, in a delta beside each page that they touch. A pass appends to a journal those that last some
// seconds, until when the host's kept checkpoints are their only log. A lap goes round the keys, and appends a new page
// for each that has a delta, or a supplement if that is small. A segment of the log in which few pages are still current is cleaned, by appending those again.
package store

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant/pagelog/keyed"
	"ledgerline/internal/variant/pagelog/shelf"
	"ledgerline/internal/variant/pagelog/text"
)

const (
	// caughtUpPause is more than the host takes to read and check a kept checkpoint, and less than it leaves between two new ones.
	caughtUpPause = 150 * time.Millisecond
	// pressingShare of the bounds on deltas and journals is more than a lap that keeps its pace lets them reach.
	pressingShare = 0.85
	// A page does not wait for the lap once its delta is twice its size and spareDeltaBytes, which every further change would copy.
	spareDeltaBytes = 4 << 10
	// Nor once it has more deletions than half its records and spareDeletions, which every scan would pass over.
	spareDeletions = 16
)

// table is the records whose keys have the same first byte.
type table struct {
	name byte
	// index is replaced under Store.logMu and Store.mu and the cache's lock together, and its deltas under Store.mu.
	index                      atomic.Pointer[node]
	cache                      *cache
	filtered, favoured, packed bool
}

func (t *table) find(key string) slot { return t.index.Load().find(key) }

// Store is a durable ordered set of records, whose keys begin with a byte below 0xff.
// Its methods are called one at a time, and its readers work at any time.
//
// Apply writes nothing, and holds no lock that is held while the disk is written.
type Store struct {
	disk      Disk
	filterKey keyed.Key
	mixer     *keyed.Mixer
	tables    [0xff]table
	segments  segments
	// These are the caches of all tables but the pinned.
	favoured, common *cache

	// replayed says that a journal from before Open may remain.
	replayed bool
	// applies counts the calls of Apply, of which the last ended at appliedAt.
	applies     uint64
	appliedAt   time.Time
	hasCaughtUp bool
	// outsized has a key of each page whose delta the last Apply left above maxPageDeltaBytes. The next waits until they are rewritten.
	outsized          []string
	maxPageDeltaBytes int

	// logMu is held through one step of writing, and guards the fields below. It is taken before mu.
	logMu    sync.Mutex
	log      *pageLog
	journals journals
	lap      lap
	pass     pass
	standing manifest // the next manifest, as far as commit does not fill it in
	gathered record.Batch

	lastFile atomic.Uint32
	marks    atomic.Pointer[marks]
	// deltaBytes is the memory that all deltas hold. Apply waits while it is above maxDeltaBytes.
	deltaBytes                     atomic.Int64
	maxDeltaBytes, maxJournalBytes int64

	// pressMu guards isAwaited, which says that the host is waiting for the disk.
	pressMu   sync.Mutex
	isAwaited bool

	// mu is held while a batch is added, and guards the fields below.
	mu      sync.Mutex
	failure error
	builder deltaBuilder
	// applied is the last checkpoint, and periodBytes the size of those since the last pass began.
	applied     uint64
	periodBytes int64
	// lastFullness is what tend last found.
	lastFullness float64
	// bloated has a key of each page that should be rewritten at once.
	bloated []string

	// drained is signalled when deltas have gone, and stopped is closed when no more will.
	drained    chan struct{}
	stopped    chan struct{}
	workWanted chan struct{}
	closing    chan struct{}
	background sync.WaitGroup
}

type marks struct{ oldest, newest uint64 }

// Marks are those of variant.Store.
func (s *Store) Marks() (oldest, newest uint64) {
	m := s.marks.Load()
	return m.oldest, m.newest
}

// Apply moves the store to a checkpoint. Every few times it checks that the files are still whole, and after any failure, which their loss may have caused.
func (s *Store) Apply(checkpoint uint64, changes record.Batch) error {
	err := s.apply(checkpoint, changes)
	s.lendMemory()
	s.applies++
	if err == nil && s.applies%checkEvery != 0 {
		return nil
	}
	missing := s.checkFiles()
	if missing == nil {
		return err
	}
	_ = s.fail(missing) // an earlier failure says less
	return missing
}

func (s *Store) apply(checkpoint uint64, changes record.Batch) error {
	s.waitForRoom()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failure != nil {
		return s.failure
	}
	s.hold(changes, s.coresForApply())
	s.appliedAt = time.Now()
	s.applied = max(s.applied, checkpoint)
	s.periodBytes += int64(len(changes))
	s.press()
	signal(s.workWanted)
	return nil
}

// coresForApply returns more than one only while the host catches up after Open, with no pause between two checkpoints.
// Later all copies apply a checkpoint at the same moment, and would crowd out the work for which clients wait.
func (s *Store) coresForApply() int {
	s.hasCaughtUp = s.hasCaughtUp || s.applies > 0 && time.Since(s.appliedAt) > caughtUpPause
	if s.hasCaughtUp {
		return 1
	}
	return workers()
}

func (s *Store) hasRoom() bool {
	return s.deltaBytes.Load() <= s.maxDeltaBytes && !slices.ContainsFunc(s.outsized, s.isOutsized)
}

func (s *Store) isOutsized(key string) bool {
	return s.tables[key[0]].find(key).delta().size() > s.maxPageDeltaBytes
}

func (s *Store) waitForRoom() {
	if s.hasRoom() {
		return
	}
	defer s.await()()
	for !s.hasRoom() {
		signal(s.workWanted)
		select {
		case <-s.drained:
		case <-s.stopped:
			return
		}
	}
}

// await tells the disk that the host is waiting for it, until the function that it returns is called.
func (s *Store) await() (end func()) {
	set := func(isAwaited bool, share float64) {
		s.pressMu.Lock()
		defer s.pressMu.Unlock()
		s.isAwaited = isAwaited
		s.disk.Press(share)
	}
	set(true, 1)
	return func() { set(false, 0) }
}

// press tells the disk how near the deltas and journals are to their bounds, or how late the pass is. It needs mu.
func (s *Store) press() {
	fullness := max(s.lastFullness, s.memoryShare())
	share := max((fullness-pressingShare)/(1-pressingShare), s.passDue()-1)
	s.pressMu.Lock()
	defer s.pressMu.Unlock()
	if !s.isAwaited {
		s.disk.Press(min(max(share, 0), 1))
	}
}

// Load writes a sorted batch straight into pages. No change that has been applied since Open lies within its span of keys.
func (s *Store) Load(records record.Batch) error {
	defer s.await()()
	if s.replayed {
		// The journals' changes are older than these, and might hide them.
		s.replayed = false
		err := s.withLog(s.sweep)
		if err != nil {
			return err
		}
	}
	return s.withLog(func() error {
		for len(records) > 0 {
			t := &s.tables[firstKey(records)[0]]
			var next step
			for len(records) > 0 && firstKey(records)[0] == t.name && !next.isFull() {
				s.loadInto(&next, t.find(firstKey(records)), &records)
			}
			err := s.rewriteAndClean(t, next)
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// loadInto adds a page to a step, with the first records, which are its own. They pass through its delta only if it has one.
func (s *Store) loadInto(next *step, at slot, records *record.Batch) {
	upper, _ := at.read()
	own := takeBelow(records, upper)
	if at.cell().IsSet() {
		s.mu.Lock()
		s.builder.merge(at.cell(), own)
		s.account(&s.builder)
		s.mu.Unlock()
		own = nil
	}
	next.add(at)
	next.olds[len(next.olds)-1].loaded = own
	next.bytes += len(own)
}

// withLog does some work on the log, unless earlier work has failed and left it half done.
func (s *Store) withLog(work func() error) error {
	s.logMu.Lock()
	defer s.logMu.Unlock()
	err := s.failed()
	if err == nil {
		err = work()
	}
	if cap(s.gathered) > stepBytes {
		s.gathered = nil
	}
	if err != nil {
		return s.fail(err)
	}
	return nil
}

func (s *Store) nextFile() fileNumber { return fileNumber(s.lastFile.Add(1)) }

// nextPosition is the start of the next file.
func (s *Store) nextPosition() position { return position{fileNumber(s.lastFile.Load() + 1), 0} }

func firstKey(changes record.Batch) string {
	if changes[0]|changes[1] < 0x80 { // nearly always
		return text.Of(changes[2 : 2+changes[0]])
	}
	change, _, _ := changes.Next()
	return text.Of(change.Key)
}

// hold puts a sorted batch into deltas, on so many cores. It needs mu.
func (s *Store) hold(changes record.Batch, cores int) {
	parts := s.cutBetweenPages(changes, len(changes)/cores)
	builders := []*deltaBuilder{&s.builder}
	for range parts[1:] {
		builders = append(builders, &deltaBuilder{mixer: s.mixer, stamp: s.builder.stamp})
	}
	bloated := make([][]string, len(parts))
	inParallel(len(parts), func(i int) {
		s.eachPage(parts[i], func(at slot, upper string, l label, own record.Batch) {
			builders[i].merge(at.cell(), own)
			if isBloated(upper, l, at.delta()) {
				bloated[i] = append(bloated[i], strings.Clone(firstKey(own)))
			}
		})
	})
	for _, b := range builders[1:] {
		s.builder.addedBytes += b.addedBytes
		s.builder.heldBytes += b.heldBytes
	}
	keys := slices.Concat(bloated...)
	s.bloated = append(s.bloated, keys...)
	s.outsized = slices.DeleteFunc(keys, func(key string) bool { return !s.isOutsized(key) })
	s.account(&s.builder)
}

// cutBetweenPages cuts a sorted batch into parts of about some size, of which no two touch one page.
func (s *Store) cutBetweenPages(changes record.Batch, partBytes int) (parts []record.Batch) {
	partBytes = max(partBytes, sharedBytes)
	for len(changes) > partBytes {
		rest := changes
		for len(changes)-len(rest)+len(firstChange(rest)) < partBytes {
			rest = rest[len(firstChange(rest)):]
		}
		key := firstKey(rest)
		upper, _ := s.tables[key[0]].find(key).read()
		takeBelow(&rest, upper)
		parts = append(parts, changes[:len(changes)-len(rest)])
		changes = rest
	}
	return append(parts, changes)
}

// account counts the memory that a builder has added, and takes its room if that is large.
func (s *Store) account(b *deltaBuilder) {
	s.deltaBytes.Add(b.heldBytes)
	b.heldBytes = 0
	if cap(b.changes)+cap(b.offsets) > stepBytes {
		*b = deltaBuilder{mixer: b.mixer, stamp: b.stamp, addedBytes: b.addedBytes}
	}
}

// eachPage visits each page that a sorted batch touches, with the changes that are its own.
func (s *Store) eachPage(changes record.Batch, visit func(at slot, upper string, l label, own record.Batch)) {
	var room [stageLookups]Lookup
	for len(changes) > 0 {
		for _, next := range s.locatePages(room[:0], changes) {
			upper, l := next.at.read()
			visit(next.at, upper, l, takeBelow(&changes, upper))
		}
	}
}

func isBloated(upper string, l label, changes delta) bool {
	return changes.size() > 2*int(l.bytes)+spareDeltaBytes || isHollow(upper, l, changes)
}

// isHollow reports whether a page is mostly deleted. One of large records has too few for spareDeletions, and any number of those
// could lie in a row. The last page makes no row, and is all that a small, busy table has.
func isHollow(upper string, l label, changes delta) bool {
	deletions := l.deletions + changes.deletions()
	return deletions > l.records/2+spareDeletions || upper != shelf.Top && deletions >= max(l.records, 1)
}

// takeBelow takes those of a sorted batch's changes that belong to the same page as the first, which has an upper bound.
func takeBelow(changes *record.Batch, upper string) (taken record.Batch) {
	first, rest, _ := changes.Next()
	if upper == shelf.Top {
		upper = string([]byte{first.Key[0] + 1})
	}
	for change, after, ok := rest.Next(); ok && text.Of(change.Key) < upper; change, after, ok = rest.Next() {
		rest = after
	}
	taken, *changes = (*changes)[:len(*changes)-len(rest)], rest
	return taken
}

// locatePages returns a lookup for each page that the first few changes of a batch touch, and starts to load their deltas.
func (s *Store) locatePages(lookups []Lookup, changes record.Batch) []Lookup {
	for len(changes) > 0 && len(lookups) < cap(lookups) {
		change, rest, _ := changes.Next()
		lookups = append(lookups, Lookup{Key: text.Of(change.Key)})
		changes = rest
	}
	s.locate(lookups)
	lookups = slices.CompactFunc(lookups, func(a, b Lookup) bool { return a.at == b.at })
	for i := range lookups {
		lookups[i].at.cell().Prefetch(0)
	}
	for i := range lookups {
		text.Prefetch(string(lookups[i].at.delta()))
	}
	return lookups
}

// Scan yields the records from start up to but not including end, from the disk and never from the cache.
func (s *Store) Scan(start, end string, yield shelf.Yield) error {
	r := s.NewReader(new(text.Arena))
	r.uncached = true
	for t := range len(s.tables) {
		from := max(start, string([]byte{byte(t)}))
		to := min(end, string([]byte{byte(t + 1)}))
		if from < to && !r.Scan(from, to, 1, yield) {
			break
		}
	}
	return r.Err
}

// Flush makes all that was applied or loaded durable.
func (s *Store) Flush() error {
	defer s.await()()
	return s.withLog(func() error {
		err := s.finishPass()
		if err != nil {
			return err
		}
		s.beginPass()
		return s.finishPass()
	})
}

// commit syncs the journal, writes a manifest, and drops the journals that the lap has outrun. It is called when no segment is open.
func (s *Store) commit() error {
	m := &s.standing
	err := s.journals.sync()
	if err != nil {
		return err
	}
	s.mu.Lock()
	m.newest = max(m.newest, s.applied)
	s.mu.Unlock()
	unlisted := s.journals.unlist()
	m.journals = s.journals.extents()
	m.lastFile = fileNumber(s.lastFile.Load())
	err = m.write(s.disk)
	if err != nil {
		return err
	}
	s.marks.Store(&marks{m.oldest, m.newest})
	for _, j := range unlisted {
		err = errors.Join(err, s.journals.setSpare(j.file))
	}
	return err
}

// fail stops the store for good: after a failed sync, a later one that succeeds proves nothing.
func (s *Store) fail(err error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.failure = cmp.Or(s.failure, err)
	return s.failure
}

func (s *Store) failed() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.failure
}

// Close sweeps, so that the next Open has no journal to replay and hold in memory. It is safe to kill the process meanwhile.
func (s *Store) Close() error {
	defer s.await()()
	close(s.closing)
	s.background.Wait()
	err := s.withLog(func() error {
		err := s.sweep()
		if err != nil {
			return err
		}
		// No delta is left for a pass.
		s.standing.oldest = s.applied
		s.log.slackBytes = 0
		err = s.log.tidy()
		if err != nil {
			return err
		}
		return s.journals.setSpare(0)
	})
	return errors.Join(err, s.closeFiles())
}

func (s *Store) closeFiles() (err error) {
	if s.journals.open != nil {
		err = s.journals.open.file.Close()
	}
	if s.log.file != nil {
		err = errors.Join(err, s.log.file.Close())
	}
	for number := range s.segments.open {
		s.segments.remove(number, func() {})
	}
	return err
}

func signal(wanted chan<- struct{}) {
	select {
	case wanted <- struct{}{}:
	default:
	}
}

func (s *Store) tendWhenWanted() {
	defer close(s.stopped)
	clock := time.NewTicker(tendEvery)
	defer clock.Stop()
	for {
		select {
		case <-s.closing:
			return
		case <-s.workWanted:
		case <-clock.C:
		}
		err := s.withLog(func() error {
			worked, err := s.tend()
			if worked {
				signal(s.workWanted)
			}
			return err
		})
		if err != nil {
			return // the next call reports it
		}
	}
}
