// Package pagecache gives a variant batches of reads through the kernel's page cache. A read that
// hits costs one system call. Many that miss are started before the first is waited for,
// so one thread keeps the device busy. journal/reading-in-batches.md compares this with direct reads.
package pagecache

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"ledgerline/internal/core/variant"
)

// Reader implements variant.Reader.
type Reader struct {
	dir    string
	reads  atomic.Uint64
	misses atomic.Uint64
	// inFlight counts the misses that have been started, which depth bounds.
	inFlight atomic.Int64
	depth    int64
}

type file struct {
	*os.File
	descriptor int
}

// Each of a log's trips to the device waits behind the reads in flight, so the executors of a machine divide
// machineDepth. That still makes 100,000 reads a second if each takes a millisecond. See journal/cold-successors.md.
const machineDepth, leastDepth = 128, 24

// New returns a reader of the files in a folder, which has its device to itself.
func New(dir string) *Reader { return Beside(dir, 0) }

// Beside returns one that shares its device with so many others.
func Beside(dir string, neighbours int) *Reader {
	return &Reader{dir: dir, depth: int64(max(machineDepth/(1+neighbours), leastDepth))}
}

// Reads returns how many reads have been asked for.
func (r *Reader) Reads() uint64 { return r.reads.Load() }

// Misses returns how many of them the cache could not answer in full, and so took a second call.
func (r *Reader) Misses() uint64 { return r.misses.Load() }

// Open implements variant.Reader.
func (r *Reader) Open(name string) (variant.File, error) {
	opened, err := os.Open(filepath.Join(r.dir, name))
	if err != nil {
		return nil, err
	}
	f := &file{File: opened, descriptor: int(opened.Fd())}
	f.forbidReadAhead()
	return f, nil
}

// Buffer implements variant.Reader.
func (r *Reader) Buffer(blocks int) []byte { return make([]byte, blocks*variant.BlockBytes) }

var errEmpty = errors.New("pagecache: a read is of nothing")

// Read implements variant.Reader.
func (r *Reader) Read(batch []variant.Read) error {
	r.reads.Add(uint64(len(batch)))
	if slices.ContainsFunc(batch, func(read variant.Read) bool { return len(read.Into) == 0 }) {
		return errEmpty
	}
	for len(batch) > 0 {
		started, missed := r.start(batch)
		err := r.finishAll(batch[:started])
		if missed > 0 {
			r.inFlight.Add(-missed)
		}
		if err != nil {
			return err
		}
		batch = batch[started:]
	}
	return nil
}

// start begins the first reads of a batch, until the device has enough. A caller may always have one miss, and so waits for no other caller.
func (r *Reader) start(batch []variant.Read) (started int, missed int64) {
	for ; started < len(batch) && (missed == 0 || r.inFlight.Load() < r.depth); started++ {
		read := &batch[started]
		read.Filled = read.File.(*file).readOrStart(read.Into, read.Offset)
		if read.Filled < len(read.Into) {
			missed++
			r.inFlight.Add(1)
		}
	}
	return started, missed
}

func (r *Reader) finishAll(batch []variant.Read) error {
	// The last to be started tends to end last, so going backward sleeps about once.
	for i := len(batch) - 1; i >= 0; i-- {
		err := r.finish(&batch[i])
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *Reader) finish(read *variant.Read) error {
	if read.Filled == len(read.Into) {
		return nil
	}
	r.misses.Add(1)
	rest, err := read.File.(*file).ReadAt(read.Into[read.Filled:], read.Offset+int64(read.Filled))
	read.Filled += rest
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
