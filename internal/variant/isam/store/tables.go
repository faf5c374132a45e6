// Package store keeps ordered tables of rows in pages, in the manner of an indexed sequential file.
//
// A table is divided into sections of a few megabytes. Each has a primary area, an overflow area with
// the rows that have changed since, and pending rows in memory, which are saved now and then. Memory
// also holds each area's outline, so a row costs one read, a missing row none, and a range two.
// A table that is seldom read has several overflows, so that its rows are rewritten less often.
//
// A key's first byte is its table. The package knows nothing else of what rows mean.
package store

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
)

// Schema says how tables are used. Its strings list the letters of tables.
type Schema struct {
	// Unfiltered tables are read by range, or for rows that exist.
	Unfiltered string
	// SeldomRead tables have long pages, so that their outlines take next to no memory, and several overflows.
	SeldomRead string
	// Ranged tables are read by range for requests, which must not have to step over many deletions.
	Ranged string
	// Churning tables are small, and their rows are soon overwritten, so writing them to pages frees memory only for a moment.
	Churning string
	// Packed tables have values that begin with Columns. Like Unfiltered, these two are part of the format.
	Packed  string
	Columns []Column
	// Resident tables are kept in memory, as far as each group's allowance goes.
	Resident []Residence
}

// Residence is some tables, and the memory that their pages may take together.
type Residence struct {
	Tables string
	Bytes  int
}

func among(tables string, s *section) bool {
	return len(s.low) > 0 && strings.IndexByte(tables, s.low[0]) >= 0
}

// form says how a table's rows are written in pages.
type form struct {
	filtered bool
	columns  []Column
	// pageBytes is the most that a page of several rows takes.
	pageBytes int
}

func (s *Schema) formOf(of *section) form {
	f := form{filtered: !among(s.Unfiltered, of), pageBytes: blockBytes}
	if among(s.SeldomRead, of) {
		f.pageBytes = longPageBytes
	}
	if among(s.Packed, of) {
		f.columns = s.Columns
	}
	return f
}

// Tables is an open store. Append, Flush and Close are called one at a time. Queries and scans may run at any time before Close.
type Tables struct {
	schema Schema
	secret secret
	// memoryBytes is the whole process's, and sectionBytes the usual size of a primary area.
	memoryBytes  int
	sectionBytes int
	// phase keeps copies of the store from writing the same section at the same time.
	phase  float64
	opened time.Time

	device    variant.Writer
	folder    folder
	onDisk    *savedCatalog
	file      *pageFile
	rowCache  *cache
	shelf     *shelf
	slabs     sync.Pool
	nextArea  atomic.Uint64
	residence allowances

	// writing is held for whole passes and commits, and guards the fields after it. It is taken before mu.
	writing     sync.Mutex
	writers     [rewriters]writer
	uncommitted uncommitted

	// mu is held to publish a layout, and guards the fields after it.
	mu      sync.Mutex
	edition atomic.Pointer[edition]
	// applied is the last checkpoint that edition has all of, and appendedBytes counts the changes since Open.
	applied       uint64
	appendedBytes int64
	// durable is the marks of the catalog on disk, which has all that came before durableAt. They change with writing held too.
	durable   marks
	durableAt moment
	// waiters counts the calls that are waiting for the disk.
	waiters int
	failure error
	// room is signalled when pending rows have been written, or the store has failed.
	room *sync.Cond

	toRewrite chan struct{}
	stop      chan struct{}
	running   sync.WaitGroup
}

// Open opens the tables in a folder, or makes them if it is empty.
func Open(options variant.Options, schema Schema) (*Tables, error) {
	return openIn(diskFolder(options.Dir), options, schema)
}

func openIn(f folder, options variant.Options, schema Schema) (*Tables, error) {
	f = sharedFolder{f, options.Writer}
	options.Writer.Press(1)
	defer options.Writer.Press(0)
	onDisk := &savedCatalog{dir: options.Dir}
	c, err := findCatalog(f, onDisk)
	if err != nil {
		return nil, err
	}
	pages, err := openPageFile(f, options)
	if err != nil {
		return nil, err
	}
	memoryBytes := int(options.MemoryBytes)
	t := &Tables{
		schema:       schema,
		secret:       c.secret,
		memoryBytes:  memoryBytes,
		sectionBytes: min(memoryBytes/512, 4<<20),
		phase:        options.Phase,
		opened:       time.Now(),
		device:       options.Writer,
		folder:       f,
		onDisk:       onDisk,
		file:         pages,
		rowCache:     newCache(memoryBytes/32, 128),
		residence:    allowances{left: slices.Clone(schema.Resident)},
		applied:      c.marks.oldest,
		durable:      c.marks,
		durableAt:    moment{checkpoint: c.marks.oldest},
		toRewrite:    make(chan struct{}, 1),
		stop:         make(chan struct{}),
	}
	t.shelf = newShelf(func() int { return memoryBytes/32 + t.residence.unclaimedBytes() })
	t.room = sync.NewCond(&t.mu)
	t.slabs.New = func() any { return new(options.Reader.Buffer(slabBlocks)) }
	t.nextArea.Store(uint64(c.nextArea))
	err = t.recover(c)
	if err != nil {
		return nil, errors.Join(err, t.file.close())
	}
	t.edition.Store(editionOf(c.sections))
	t.running.Go(t.writeUntilStopped)
	wake(t.toRewrite)
	return t, nil
}

