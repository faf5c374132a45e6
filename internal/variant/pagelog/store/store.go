// Package store keeps ordered records in a log of pages, with its index apart, in memory.
//
// A page holds some dozens of neighbouring records. The index has a bound, an address and a small
// filter for each, so a record costs one read and an absent one none. A checkpoint is appended to a
// journal, and its changes wait in the index, in a delta beside each page that they touch. A sweep laps
// the keys, and appends a new page for each that has a delta. A segment of the log in which few pages
// are still current is cleaned, by appending those again.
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
	// commitDelay gathers several checkpoints into one sync.
	commitDelay = 3 * time.Second
	// A page does not wait for the lap once its delta is twice its size and spareDeltaBytes, which every further change would copy.
	spareDeltaBytes = 4 << 10
	// Nor once it has more deletions than half its records and spareDeletions, which every scan would pass over.
	spareDeletions = 16
	// journalFraction of a checkpoint is the least that it adds to the burden, which bounds a journal.
	journalFraction = 3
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
// Every change is in the journal before it is in a delta, and a journal is dropped only once a lap that began
// after its end is durable. Replaying it over pages that have some of its changes does no harm.
type Store struct {
	disk      Disk
	filterKey keyed.Key
	mixer     *keyed.Mixer
	tables    [0xff]table
	segments  segments

	// replayed says that a journal from before Open may remain, and loaded that Load's pages may be in the open segment.
	replayed, loaded bool
	// applied counts the calls of Apply.
	applied uint64

	// logMu is held through one step of rewriting. It and the two locks below are taken in this order.
	logMu sync.Mutex
	log   *pageLog
	lap   *lap // nil between two

	lastFile atomic.Uint32
	mark     atomic.Uint64
	// deltaBytes is the memory that all deltas hold. Apply waits while it is above maxDeltaBytes.
	deltaBytes                 atomic.Int64
	maxDeltaBytes, maxLapBytes int64

	// commitMu is held while a manifest is written or the journal is switched.
	commitMu sync.Mutex
	// mu is held while a batch is added, and guards the fields below.
	mu      sync.Mutex
	journal *journal // nil until there is something to write
	// spare, unless 0, is a dropped journal that the next will overwrite, since freeing blocks can cost a disk as much as writing them.
	spare    fileNumber
	standing manifest // the next manifest, but for the open journal
	failure  error
	builder  deltaBuilder
	// burdenBytes is what the checkpoints since the last lap began have added to the deltas, or a third of what they have added to the journal if that was more.
	burdenBytes int64
	// bloated has a key of each page that should be rewritten at once.
	bloated []string

	// drained is signalled when deltas have gone, and stopped is closed when no more will.
	drained      chan struct{}
	stopped      chan struct{}
	workWanted   chan struct{}
	commitWanted chan struct{}
	closing      chan struct{}
	background   sync.WaitGroup
}

// Mark returns the checkpoint that is durable.
func (s *Store) Mark() uint64 { return s.mark.Load() }

// Apply moves the store to a checkpoint. Every few times it checks that the files are still whole, and after any failure, which their loss may have caused.
func (s *Store) Apply(checkpoint uint64, changes record.Batch) error {
	err := s.apply(checkpoint, changes)
	s.applied++
	if err == nil && s.applied%checkEvery != 0 {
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
	err := s.sealLoads()
	if err != nil {
		return err
	}
	s.waitForRoom()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failure == nil {
		s.failure = s.writeJournal(changes)
	}
	if s.failure != nil {
		return s.failure
	}
	s.builder.addedBytes = 0
	s.bloated = append(s.bloated, s.hold(&s.builder, changes, nil)...)
	s.burdenBytes += max(s.builder.addedBytes, int64(len(changes))/journalFraction)
	s.standing.checkpoint = max(s.standing.checkpoint, checkpoint)
	signal(s.commitWanted)
	if len(changes) > 0 {
		signal(s.workWanted)
	}
	return nil
}

func (s *Store) waitForRoom() {
	for s.deltaBytes.Load() > s.maxDeltaBytes {
		signal(s.workWanted)
		select {
		case <-s.drained:
		case <-s.stopped:
			return
		}
	}
}

// Load writes a sorted batch straight into pages. No change that has been applied since Open lies within its span of keys.
func (s *Store) Load(records record.Batch) error {
	if s.replayed {
		// The journal's changes are older than these, and would hide them.
		s.replayed = false
		err := s.withLog(s.sweep)
		if err != nil {
			return err
		}
	}
	s.loaded = true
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
		s.holdInPage(&s.builder, at, own)
		s.mu.Unlock()
		own = nil
	}
	next.add(at)
	next.olds[len(next.olds)-1].loaded = own
	next.bytes += len(own)
}

