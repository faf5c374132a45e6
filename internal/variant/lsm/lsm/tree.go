// Package lsm is a log-structured merge tree that is written a sorted batch at a time.
//
// A tree is a stack of sorted runs. Each checkpoint becomes a run in memory, a flush merges those into one on the
// disk, and runs of like size are merged in the background. It has no log, since the host's checkpoints are one.
//
// Every table's index and filter stay in memory. So a lookup reads one page, and a scan of a family reads only the runs that have some of it.
package lsm

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/core/record"
)

const (
	// flushPeriod is the usual time between flushes. A longer one would lengthen the replay after a crash.
	flushPeriod = 25 * time.Second
	// leastIngest is the smallest load that is worth a file of its own.
	leastIngest = 256 << 10
	// mostSyncing bounds how far loads run ahead of the disk, in tables.
	mostSyncing = 8
)

// Options describe a tree.
type Options struct {
	Folder string
	// FilterBits is the size of a key in the filters of the oldest run. With 0 that has none, and those of the others have only families.
	FilterBits int
	// HasNodes says that values are worth packing as nodes.
	HasNodes bool
	// The runs in memory are flushed at about MemoryBytes and SparePercent of the room that filters leave. A writer waits at twice that.
	MemoryBytes, SparePercent int64
	// TableBytes is the size of a full table while the tree is small. Past SmallTables of under half the full size, those are joined.
	TableBytes  int64
	SmallTables int
}

// Tree is an ordered set of records. One goroutine at a time may write, and any number may read meanwhile.
type Tree struct {
	disk    *Disk
	options Options
	// seed keys the filters.
	seed       uint64
	lastNumber atomic.Uint64
	current    atomic.Pointer[version]
	// named has the runs that Open would need after a crash: those of the manifest, and of the next while that is being saved.
	named atomic.Pointer[[]*run]
	// manifests has what the manifest may hold: that of the last save, and of the next while that is under way.
	manifests atomic.Pointer[[][]byte]
	// wasted counts the deletions that scans of families have stepped over since the last merge into the oldest run began.
	wasted atomic.Int64

	// isBusy says that lookups are frequent.
	isBusy atomic.Bool

	// mu guards changes of current, and the fields through failure. It is never held while the disk is waited for.
	mu sync.Mutex
	// The runs have every checkpoint through applied, the stored ones through flushed, and the manifest through synced.
	applied, flushed uint64
	synced           atomic.Uint64
	// merges counts the merges of stored runs that are under way, and merged announces the end of each.
	merges int
	merged sync.Cond
	// failure is the first error of a flush or merge. The tree takes no writes after it.
	failure error

	// flushing is held for a whole flush, tidying to merge runs in memory or to take them for a flush, and saving to write the manifest.
	flushing, tidying, saving sync.Mutex
	// flushBegan is nil unless a flush is under way.
	flushBegan atomic.Pointer[time.Time]

	// intake measures checkpoints, and loads the loaded tables.
	intake, loads                        intake
	flushBudget, mergeBudget, joinBudget budget
	// awaited counts the calls of Flush that are under way.
	awaited atomic.Int64

	// syncing has an item for each loaded table that is being synced.
	syncing chan struct{}
	// Each write leaves an item in untidy and in unflushed, unless there is one. Each loaded table and each flush leaves one in unjoined.
	untidy, unflushed, unjoined chan struct{}
	closing                     chan struct{}
	background                  sync.WaitGroup
}

// Open opens or creates a tree. It starts no work until it is written to.
func Open(disk *Disk, options Options) (*Tree, error) {
	t := &Tree{disk: disk, options: options, syncing: make(chan struct{}, mostSyncing), closing: make(chan struct{})}
	t.untidy = make(chan struct{}, 1)
	t.unflushed = make(chan struct{}, 1)
	t.unjoined = make(chan struct{}, 1)
	t.merged.L = &t.mu
	t.current.Store(new(version))
	t.current.Load().holders.Store(1)
	t.named.Store(new([]*run))
	t.manifests.Store(new([][]byte))
	err := t.restore()
	if err != nil {
		t.Close()
		return nil, err
	}
	t.named.Store(new(t.current.Load().stored()))
	t.background.Go(t.keepTidy)
	t.background.Go(t.keepFlushed)
	t.background.Go(t.keepJoined)
	return t, nil
}

