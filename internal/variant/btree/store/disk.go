package store

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"sync"

	"ledgerline/internal/core/variant"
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
	replaceRoot(frames []byte) error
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

func (s *serialDisk) replaceRoot(frames []byte) error {
	return s.change(func() error { return s.disk.replaceRoot(frames) })
}

func (s *serialDisk) checkFiles() error { return s.disk.checkFiles() }

func (s *serialDisk) close() error { return s.disk.close() }

// folder is the real disk.
type folder struct {
	dir    string
	writer variant.Writer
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

func (f *folder) writeLeaves(blocks []byte, offset int64) error {
	err := f.beginChange(math.MaxInt64)
	if err != nil {
		return err
	}
	err = f.writer.WriteAt(f.leaves, blocks, offset)
	if err != nil {
		return err
	}
	f.noteWrite(blocks, offset)
	return nil
}

func (f *folder) truncateLeaves(size int64) error {
	err := f.beginChange(size)
	if err != nil {
		return err
	}
	info, err := f.leaves.Stat()
	if err != nil {
		return err
	}
	const stepBytes = 1 << 20
	for left := info.Size(); left > size && err == nil; {
		left = max(left-stepBytes, size)
		err = f.writer.InTurn(func() error { return f.leaves.Truncate(left) })
	}
	return err
}

func (f *folder) syncLeaves() error { return f.writer.InTurn(f.leaves.Sync) }

func (f *folder) close() error { return f.leaves.Close() }

func (f *folder) replaceRoot(frames []byte) error {
	path := filepath.Join(f.dir, nextRootName)
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	err = f.writer.WriteAt(file, frames, 0)
	err = errors.Join(err, f.writer.InTurn(file.Sync), file.Close())
	if err != nil {
		return err
	}
	// This frees the blocks of the root before.
	err = f.writer.InTurn(f.renameRoot)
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
	return errors.Join(f.writer.InTurn(dir.Sync), dir.Close())
}