func findCatalog(f folder, onDisk *savedCatalog) (*catalog, error) {
	encoded, err := os.ReadFile(filepath.Join(onDisk.dir, catalogName))
	if err == nil {
		onDisk.expect(signatureOf(encoded), signatureOf(encoded))
		return decodeCatalog(encoded)
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	entries, err := os.ReadDir(onDisk.dir)
	if err != nil {
		return nil, err
	}
	entries = slices.DeleteFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() == newCatalogName })
	if slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() == pagesName }) {
		return nil, fmt.Errorf("%w: the catalog is missing", variant.ErrCorrupt)
	}
	if len(entries) > 0 {
		return nil, fmt.Errorf("%w: the folder holds %s, and no catalog", variant.ErrForeignFormat, entries[0].Name())
	}
	c := &catalog{secret: newSecret(), nextArea: 1, sections: newLayout()}
	return c, onDisk.replace(f, c.encode())
}

func (t *Tables) recover(c *catalog) error {
	// This makes the name of a new file of pages durable, and that of a catalog whose writer was killed.
	err := t.folder.sync()
	if err != nil {
		return err
	}
	return t.loadAreas(c.sections)
}

// Append adds a sorted batch, and moves the tables to a checkpoint unless that is 0. It waits if memory is full.
func (t *Tables) Append(checkpoint uint64, changes record.Batch) error {
	t.fail(t.checkFiles())
	t.mu.Lock()
	defer t.mu.Unlock()
	for t.failure == nil && t.isFull(t.edition.Load()) {
		t.room.Wait()
	}
	if len(changes) > 0 {
		next := t.edition.Load().successor()
		needsPass := t.add(next, changes, t.now())
		t.appendedBytes += int64(len(changes))
		t.edition.Store(next)
		if needsPass {
			wake(t.toRewrite)
		}
	}
	t.applied = max(t.applied, checkpoint)
	t.press()
	return t.failure
}

func wake(worker chan<- struct{}) {
	select {
	case worker <- struct{}{}:
	default:
	}
}

// Marks returns two checkpoints. A power cut would leave every change through oldest, and none after newest.
func (t *Tables) Marks() (oldest, newest uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.durable.oldest, t.durable.newest
}

// Flush makes all that was appended durable.
func (t *Tables) Flush() error {
	t.countWaiter(+1)
	defer t.countWaiter(-1)
	t.alone(func() error {
		_, now := t.snapshot()
		err := t.save(now, math.MaxInt)
		if err != nil {
			return err
		}
		return t.commit()
	})
	return t.err()
}

func (t *Tables) countWaiter(change int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.waiters += change
	t.press()
}

// fail ignores nil.
func (t *Tables) fail(err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.failure == nil && err != nil {
		t.failure = err
		t.room.Broadcast()
	}
}

func (t *Tables) err() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.failure
}

// Scan visits the rows from start up to but not including end, which may be nil. It reads past the cache of rows.
func (t *Tables) Scan(start, end []byte, yield func(key, value []byte) bool) error {
	const expectedRows = 256
	entered := t.file.space.enter()
	defer t.file.space.leave(entered)
	pages := sweep{file: t.file}
	var rows Cursor
	rows.open(&pages, t.edition.Load().from(start), start, end, expectedRows)
	for more := true; more; {
		more = rows.Next() && yield(rows.Key, rows.Value)
	}
	return pages.err
}

// Close flushes. It first writes pending rows to their pages wherever that is cheap, so that the next Open has fewer to load.
func (t *Tables) Close() error {
	t.countWaiter(+1)
	defer t.countWaiter(-1)
	close(t.stop)
	t.running.Wait()
	t.alone(t.rewriteCheap)
	return errors.Join(t.Flush(), t.file.close())
}

// allowances is the memory that is left for resident areas.
type allowances struct {
	mu   sync.Mutex
	left []Residence
}

// unclaimedBytes is lent to the shelf.
func (a *allowances) unclaimedBytes() (total int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, group := range a.left {
		total += group.Bytes
	}
	return total
}

// claim reports whether so many bytes of a section may be resident. A negative number gives them back.
func (a *allowances) claim(s *section, bytes int) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	for i := range a.left {
		group := &a.left[i]
		if among(group.Tables, s) && bytes <= group.Bytes {
			group.Bytes -= bytes
			return true
		}
	}
	return false
}
