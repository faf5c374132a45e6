// Package pagecache gives a variant batches of reads through the kernel's page cache. A read that
// hits costs one system call. Those that miss are all started before the first is waited for,
// so one thread keeps a whole batch in flight. journal/reading-in-batches.md compares this with direct reads.
package pagecache

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"

	"ledgerline/internal/core/variant"
)

// Reader implements variant.Reader.
type Reader struct {
	dir    string
	reads  atomic.Uint64
	misses atomic.Uint64
}

type file struct {
	*os.File
	descriptor int
}

// New returns a reader of the files in a folder.
func New(dir string) *Reader { return &Reader{dir: dir} }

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
	for i := range batch {
		read := &batch[i]
		if len(read.Into) == 0 {
			return errEmpty
		}
		read.Filled = read.File.(*file).readOrStart(read.Into, read.Offset)
	}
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
