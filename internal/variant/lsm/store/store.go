// Package store keeps the records of a checkpoint in four LSM trees, and keeps in memory what a machine will need of them.
package store

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/internal/variant/lsm/live"
	"ledgerline/internal/variant/lsm/lsm"
)

// engine is one of the trees.
type engine struct {
	*lsm.Tree
	kind *kind
}

// Store is all of variant.Store but Start. Reads may run at any time, on any goroutine.
//
// The directory cache agrees with the trees whenever no Apply or Load is running. So do the live tables, unless they are lent.
type Store struct {
	engines     []*engine
	engineOf    [256]*engine
	directories *directoryCache
	trash       trashTable
	// files is nil unless the live tables are lent, since a standby reads nothing.
	files     atomic.Pointer[fileCache]
	fileBytes int64
	disk      *lsm.Disk
	// mostKeptBytes is the size of the files' tree up to which a machine keeps blocks.
	mostKeptBytes int64

	dir string
	// checked is the engine whose files were last looked for.
	checked int

	// writing orders Apply and Load with the lending of the live tables.
	writing sync.Mutex
	live    *live.Tables
	lent    bool
	// broken is set if the live tables could not be put back as they were.
	broken error
}

// Open opens or creates a store, and loads the live tables, every filter and index, and as many directories as fit.
func Open(options variant.Options) (*Store, error) {
	disk := lsm.NewDisk(options, options.MemoryBytes/filterShare, options.MemoryBytes/blockShare)
	defer disk.Hurry()()
	err := claimFolder(disk, options.Dir)
	if err != nil {
		return nil, err
	}
	s := &Store{dir: options.Dir, live: live.New(), directories: newDirectoryCache(options.MemoryBytes / directoryShare), fileBytes: min(options.MemoryBytes/fileShare, mostFileBytes)}
	s.disk = disk
	s.mostKeptBytes = options.MemoryBytes / keptTreeShare
	for _, kind := range kinds {
		tree, err := lsm.Open(disk, kind.options(options.MemoryBytes))
		if err != nil {
			return nil, errors.Join(err, s.Close())
		}
		e := &engine{tree, kind}
		s.engines = append(s.engines, e)
		for _, table := range []byte(kind.tables) {
			s.engineOf[table] = e
		}
	}
	err = s.preload()
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *Store) preload() error {
	liveErr := s.engineOf[layout.Globals].Scan(nil, nil, func(key, value []byte) bool {
		s.live.Set(layout.ParseKey(key), append([]byte{}, value...))
		return true
	})
	left := mostPreloaded
	directoriesErr := s.engineOf[layout.Directories].Scan(nil, []byte{byte(layout.Directories) + 1}, func(key, value []byte) bool {
		left--
		return s.directories.preload(layout.ParseKey(key), value, left == 0)
	})
	return errors.Join(liveErr, directoriesErr, s.trash.open(s.engineOf[layout.Trash].Tree))
}

// Source returns what any other source must pass its reads on to.
func (s *Store) Source() lsm.Source { return s.disk.Source() }

// Marks implements variant.Store.
func (s *Store) Marks() (oldest, newest uint64) {
	oldest = ^uint64(0)
	for _, e := range s.engines {
		mark := e.Mark()
		oldest = min(oldest, mark)
		newest = max(newest, mark)
	}
	return oldest, newest
}

// Apply implements variant.Store.
func (s *Store) Apply(checkpoint uint64, changes record.Batch) error {
	err := s.checkFiles()
	if err != nil {
		return err
	}
	return s.write(changes, func(e *engine, parts []record.Batch) error {
		if e.IsPast(checkpoint) {
			return nil
		}
		defer s.rememberAll(e, parts)
		return e.Apply(checkpoint, parts)
	})
}

// checkFiles looks for deleted, shortened or replaced files in one tree a call. There are four, which is as many calls as variant.Store allows.
func (s *Store) checkFiles() error {
	s.checked = (s.checked + 1) % len(s.engines)
	return errors.Join(lsm.CheckContents(filepath.Join(s.dir, formatFile), []byte(format)), s.engines[s.checked].CheckFiles())
}

// Load implements variant.Store.
func (s *Store) Load(records record.Batch) error {
	return s.write(records, func(e *engine, parts []record.Batch) (err error) {
		for _, part := range parts {
			err = errors.Join(err, e.Load(part))
		}
		s.rememberAll(e, parts)
		return err
	})
}

// write gives each tree its parts of a batch, side by side.
func (s *Store) write(changes record.Batch, write func(*engine, []record.Batch) error) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	parts := map[*engine][]record.Batch{}
	var trashed record.Batch
	for table, part := range byTable(changes) {
		e := s.engineOf[table]
		if e == nil {
			return fmt.Errorf("a change to table %q, which the specification lacks", table)
		}
		parts[e] = append(parts[e], part)
		if layout.Table(table) == layout.Trash {
			trashed = part
		}
	}
	var group errgroup.Group
	for _, e := range s.engines {
		group.Go(func() error { return write(e, parts[e]) })
	}
	err := group.Wait()
	return errors.Join(err, s.trash.follow(trashed), s.broken)
}