// sealLoads makes what was loaded durable, which it must be before any later checkpoint is.
func (s *Store) sealLoads() error {
	if !s.loaded {
		return nil
	}
	s.loaded = false
	return s.withLog(s.log.seal)
}

// withLog does some work on the log, unless earlier work has failed and left it half done.
func (s *Store) withLog(work func() error) error {
	s.logMu.Lock()
	defer s.logMu.Unlock()
	err := s.failed()
	if err == nil {
		err = work()
	}
	if err != nil {
		return s.fail(err)
	}
	return nil
}

func (s *Store) writeJournal(changes record.Batch) error {
	if len(changes) == 0 {
		return nil
	}
	if s.journal == nil {
		number := s.nextFile()
		file, err := s.createJournal(number.name(journalSuffix))
		if err != nil {
			return err
		}
		s.journal = &journal{number: number, file: file}
	}
	return s.journal.append(changes)
}

func (s *Store) createJournal(name string) (Appender, error) {
	if s.spare == 0 {
		return s.disk.Create(name)
	}
	err := s.disk.Rename(s.spare.name(journalSuffix), name)
	if err != nil {
		return nil, err
	}
	s.spare = 0
	return s.disk.Overwrite(name)
}

func (s *Store) nextFile() fileNumber { return fileNumber(s.lastFile.Add(1)) }

func firstKey(changes record.Batch) string {
	if changes[0]|changes[1] < 0x80 { // nearly always
		return text.Of(changes[2 : 2+changes[0]])
	}
	change, _, _ := changes.Next()
	return text.Of(change.Key)
}

// hold puts a sorted batch into deltas, but for the pages that already have it, and returns a key of each page that is now bloated.
// It needs mu, or else that nobody else uses the batch's tables.
func (s *Store) hold(b *deltaBuilder, changes record.Batch, has func(address) bool) (bloated []string) {
	var room [stageLookups]Lookup
	for len(changes) > 0 {
		for _, next := range s.locatePages(room[:0], changes) {
			upper, l := next.at.read()
			own := takeBelow(&changes, upper)
			if has != nil && has(l.address) {
				continue
			}
			merged := s.holdInPage(b, next.at, own)
			if merged.size() > 2*int(l.bytes)+spareDeltaBytes || isHollow(upper, l, merged) {
				bloated = append(bloated, strings.Clone(next.Key))
			}
		}
	}
	return bloated
}

// isHollow reports whether a page is mostly deleted. One of large records has too few for spareDeletions, and any number of those
// could lie in a row. The last page makes no row, and is all that a small, busy table has.
func isHollow(upper string, l label, changes delta) bool {
	deletions := changes.deletions()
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

// holdInPage adds some of a page's own changes to its delta, and returns that.
func (s *Store) holdInPage(b *deltaBuilder, at slot, changes record.Batch) delta {
	oldSize, oldFootprint := at.delta().size(), at.cell().Footprint()
	b.merge(at.cell(), changes)
	merged := at.delta()
	b.addedBytes += int64(merged.size() - oldSize)
	s.deltaBytes.Add(int64(at.cell().Footprint() - oldFootprint))
	return merged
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
func (s *Store) Flush() error { return errors.Join(s.sealLoads(), s.commit()) }

// commit syncs the journal, and writes a manifest.
func (s *Store) commit() error {
	s.commitMu.Lock()
	defer s.commitMu.Unlock()
	s.mu.Lock()
	next := s.standing
	open := s.journal
	if open != nil {
		next.journals = append(slices.Clip(next.journals), extent{file: open.number, end: open.bytes})
	}
	err := s.failure
	s.mu.Unlock()

	if err == nil && open != nil {
		err = open.file.Sync()
	}
	if err == nil {
		err = next.write(s.disk)
	}
	if err != nil {
		return s.fail(err)
	}
	s.mark.Store(next.checkpoint)
	return nil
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
	close(s.closing)
	s.background.Wait()
	err := s.withLog(s.sweep)
	if err == nil {
		s.log.slackBytes = 0
		err = s.withLog(s.log.tidy)
	}
	if err == nil && s.spare != 0 {
		err = s.disk.Remove(s.spare.name(journalSuffix))
	}
	return errors.Join(err, s.closeFiles())
}

func (s *Store) closeFiles() (err error) {
	if s.journal != nil {
		err = s.journal.file.Close()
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

func (s *Store) commitWhenWanted() {
	for {
		select {
		case <-s.closing:
			return
		case <-s.commitWanted:
		}
		select {
		case <-s.closing:
			return
		case <-time.After(commitDelay):
		}
		_ = s.commit() // the next call reports a failure
	}
}

func (s *Store) tendWhenWanted() {
	defer close(s.stopped)
	for {
		select {
		case <-s.closing:
			return
		case <-s.workWanted:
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