// Close drops what has not been flushed. A merge that is under way keeps the tables that it has finished.
func (t *Tree) Close() {
	defer t.disk.Hurry()()
	close(t.closing)
	t.background.Wait()
	for _, r := range t.current.Load().runs {
		t.detachAll(r.tables)
	}
}

// Bytes returns about how large the tree is.
func (t *Tree) Bytes() int64 { return weightOf(t.current.Load().runs) }

// SetBusy says whether lookups are frequent, so that it is worth keeping the runs in memory few.
func (t *Tree) SetBusy(isBusy bool) { t.isBusy.Store(isBusy) }

// Mark returns the last checkpoint that is durable.
func (t *Tree) Mark() uint64 { return t.synced.Load() }

// IsPast reports whether the tree has a later checkpoint. After a crash, one that is given again must be
// left out: were it flushed without those that follow it, the disk would have old values under a later mark.
func (t *Tree) IsPast(checkpoint uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.applied > checkpoint
}

// Apply adds the sorted changes of a checkpoint, which the tree must not be past.
func (t *Tree) Apply(checkpoint uint64, parts []record.Batch) error {
	defer t.press()
	if t.isOverfull() {
		t.makeRoom()
	}
	tables, err := t.write(parts, target{inMemory: true})
	if err != nil {
		return err
	}
	for _, table := range tables {
		t.intake.add(table.bytes())
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.install(0, 0, newRuns(tables, nil, false), nil)
	t.applied = max(t.applied, checkpoint)
	signal(t.untidy)
	signal(t.unflushed)
	return t.failure
}

func signal(wanted chan<- struct{}) {
	select {
	case wanted <- struct{}{}:
	default:
	}
}

// write returns one table, or none if it would be empty.
func (t *Tree) write(parts []record.Batch, to target) ([]*table, error) {
	w := t.newWriter(to)
	for _, part := range parts {
		for change := range part.All() {
			if change.Deleted {
				w.add(change.Key, nil, nil)
			} else {
				w.add(change.Key, change.Value, nil)
			}
		}
	}
	return listOf(w.finish(nil))
}

func listOf(one *table, err error) ([]*table, error) {
	if one == nil {
		return nil, err
	}
	return []*table{one}, err
}

// Load adds sorted records that belong to no checkpoint. If the tree has nothing among their
// keys, then their age does not matter, and they go straight to the oldest run that has a gap for them.
func (t *Tree) Load(records record.Batch) error {
	if len(records) < leastIngest {
		return t.Apply(0, []record.Batch{records})
	}
	first, last := span(records)
	vacant, err := t.isVacant(first, last)
	if err != nil {
		return err
	}
	if !vacant {
		return t.Apply(0, []record.Batch{records})
	}
	defer t.disk.Hurry()()
	tables, err := t.write([]record.Batch{records}, target{isOldest: true, isLoaded: true})
	if len(tables) == 0 {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.ingest(tables[0])
	t.loads.add(tables[0].bytes())
	signal(t.unjoined)
	t.startMerges()
	return t.failure
}

func span(records record.Batch) (first, last []byte) {
	for change := range records.All() {
		if first == nil {
			first = change.Key
		}
		last = change.Key
	}
	return first, last
}

func (t *Tree) ingest(loaded *table) {
	v := t.current.Load()
	for _, r := range slices.Backward(v.stored()) {
		later := r.from(loaded.first())
		hasGap := len(later) == 0 || bytes.Compare(loaded.last, later[0].first()) < 0
		if hasGap && !r.merging && bytes.Compare(r.floor, loaded.first()) <= 0 {
			tables := slices.Concat(r.tables[:len(r.tables)-len(later)], []*table{loaded}, later)
			t.replace([]*run{r}, newRuns(tables, r.floor, false), nil)
			return
		}
	}
	t.install(v.inMemory, 0, newRuns([]*table{loaded}, nil, false), nil)
}

var errClosing = errors.New("the tree is being closed")

func (t *Tree) fail(err error) {
	if t.failure == nil {
		t.failure = MissingIsDamage(err)
	}
}

func (t *Tree) isClosing() bool {
	select {
	case <-t.closing:
		return true
	default:
		return false
	}
}
