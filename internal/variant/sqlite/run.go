package sqlite

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"ledgerline/internal/core/record"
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
	id     uint64
	cache  *blockCache
	frames []atomic.Uint32 // where in the cache each block was last put, or 0
	summary
	path    string
	readers []runReader
}

// runReader is a connection that is opened when it is first needed.
type runReader struct {
	sync.Mutex
	conn *conn
}

// summary is the part of a run that stays in memory.
type summary struct {
	filter filter
	fences
	weight          int // the bytes of all the blocks
	puts, deletions int
	// longestGap is the most entries of one directory that it deletes in a row.
	longestGap int
	lastKey    []byte
}

func (s *summary) encode() []byte {
	e := encoder{}.uint(uint64(s.weight)).uint(uint64(s.puts)).uint(uint64(s.deletions)).uint(uint64(s.longestGap))
	e = e.bytes(s.lastKey).uint(uint64(len(s.filter)))
	for _, word := range s.filter {
		e = e.be64(word)
	}
	e = e.uint(uint64(s.parts()))
	for i := range s.parts() {
		e = e.bytes(s.fence(i))
	}
	return e
}

func decodeSummary(d decoder) summary {
	s := summary{weight: int(d.uint()), puts: int(d.uint()), deletions: int(d.uint()), longestGap: int(d.uint())}
	s.lastKey = bytes.Clone(d.bytes())
	s.filter = make(filter, d.uint())
	for i := range s.filter {
		s.filter[i] = binary.BigEndian.Uint64(d.take(8))
	}
	blocks := d.uint()
	s.text, s.ends = make([]byte, 0, len(d)), make([]uint32, 0, blocks)
	for range blocks {
		s.addFence(d.bytes())
	}
	s.index()
	return s
}

func runPath(dir string, id uint64) string {
	return filepath.Join(dir, fmt.Sprintf("%010d%s", id, runSuffix))
}

func newRun(dir string, id uint64, s summary, cache *blockCache) *run {
	readers := make([]runReader, 1+s.parts()/blocksPerReader)
	return &run{id, cache, make([]atomic.Uint32, s.parts()), s, runPath(dir, id), readers}
}

func openRun(dir string, id uint64, cache *blockCache) (*run, error) {
	if _, err := os.Stat(runPath(dir, id)); os.IsNotExist(err) {
		return nil, damaged(runPath(dir, id), "the file is missing")
	}
	if err := checkHeader(runPath(dir, id)); err != nil {
		return nil, err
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
			c.wake()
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
	} else {
		reader.conn.wake()
	}
	defer reader.conn.park()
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
func (r *run) fetch(row int, buffer []byte) (block, error) {
	b, err := r.read(int64(row), buffer)
	if err == nil {
		r.frames[row].Store(r.cache.put(r.cache.victim(), r.id, row, b))
	}
	return b, err
}

// search is one goroutine's memory for looking up keys.
type search struct {
	uncached bool // whether the block cache failed the last lookup

	// The block last fetched. The inodes of one listing were often made together,
	// and so share a block.
	run   uint64
	row   int
	block block
}

// find appends the value of key. Known says that the run has a change to it.
func (r *run) find(dst, key []byte, h keyHash, s *search) (_ []byte, exists, known bool, err error) {
	row := r.partFor(key)
	if f := r.cached(row); f != nil {
		defer f.RUnlock()
		dst, exists, known = f.block().find(dst, key, h, f.block().candidate(0, h))
		return dst, exists, known, nil
	}
	if s.uncached = true; s.run != r.id || s.row != row {
		s.run = 0
		if s.block, err = r.fetch(row, s.block); err != nil {
			return dst, false, false, err
		}
		s.run, s.row = r.id, row
	}
	dst, exists, known = s.block.find(dst, key, h, s.block.candidate(0, h))
	return dst, exists, known, nil
}

// runCursor reads a run from some key on.
type runCursor struct {
	run    *run
	row    int // the next block to read
	block  block
	index  int    // of the block's next change
	count  int    // of its changes
	key    []byte // the last key given, and at first the key to start from
	value  []byte
	sought bool
	cached bool // whether it may use the block cache
}

// seek points c into r, and keeps its memory.
func (c *runCursor) seek(r *run, start []byte, cached bool) {
	*c = runCursor{key: append(c.key[:0], start...), block: c.block, value: c.value}
	c.run, c.row, c.cached = r, r.partFor(start), cached
}

func (c *runCursor) readBlock() (block, error) {
	if !c.cached {
		return c.run.read(int64(c.row), c.block)
	}
	f := c.run.cached(c.row)
	if f == nil {
		return c.run.fetch(c.row, c.block)
	}
	defer f.RUnlock()
	return append(c.block[:0], f.block()...), nil
}

func (c *runCursor) next(change *record.Change) (ok bool, err error) {
	for c.index == c.count {
		if c.row == c.run.parts() {
			return false, nil
		}
		if c.block, err = c.readBlock(); err != nil {
			return false, err
		}
		if c.index, c.count = 0, c.block.count(); !c.sought {
			c.index, c.sought = c.block.seek(c.key), true
		}
		c.key = append(c.key[:0], c.block.prefix()...)
		c.row++
	}
	keyRest, form, value := c.block.change(c.index)
	if c.index++; form == formPatched {
		c.value = c.block.appendValue(c.value[:0], form, value)
		value = c.value
	}
	c.key = append(c.key[:len(c.block.prefix())], keyRest...)
	change.Key, change.Value, change.Deleted = c.key, value, form == formDeleted
	return true, nil
}
