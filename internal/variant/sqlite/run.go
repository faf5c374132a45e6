package sqlite

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"sort"
	"sync"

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
	// Fence i is fences[starts[i]:starts[i+1]]: above every key of the blocks
	// before i, and at or below every key of block i.
	fences []byte
	starts []uint32
	filter filter
}

func (s *summary) blocks() int { return len(s.starts) - 1 }

func (s *summary) fence(i int) []byte { return s.fences[s.starts[i]:s.starts[i+1]] }

// blockFor returns the one block that can hold key, or -1.
func (s *summary) blockFor(key []byte) int {
	return sort.Search(s.blocks(), func(i int) bool { return bytes.Compare(s.fence(i), key) > 0 }) - 1
}

func (s *summary) encode() []byte {
	e := encoder{}.uint(uint64(s.weight)).uint(uint64(s.puts)).uint(uint64(s.deletions))
	e = e.bytes(s.filter).bytes(s.fences).uint(uint64(s.blocks()))
	for i := range s.blocks() {
		e = e.uint(uint64(len(s.fence(i))))
	}
	return e
}

func decodeSummary(d decoder) summary {
	s := summary{weight: int(d.uint()), puts: int(d.uint()), deletions: int(d.uint()), filter: d.bytes(), fences: d.bytes()}
	s.starts = make([]uint32, d.uint()+1)
	for i := range s.blocks() {
		s.starts[i+1] = s.starts[i] + uint32(d.uint())
	}
	return s
}

func runPath(dir string, id uint64) string {
	return filepath.Join(dir, fmt.Sprintf("%010d%s", id, runSuffix))
}

func newRun(dir string, id uint64, s summary) *run {
	return &run{id, runPath(dir, id), s, make([]runReader, 1+s.blocks()/blocksPerReader)}
}

func openRun(dir string, id uint64) (*run, error) {
	if _, err := os.Stat(runPath(dir, id)); os.IsNotExist(err) {
		return nil, damaged(runPath(dir, id), "the file is missing")
	}
	bare := newRun(dir, id, summary{})
	defer bare.close()
	data, err := bare.read(summaryRow, nil)
	if err != nil {
		return nil, err
	}
	return newRun(dir, id, decodeSummary(data)), nil
}

// close must come after the last read.
func (r *run) close() {
	for i := range r.readers {
		if c := r.readers[i].conn; c != nil {
			c.close()
		}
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

// lastBlock is the block that a goroutine read last. The inodes of one listing
// were often made together, and so share a block.
type lastBlock struct {
	run  uint64
	row  int
	data []byte
}

// find returns the run's change to key, which points into last.
func (r *run) find(key []byte, last *lastBlock) (c record.Change, found bool, err error) {
	row := r.blockFor(key)
	if row < 0 {
		return c, false, nil
	}
	if last.run != r.id || last.row != row {
		last.run = 0
		if last.data, err = r.read(int64(row), last.data); err != nil {
			return c, false, err
		}
		last.run, last.row = r.id, row
	}
	c, found = findInBlock(last.data, key)
	return c, found, nil
}

// runCursor reads a run from some key on.
type runCursor struct {
	run    *run
	row    int    // the next block to read
	block  []byte // what is left of the last one read
	key    []byte // the last key given, and at first the key to start from
	sought bool
	buffer []byte
}

// seek points c into r, and keeps its memory.
func (c *runCursor) seek(r *run, start []byte) {
	*c = runCursor{run: r, row: max(r.blockFor(start), 0), key: append(c.key[:0], start...), buffer: c.buffer}
}

func (c *runCursor) next(change *record.Change) (ok bool, err error) {
	for len(c.block) == 0 {
		if c.row == c.run.blocks() {
			return false, nil
		}
		if c.buffer, err = c.run.read(int64(c.row), c.buffer); err != nil {
			return false, err
		}
		c.block = c.buffer
		if !c.sought {
			c.block, c.sought = seekBlock(c.block, c.key), true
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