// byTable cuts a sorted batch where the table changes.
func byTable(changes record.Batch) iter.Seq2[byte, record.Batch] {
	return func(yield func(byte, record.Batch) bool) {
		for {
			first, rest, ok := changes.Next()
			if !ok {
				return
			}
			for next, after, ok := rest.Next(); ok && next.Key[0] == first.Key[0]; next, after, ok = rest.Next() {
				rest = after
			}
			if !yield(first.Key[0], changes[:len(changes)-len(rest)]) {
				return
			}
			changes = rest
		}
	}
}

func (s *Store) rememberAll(e *engine, parts []record.Batch) {
	switch {
	case e.kind == treeKind:
		for change := range each(parts) {
			s.directories.follow(layout.ParseKey(change.Key), change.Value, s.lent)
		}
	case e.kind == liveKind && !s.lent:
		s.setLive(parts)
	case e.kind == filesKind && s.lent:
		s.fitCaches()
		files := *s.files.Load()
		for change := range each(parts) {
			files.forget(layout.HashEncoded(change.Key))
		}
	}
}

// setLive sets records a few at a time, having asked for what they will need.
func (s *Store) setLive(parts []record.Batch) {
	const atOnce = 256
	records := make([]layout.Record, 0, atOnce)
	setAll := func() {
		s.live.Approach(len(records),
			func(i int, coming *live.Coming) { coming.Add(records[i].Key, nil, records[i].Value) },
			func(i int) { s.live.Set(records[i].Key, records[i].Value) })
		records = records[:0]
	}
	for change := range each(parts) {
		records = records[:len(records)+1]
		r := &records[len(records)-1]
		r.Key = layout.ParseKey(change.Key)
		r.Value = nil
		if !change.Deleted {
			r.Value = append([]byte{}, change.Value...)
		}
		if len(records) == atOnce {
			setAll()
		}
	}
	setAll()
}

func each(parts []record.Batch) iter.Seq[record.Change] {
	return func(yield func(record.Change) bool) {
		for _, part := range parts {
			for change := range part.All() {
				if !yield(change) {
					return
				}
			}
		}
	}
}

// Lend hands the live tables to a machine, which changes them round by round. Checkpoints leave them alone meanwhile.
func (s *Store) Lend() (*live.Tables, error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.lent = s.broken == nil
	if s.lent {
		s.fitCaches()
	}
	s.markBusyTrees()
	return s.live, s.broken
}

func (s *Store) markBusyTrees() {
	s.engineOf[layout.Entries].SetBusy(s.lent)
	s.engineOf[layout.Directories].SetBusy(s.lent)
}

func (s *Store) fitCaches() {
	s.fitFileCache()
	s.disk.KeepBlocks(s.engineOf[layout.Entries].Bytes() <= s.mostKeptBytes)
}

// fitFileCache sizes the cache of files by the store, and begins it afresh whenever it should be twice as large.
// Whoever still reads the old one has a pin from before, so the history has all that it misses.
func (s *Store) fitFileCache() {
	const leastBytes, storeShare = 64 << 20, 8
	wanted := min(s.fileBytes, max(leastBytes, s.engineOf[layout.Entries].Bytes()/storeShare))
	present := s.files.Load()
	if present == nil || 2*present.bytes() <= wanted {
		s.files.Store(new(newFileCache(wanted)))
	}
}

// Reclaim takes the live tables back, and undoes what no checkpoint has confirmed. Changed must yield all such keys.
func (s *Store) Reclaim(changed iter.Seq[layout.Key]) {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.lent = false
	s.live.Wheel.Halt()
	s.markBusyTrees()
	s.files.Store(nil)
	s.disk.KeepBlocks(false)
	for key := range changed {
		value, err := s.Fetch(nil, key)
		if err != nil {
			s.broken = err
			return
		}
		s.live.Set(key, value)
	}
}

// Cached returns the value of a directory or parent record, if memory knows it or knows that there is none.
func (s *Store) Cached(key layout.Key, hash uint64) (value []byte, known bool) {
	return s.directories.find(key, hash)
}

// Fetch returns a record, which may take a read of the disk. The source may be nil, here and below.
func (s *Store) Fetch(source lsm.Source, key layout.Key) ([]byte, error) {
	e := s.engineOf[key.Table]
	get := func(key layout.Key) ([]byte, error) {
		var buffer [layout.MaxKeyBytes]byte
		return e.Get(source, key.Append(buffer[:0]))
	}
	files := s.files.Load()
	switch {
	case e.kind == treeKind:
		return s.directories.fill(key, get)
	case e.kind != filesKind || files == nil:
		return get(key)
	}
	return files.get(key, get)
}

// Scan implements variant.Store.
func (s *Store) Scan(start, end []byte, yield func(key, value []byte) bool) error {
	wanted := true
	for table, e := range s.engineOf {
		if e == nil || !wanted {
			continue
		}
		lower := slices.MaxFunc([][]byte{start, {byte(table)}}, bytes.Compare)
		upper := []byte{byte(table) + 1}
		if end != nil && bytes.Compare(end, upper) < 0 {
			upper = end
		}
		if bytes.Compare(lower, upper) >= 0 {
			continue
		}
		err := e.Scan(lower, upper, func(key, value []byte) bool {
			wanted = yield(key, value)
			return wanted
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// Flush implements variant.Store.
func (s *Store) Flush() error {
	var group errgroup.Group
	for _, e := range s.engines {
		group.Go(e.Flush)
	}
	return group.Wait()
}

// Close implements variant.Store.
func (s *Store) Close() error {
	for _, e := range s.engines {
		e.Close()
	}
	return nil
}
