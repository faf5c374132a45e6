package sqlite

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"ledgerline/internal/record"
)

const (
	runSuffix = ".run"
	// summaryRow describes the run. The blocks are the rows before it, from 0.
	summaryRow = 1 << 30
	// blocksPerReader sets how many goroutines can read a run at once.
	blocksPerReader = 2048
)

// run is an immutable database of sorted changes. It is safe for concurrent use.
type run struct {
	id   uint64
	path string
	summary
	readers []runReader
	cache   *blockCache
	frames  []atomic.Uint32 // where in the cache each block was last put, or 0
}

// runReader is a connection that is opened when it is first needed.
type runReader struct {
	sync.Mutex
	conn *conn
}

// summary is the part of a run that stays in memory.
type summary struct {
	weight          int // the bytes of all the blocks
	puts, deletions int
	fences
	filter filter
}

func (s *summary) encode() []byte {
	e := encoder{}.uint(uint64(s.weight)).uint(uint64(s.puts)).uint(uint64(s.deletions))
	e = e.bytes(s.filter).bytes(s.text).uint(uint64(s.blocks()))
	for i := range s.blocks() {
		e = e.uint(uint64(len(s.fence(i))))
	}
	return e
}

func decodeSummary(d decoder) summary {
	s := summary{weight: int(d.uint()), puts: int(d.uint()), deletions: int(d.uint()), filter: d.bytes()}
	s.text = d.bytes()
	s.starts = make([]uint32, d.uint()+1)
	for i := range s.blocks() {
		s.starts[i+1] = s.starts[i] + uint32(d.uint())
	}
	s.index()
	return s
}

func runPath(dir string, id uint64) string {
	return filepath.Join(dir, fmt.Sprintf("%010d%s", id, runSuffix))
}

func newRun(dir string, id uint64, s summary, cache *blockCache) *run {
	readers := make([]runReader, 1+s.blocks()/blocksPerReader)
	return &run{id, runPath(dir, id), s, readers, cache, make([]atomic.Uint32, max(s.blocks(), 0))}
}

func openRun(dir string, id uint64, cache *blockCache) (*run, error) {
	if _, err := os.Stat(runPath(dir, id)); os.IsNotExist(err) {
		return nil, damaged(runPath(dir, id), "the file is missing")
	}
	bare := newRun(dir, id, summary{}, cache)
	defer bare.close()
	data, err := bare.read(summaryRow, nil)
	if err != nil {
		return nil, err
	}
	return newRun(dir, id, decodeSummary(data), cache), nil
}

// close must come after the last read.
func (r *run) close() {
	for i := range r.readers {
		if c := r.readers[i].conn; c != nil {
			c.close()
		}
	}
	for row := range r.frames {
		r.cache.release(r.frames[row].Load(), r.id)
	}
}

// lockReader prefers the first connections, whose caches are the warmest.
func (r *run) lockReader(row int64) *runReader {
	for i := range r.readers {
		if r.readers[i].TryLock() {
			return &r.readers[i]
		}
	}
	busy := &r.readers[row%int64(len(r.readers))]
	busy.Lock()
	return busy
}

// read returns a row, checked, in the memory of buffer if it fits.
func (r *run) read(row int64, buffer []byte) (data []byte, err error) {
	reader := r.lockReader(row)
	defer reader.Unlock()
	if reader.conn == nil {
		if reader.conn, err = connect(r.path, forReading, ""); err != nil {
			return nil, err
		}
	}
	if data, err = reader.conn.readBlock(row, buffer[:0]); err != nil {
		return nil, err
	}
	data, whole := stripChecksum(r.id, row, data)
	if !whole {
		return nil, damaged(r.path, fmt.Sprintf("row %d fails its checksum", row))
	}
	return data, nil
}

// cached returns a block's frame locked for reading, or nil.
func (r *run) cached(row int) *blockFrame { return r.cache.get(r.frames[row].Load(), r.id, row) }

// fetch reads a block, and offers it to the cache.
func (r *run) fetch(row int, buffer []byte) ([]byte, error) {
	block, err := r.read(int64(row), buffer)
	if err == nil {
		r.frames[row].Store(r.cache.put(r.cache.victim(), r.id, row, block))
	}
	return block, err
}

// search is one goroutine's memory for looking up keys.
type search struct {
	value    []byte
	uncached bool // whether the block cache failed the last lookup

	// The block last fetched. The inodes of one listing were often made together,
	// and so share a block.
	run   uint64
	row   int
	block []byte
}

// find returns the run's change to key, which points into s.
func (r *run) find(key []byte, s *search) (c record.Change, found bool, err error) {
	row := r.blockFor(key)
	if f := r.cached(row); f != nil {
		c, found = findInBlock(f.block(), key)
		s.value = append(s.value[:0], c.Value...)
		f.RUnlock()
		c.Value = s.value
		return c, found, nil
	}
	if s.uncached = true; s.run != r.id || s.row != row {
		s.run = 0
		if s.block, err = r.fetch(row, s.block); err != nil {
			return c, false, err
		}
		s.run, s.row = r.id, row
	}
	c, found = findInBlock(s.block, key)
	return c, found, nil
}

// runCursor reads a run from some key on.
type runCursor struct {
	run    *run
	row    int    // the next block to read
	block  []byte // what is left of the last one read
	key    []byte // the last key given, and at first the key to start from
	sought bool
	cached bool // whether it may use the block cache
	buffer []byte
}

// seek points c into r, and keeps its memory.
func (c *runCursor) seek(r *run, start []byte, cached bool) {
	*c = runCursor{run: r, row: r.blockFor(start), cached: cached, key: append(c.key[:0], start...), buffer: c.buffer}
}

func (c *runCursor) readBlock() ([]byte, error) {
	if !c.cached {
		return c.run.read(int64(c.row), c.buffer)
	}
	f := c.run.cached(c.row)
	if f == nil {
		return c.run.fetch(c.row, c.buffer)
	}
	defer f.RUnlock()
	return append(c.buffer[:0], f.block()...), nil
}

func (c *runCursor) next(change *record.Change) (ok bool, err error) {
	for len(c.block) == 0 {
		if c.row == c.run.blocks() {
			return false, nil
		}
		if c.buffer, err = c.readBlock(); err != nil {
			return false, err
		}
		c.block = c.buffer[restartTableBytes:]
		if !c.sought {
			c.block, c.sought = seekBlock(c.buffer, c.key), true
		}
		c.row++
	}
	shared, unshared, size, n := blockHeader(c.block)
	value := n + unshared
	end := value + max(size-1, 0)
	c.key = append(c.key[:shared], c.block[n:value]...)
	change.Key, change.Value, change.Deleted = c.key, c.block[value:end], size == 0
	c.block = c.block[end:]
	return true, nil
}
