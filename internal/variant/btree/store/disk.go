package store

import (
	"errors"
	"io"
	"math"
	"os"
	"path/filepath"
	"sync"
)

const (
	leavesName   = "leaves"
	rootName     = "root"
	nextRootName = "root.next"
)

// disk is every way in which the tree changes its files, so that a test can cut the power between any two.
type disk interface {
	openLeaves() error
	writeLeaves(blocks []byte, offset int64) error
	truncateLeaves(size int64) error
	syncLeaves() error
	// replaceRoot is atomic, and durable when it returns.
	replaceRoot(write func(io.Writer) error) error
	// checkFiles fails with ErrCorrupt if somebody else has deleted, shortened or replaced a file. It may run beside any change.
	checkFiles() error
	close() error
}

// A serialDisk makes one change at a time, and none after one has failed. The kernel tells of a lost write
// once for each open file, to whoever waits first, and for whichever blocks. So a sync that succeeds
// proves nothing unless every wait before it has ended, and has succeeded too.
type serialDisk struct {
	disk disk
	// mu is held for the whole of a change, and no other lock is taken under it.
	mu      sync.Mutex
	failure error
}

func (s *serialDisk) change(do func() error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failure == nil {
		s.failure = do()
	}
	return s.failure
}

func (s *serialDisk) openLeaves() error { return s.change(s.disk.openLeaves) }

func (s *serialDisk) writeLeaves(blocks []byte, offset int64) error {
	return s.change(func() error { return s.disk.writeLeaves(blocks, offset) })
}

func (s *serialDisk) truncateLeaves(size int64) error {
	return s.change(func() error { return s.disk.truncateLeaves(size) })
}

func (s *serialDisk) syncLeaves() error { return s.change(s.disk.syncLeaves) }

func (s *serialDisk) replaceRoot(write func(io.Writer) error) error {
	return s.change(func() error { return s.disk.replaceRoot(write) })
}

func (s *serialDisk) checkFiles() error { return s.disk.checkFiles() }

func (s *serialDisk) close() error { return s.disk.close() }

// folder is the real disk.
type folder struct {
	dir    string
	leaves *os.File
	left   traces
}

func (f *folder) openLeaves() (err error) {
	f.leaves, err = os.OpenFile(filepath.Join(f.dir, leavesName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	err = f.findTraces()
	if err != nil {
		return errors.Join(err, f.close())
	}
	return f.syncNames()
}

// writeLeaves waits for the disk, so that others' syncs never queue behind more than one extent.
func (f *folder) writeLeaves(blocks []byte, offset int64) error {
	err := f.beginChange(math.MaxInt64)
	if err != nil {
		return err
	}
	_, err = f.leaves.WriteAt(blocks, offset)
	if err != nil {
		return err
	}
	f.noteWrite(blocks, offset)
	return writeBack(f.leaves, offset, len(blocks))
}

func (f *folder) truncateLeaves(size int64) error {
	err := f.beginChange(size)
	if err != nil {
		return err
	}
	return f.leaves.Truncate(size)
}

func (f *folder) syncLeaves() error { return f.leaves.Sync() }

func (f *folder) close() error { return f.leaves.Close() }

func (f *folder) replaceRoot(write func(io.Writer) error) error {
	path := filepath.Join(f.dir, nextRootName)
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	err = write(file)
	err = errors.Join(err, file.Sync(), file.Close())
	if err != nil {
		return err
	}
	err = f.renameRoot()
	if err != nil {
		return err
	}
	return f.syncNames()
}

func (f *folder) syncNames() error {
	dir, err := os.Open(f.dir)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
