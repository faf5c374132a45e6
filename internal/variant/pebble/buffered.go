package pebble

import (
	"bufio"
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// tableWriteBytes is the size of a write to a table file. Pebble's own are 4 KiB,
// and then a sixth of a compaction's time goes into system calls.
const tableWriteBytes = 128 << 10

// bufferingFS gathers the writes to table files, which Pebble only appends to, and
// reads only once it has closed them.
type bufferingFS struct{ vfs.FS }

func (fs bufferingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	return buffered(file), nil
}

// bufferedFile empties its buffer before every sync that promises durability.
type bufferedFile struct {
	vfs.File
	buffer *bufio.Writer
}

func buffered(file vfs.File) vfs.File {
	return bufferedFile{file, bufio.NewWriterSize(file, tableWriteBytes)}
}

func (f bufferedFile) Write(p []byte) (int, error) { return f.buffer.Write(p) }

func (f bufferedFile) Sync() error     { return errors.Join(f.buffer.Flush(), f.File.Sync()) }
func (f bufferedFile) SyncData() error { return errors.Join(f.buffer.Flush(), f.File.SyncData()) }
func (f bufferedFile) Close() error    { return errors.Join(f.buffer.Flush(), f.File.Close()) }

// SyncTo only starts writeback. It leaves the buffer be, so that writes stay
// aligned, and hence never reports a full sync.
func (f bufferedFile) SyncTo(length int64) (fullSync bool, err error) {
	_, err = f.File.SyncTo(length - int64(f.buffer.Buffered()))
	return false, err
}
