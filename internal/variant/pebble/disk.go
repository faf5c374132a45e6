package pebble

import (
	"bufio"
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Other nodes sync their logs to the same disk, and each such sync waits for what
// was just written or freed. So table files are small, and are written and removed
// in small steps at a steady pace.
const (
	tableFileBytes = 8 << 20
	tableStepBytes = 256 << 10

	flushBytesPerSecond      = 64 << 20
	compactionBytesPerSecond = 32 << 20
	removalBytesPerSecond    = 200 << 20
)

// A pace spreads work over time, unless that work has fallen behind.
type pace struct {
	bytesPerSecond int64
	hurried        atomic.Bool
}

// wait returns when a step that began at some time may end. A nil pace never waits.
func (p *pace) wait(began time.Time, stepBytes int64) {
	if p != nil && !p.hurried.Load() {
		time.Sleep(time.Duration(stepBytes)*time.Second/time.Duration(p.bytesPerSecond) - time.Since(began))
	}
}

// pacedFS is the file system as Pebble sees it.
type pacedFS struct {
	vfs.FS
	compactions, removals pace
	// release, if not nil, closes a table file that is about to be removed.
	release func(path string)
}

func newPacedFS(release func(path string)) *pacedFS {
	fs := &pacedFS{FS: vfs.Default, release: release}
	fs.compactions.bytesPerSecond, fs.removals.bytesPerSecond = compactionBytesPerSecond, removalBytesPerSecond
	return fs
}

func (fs *pacedFS) hurry(hurried bool) {
	fs.compactions.hurried.Store(hurried)
	fs.removals.hurried.Store(hurried)
}

func isTableFile(path string) bool { return strings.HasSuffix(path, ".sst") }

func (fs *pacedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	if err != nil || !isTableFile(path) {
		return file, err
	}
	return newPacedFile(file, &fs.compactions), nil
}

func (fs *pacedFS) Remove(path string) error {
	info, err := fs.Stat(path)
	if err != nil || !isTableFile(path) {
		return fs.FS.Remove(path)
	}
	if fs.release != nil {
		fs.release(path)
	}
	leftBytes := info.Size()
	for ; leftBytes > 2*tableFileBytes; leftBytes -= tableFileBytes { // as for a large snapshot
		began := time.Now()
		if err := os.Truncate(path, leftBytes-tableFileBytes); err != nil {
			return err
		}
		fs.removals.wait(began, tableFileBytes)
	}
	defer fs.removals.wait(time.Now(), leftBytes)
	return fs.FS.Remove(path)
}

// pacedFile gathers the writes to a table file, which is only appended to, and is
// read only once it is closed. Each step goes to the disk at once.
type pacedFile struct {
	vfs.File
	buffer *bufio.Writer
}

func newPacedFile(file vfs.File, p *pace) vfs.File {
	return pacedFile{file, bufio.NewWriterSize(&stepWriter{file: file, pace: p, lastStep: time.Now()}, tableStepBytes)}
}

func (f pacedFile) Write(p []byte) (int, error) { return f.buffer.Write(p) }

func (f pacedFile) Sync() error     { return errors.Join(f.buffer.Flush(), f.File.Sync()) }
func (f pacedFile) SyncData() error { return errors.Join(f.buffer.Flush(), f.File.SyncData()) }
func (f pacedFile) Close() error    { return errors.Join(f.buffer.Flush(), f.File.Close()) }

// SyncTo has nothing to do, since every step starts its own writeback.
func (pacedFile) SyncTo(int64) (fullSync bool, err error) { return false, nil }

type stepWriter struct {
	file         vfs.File
	pace         *pace
	lastStep     time.Time
	writtenBytes int64
}

func (w *stepWriter) Write(p []byte) (int, error) {
	n, err := w.file.Write(p)
	if w.writtenBytes += int64(n); err == nil && n >= tableStepBytes {
		_, err = w.file.SyncTo(w.writtenBytes)
		w.pace.wait(w.lastStep, int64(n))
		w.lastStep = time.Now()
	}
	return n, err
}
