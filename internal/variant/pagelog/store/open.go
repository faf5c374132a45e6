package store

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/pagelog/keyed"
)

// Options configure a store.
type Options struct {
	Disk Disk
	// Reader reads the same files as Disk.
	Reader      variant.Reader
	MemoryBytes int64
	// Phase is that of variant.Options.
	Phase float64
	// Filtered lists the tables in which absent keys are looked for.
	Filtered string
	// Favoured lists the tables that have a cache to themselves. Open fills it, in this order.
	Favoured string
	// Pinned lists the tables whose pages are all kept in memory, outside the shares of MemoryBytes.
	Pinned string
	// Packed lists the tables whose values are mostly nodes.
	Packed string
}

// The shares of Options.MemoryBytes.
const (
	deltaShare    = 4
	favouredShare = 12
	commonShare   = 32
	// pageDeltaShare bounds one page's delta, such as that on which ascending keys all fall. Rewriting it takes about seven times its size.
	pageDeltaShare = 32
	// usualCommonShare includes what lendMemory adds.
	usualCommonShare = 8
	// These two are of disk. Open replays the journals, and a lap replaces pages in proportion to the deltas that memory holds.
	journalShare = 3
	slackShare   = 4
)

// mostPageDeltaBytes bounds that delta at any memory, since each checkpoint copies its index and it goes into one segment.
const mostPageDeltaBytes = maxSegmentBytes

// replayableBytes are the journals that Open replays in a few seconds. Beyond four cores, reading them sets the pace.
func replayableBytes() int64 { return int64(min(workers(), 4)) * 768 << 20 }

// preloadBytes is the most that Open reads into the favoured cache. A file has two records, so it comes to 1.3 bytes a file.
func (s *Store) preloadBytes() int64 {
	var records int64
	for i := range s.tables {
		records += s.PagedRecords(byte(i))
	}
	return records * 2 / 3
}

// PagedRecords counts a table's records as its pages have them, without their deltas.
func (s *Store) PagedRecords(table byte) (records int64) {
	s.tables[table].index.Load().each("", func(at slot) bool {
		_, l := at.read()
		records += int64(l.records)
		return true
	})
	return records
}

// Open opens a store, or makes one in an empty folder.
func Open(options Options) (*Store, error) {
	names, err := options.Disk.List()
	if err != nil {
		return nil, err
	}
	m, err := findManifest(options.Disk, names)
	if err != nil {
		return nil, err
	}
	s := newStore(options, m)
	err = s.recover(names)
	if err == nil {
		err = s.preload(options.Pinned, math.MaxInt64)
	}
	if err == nil {
		err = s.preload(options.Favoured, min(options.MemoryBytes/favouredShare, s.preloadBytes()))
	}
	if err != nil {
		_ = s.closeFiles() // the failure matters more
		return nil, err
	}
	s.lendMemory()
	s.background.Go(s.tendWhenWanted)
	return s, nil
}

func isLogFile(name string) bool {
	return strings.HasSuffix(name, segmentSuffix) || strings.HasSuffix(name, journalSuffix)
}

func findManifest(disk Disk, names []string) (manifest, error) {
	if slices.Contains(names, manifestName) {
		return readManifest(disk)
	}
	if slices.ContainsFunc(names, isLogFile) {
		return manifest{}, corrupt(manifestName, "is missing")
	}
	for _, name := range names {
		if name != draftName {
			return manifest{}, fmt.Errorf("%w: it has the file %q", variant.ErrForeignFormat, name)
		}
	}
	m := manifest{filterKey: keyed.NewKey()}
	return m, m.write(disk)
}

func newStore(options Options, m manifest) *Store {
	s := &Store{
		disk:            options.Disk,
		filterKey:       m.filterKey,
		segments:        segments{reader: options.Reader, open: map[fileNumber]*segmentFile{}},
		maxDeltaBytes:   options.MemoryBytes / deltaShare,
		maxJournalBytes: min(options.MemoryBytes/journalShare, replayableBytes()),
		replayed:        len(m.journals) > 0,
		standing:        m,
		applied:         m.oldest,
		lap:             lap{phase: options.Phase},
		workWanted:      make(chan struct{}, 1),
		closing:         make(chan struct{}),
		drained:         make(chan struct{}, 1),
		stopped:         make(chan struct{}),
	}
	s.maxPageDeltaBytes = int(min(max(options.MemoryBytes/pageDeltaShare, stepBytes), mostPageDeltaBytes))
	s.mixer = keyed.NewMixer()
	s.builder.mixer = s.mixer
	s.builder.stamp = saved.next()
	s.pass = pass{table: len(s.tables), began: time.Now(), head: options.Phase}
	s.marks.Store(&marks{m.oldest, m.newest})
	s.lastFile.Store(uint32(m.lastFile))
	s.journals.store = s
	for _, e := range m.journals {
		s.journals.closed = append(s.journals.closed, closedJournal{e, s.lap.oneLapOn()})
	}
	s.journals.publish()
	s.log = &pageLog{store: s, uses: map[fileNumber]*segmentUse{}, slackBytes: options.MemoryBytes / slackShare}
	s.log.dropRoom()
	s.favoured = &cache{spareBytes: options.MemoryBytes / favouredShare}
	pinned := &cache{pinned: true}
	s.common = newChoosyCache(options.MemoryBytes/commonShare, options.MemoryBytes/usualCommonShare)
	for i := range s.tables {
		t := &s.tables[i]
		t.name = byte(i)
		t.index.Store(emptyIndex())
		t.packed = strings.IndexByte(options.Packed, byte(i)) >= 0
		t.filtered = strings.IndexByte(options.Filtered, byte(i)) >= 0
		t.cache = s.common
		if strings.IndexByte(options.Favoured, t.name) >= 0 {
			t.cache = s.favoured
		}
		if strings.IndexByte(options.Pinned, t.name) >= 0 {
			t.cache = pinned
		}
		t.favoured = t.cache != s.common
	}
	return s
}

// recover rebuilds the index and the deltas, and removes the files that a crash left unlisted.
func (s *Store) recover(names []string) error {
	listed := map[string]bool{}
	for _, e := range s.standing.segments {
		listed[e.file.name(segmentSuffix)] = true
		s.lastFile.Store(max(s.lastFile.Load(), uint32(e.file)))
	}
	for _, e := range s.standing.journals {
		listed[e.file.name(journalSuffix)] = true
		s.lastFile.Store(max(s.lastFile.Load(), uint32(e.file)))
	}
	err := s.log.recover(s.standing.segments)
	if err != nil {
		return err
	}
	// The manifest that was read may not have been synced, and an older one may need those files.
	err = s.disk.Sync()
	for _, name := range names {
		if err == nil && isLogFile(name) && !listed[name] {
			err = s.disk.Remove(name)
		}
	}
	if err != nil {
		return err
	}
	return s.replay(s.standing.journals)
}

func (s *Store) preload(tables string, budgetBytes int64) error {
	r := s.NewReader(nil)
	for _, name := range []byte(tables) {
		t := &s.tables[name]
		t.index.Load().each("", func(at slot) bool {
			_, l := at.read()
			budgetBytes -= int64(l.bytes)
			if budgetBytes < 0 {
				return false
			}
			if l.records > 0 {
				r.want(t, l.address)
			}
			if len(r.wanted) == maxReadAhead {
				r.Fetch(nil)
			}
			return true
		})
	}
	r.Fetch(nil)
	return r.Err
}
