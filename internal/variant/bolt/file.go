package bolt

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
)

const (
	fileSuffix = ".run"
	fileBytes  = 32 << 20
	// stepBytes is the most that is written or freed at once. Journals share the
	// disk, and their syncs wait for each step.
	stepBytes = 1 << 20
	// commitBytes leaves room in a step for bbolt's own pages.
	commitBytes = stepBytes - 64<<10
	lockTimeout = time.Second
)

// Each segment is a bucket of its own, named by its number. In a shared bucket,
// bbolt would rewrite the last few segments with every commit.
var (
	blocksKey      = []byte("blocks")
	indexKey       = []byte("index")
	contentsBucket = []byte("contents")
	segmentsKey    = []byte("segments")
)

func segmentBucket(number uint32) []byte { return binary.BigEndian.AppendUint32(nil, number) }

// A file is a finished bbolt database of consecutive segments of one run.
// Nothing writes to it again, so one read transaction can stay open for its
// whole life, and values stay where bbolt has put them.
type file struct {
	number   uint64
	db       *bbolt.DB
	tx       *bbolt.Tx
	handle   *os.File
	fd       int // of handle
	segments []*segment
	views    atomic.Int32 // the views that hold it; the last closes it
}

func filePath(dir string, number uint64) string {
	return filepath.Join(dir, fmt.Sprintf("%08d%s", number, fileSuffix))
}

func openFile(dir string, number uint64) (*file, error) {
	db, err := openDatabase(filePath(dir, number), bbolt.Options{ReadOnly: true})
	if err != nil {
		return nil, err
	}
	f := &file{number: number, db: db}
	if f.handle, err = os.Open(db.Path()); err == nil {
		err = guarded(f.readContents)
	}
	if err != nil {
		f.close()
		return nil, err
	}
	f.fd = int(f.handle.Fd())
	adviseRandomReads(f.fd)
	f.dropPages()
	return f, nil
}

// readContents lists the segments. The list is the file's number, then each
// segment's bounds and tally, then a checksum.
func (f *file) readContents() (err error) {
	if f.tx, err = f.db.Begin(false); err != nil {
		return err
	}
	if info, err := os.Stat(f.db.Path()); err != nil || info.Size() < f.tx.Size() {
		return corrupt("file %d is cut short", f.number)
	}
	contents, ok := checked(f.tx.Bucket(contentsBucket).Get(segmentsKey))
	d := decoder{data: slices.Clone(contents)}
	if !ok || d.uint() != f.number {
		return corrupt("the contents of file %d are damaged", f.number)
	}
	for d.more() {
		f.segments = append(f.segments, &segment{
			first: d.bytes(), last: d.bytes(),
			tally: tally{bytes: int(d.uint()), changes: int(d.uint()), deletions: int(d.uint())},
			file:  f, number: uint32(len(f.segments)),
		})
	}
	return nil
}

// close unmaps the file. It was only read, so an error would change nothing.
func (f *file) close() {
	if f.tx != nil {
		_ = f.tx.Rollback()
	}
	_, _ = f.db.Close(), f.handle.Close()
}

func closeFiles(files []*file) {
	for _, f := range files {
		f.close()
	}
}

// fileWriter fills a new file. Until the manifest names it, it is garbage.
type fileWriter struct {
	db       *bbolt.DB
	pending  []*segment // not yet committed
	contents []byte
	segments uint32 // committed

	bytes, pendingBytes int
}

func createFile(dir string, number uint64) (*fileWriter, error) {
	// With NoGrowSync the file grows by what is written, not in steps of 16 MiB.
	// NoSync spares a commit the two syncs that order its pages: nothing relies on
	// the file until finish has synced all of it.
	db, err := bbolt.Open(filePath(dir, number), 0o600,
		&bbolt.Options{Timeout: lockTimeout, NoSync: true, NoGrowSync: true, InitialMmapSize: 2 * fileBytes, NoStatistics: true})
	if err != nil {
		return nil, err
	}
	return &fileWriter{db: db, contents: appendUints(nil, number)}, nil
}

// add first hands the pending segments to the disk, if s would overfill their step.
func (w *fileWriter) add(s *segment) error {
	if w.pendingBytes+s.bytes > commitBytes {
		if err := errors.Join(w.db.Update(w.putPending), w.db.Sync()); err != nil {
			return err
		}
	}
	w.contents = appendBytes(appendBytes(w.contents, s.first), s.last)
	w.contents = appendUints(w.contents, uint64(s.bytes), uint64(s.changes), uint64(s.deletions))
	w.pending = append(w.pending, s)
	w.bytes, w.pendingBytes = w.bytes+s.bytes, w.pendingBytes+s.bytes
	return nil
}

func (w *fileWriter) putPending(tx *bbolt.Tx) error {
	for _, s := range w.pending {
		bucket, err := tx.CreateBucket(segmentBucket(w.segments))
		if err != nil {
			return err
		}
		body := s.body.Load()
		if err := errors.Join(bucket.Put(blocksKey, body.blocks), bucket.Put(indexKey, body.index)); err != nil {
			return err
		}
		w.segments++
	}
	w.pending, w.pendingBytes = nil, 0
	return nil
}

// finish commits the rest, and closes the file.
func (w *fileWriter) finish() error {
	path := w.db.Path()
	err := w.db.Update(func(tx *bbolt.Tx) error {
		bucket, err := tx.CreateBucket(contentsBucket)
		if err != nil {
			return err
		}
		return errors.Join(w.putPending(tx), bucket.Put(segmentsKey, withChecksum(w.contents)))
	})
	return errors.Join(err, w.db.Close(), syncPath(path))
}

// openDatabase opens a bbolt file that ought to exist.
func openDatabase(path string, options bbolt.Options) (db *bbolt.DB, err error) {
	options.Timeout, options.NoStatistics = lockTimeout, true
	if info, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) || err == nil && info.Size() == 0 {
		return nil, corrupt("%s is missing or empty", path)
	}
	err = checkEngineFormat(path)
	if err != nil {
		return nil, err
	}
	err = guarded(func() (err error) {
		db, err = bbolt.Open(path, 0o600, &options)
		return err
	})
	var errno syscall.Errno
	if err != nil && !errors.As(err, &errno) && !errors.Is(err, bolterrors.ErrTimeout) {
		err = corrupt("%s: %v", path, err)
	}
	return db, err
}

// guarded turns the panics and faults with which bbolt meets a damaged page, or
// a bucket that has gone missing, into errors.
func guarded(use func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = corrupt("%v", cause)
		}
	}()
	return use()
}

func syncPath(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}
