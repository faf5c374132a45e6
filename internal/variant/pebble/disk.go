package pebble

import (
	"bufio"
	"errors"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Other nodes sync their logs to the same disk, and each such sync waits for what
// was just written or freed, about a millisecond for each MiB. So files are written
// and freed in small steps at a steady pace.
const (
	tableFileBytes   = 8 << 20
	tableStepBytes   = 256 << 10
	removalStepBytes = 512 << 10

	flushBytesPerSecond      = 48 << 20
	compactionBytesPerSecond = 32 << 20
	removalBytesPerSecond    = 24 << 20

	// Removals go faster if the garbage would otherwise outlast this.
	garbageSeconds = 20
)

// A pace spreads work over time, unless that work has fallen behind.
type pace struct {
	bytesPerSecond atomic.Int64
	hurried        atomic.Bool
}

// wait returns when a step that began at some time may end. A nil pace never waits.
func (p *pace) wait(began time.Time, stepBytes int64) {
	if p != nil && !p.hurried.Load() {
		time.Sleep(time.Duration(stepBytes)*time.Second/time.Duration(p.bytesPerSecond.Load()) - time.Since(began))
	}
}

// pacedFS is the file system as Pebble sees it.
type pacedFS struct {
	vfs.FS
	compactions, removals pace
	// release, if not nil, closes a table file that is about to be removed.
	release func(path string) error
}

func newPacedFS(release func(path string) error) *pacedFS {
	fs := &pacedFS{FS: vfs.Default, release: release}
	fs.compactions.bytesPerSecond.Store(compactionBytesPerSecond)
	fs.removals.bytesPerSecond.Store(removalBytesPerSecond)
	return fs
}

func isTableFile(path string) bool { return strings.HasSuffix(path, ".sst") }

func (fs *pacedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	if err != nil || !isTableFile(path) {
		return file, err
	}
	return newPacedFile(file, &fs.compactions), nil
}

// Remove shortens a file step by step, unless it has another name, as a staged file
// has once it is ingested. Pebble removes only files that it has finished reading.
func (fs *pacedFS) Remove(path string) error {
	if fs.release != nil && isTableFile(path) {
		if err := fs.release(path); err != nil {
			return err
		}
	}
	info, err := os.Lstat(path)
	if err != nil || !info.Mode().IsRegular() || info.Sys().(*syscall.Stat_t).Nlink > 1 {
		return fs.FS.Remove(path)
	}
	leftBytes := info.Size()
	for ; leftBytes > removalStepBytes; leftBytes -= removalStepBytes {
		if err := os.Truncate(path, leftBytes-removalStepBytes); err != nil {
			return err
		}
		fs.removals.wait(time.Now(), removalStepBytes)
	}
	err = fs.FS.Remove(path)
	fs.removals.wait(time.Now(), leftBytes)
	return err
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

// Write may be given more than a step, such as a large filter.
func (w *stepWriter) Write(p []byte) (n int, err error) {
	for step := range slices.Chunk(p, tableStepBytes) {
		written, err := w.writeStep(step)
		if n += written; err != nil {
			return n, err
		}
	}
	return n, nil
}

func (w *stepWriter) writeStep(p []byte) (int, error) {
	n, err := w.file.Write(p)
	if w.writtenBytes += int64(n); err == nil && n == tableStepBytes {
		_, err = w.file.SyncTo(w.writtenBytes)
		w.pace.wait(w.lastStep, int64(n))
		w.lastStep = time.Now()
	}
	return n, err
}
