package store

import (
	"errors"
	"io"
	"os"
	"path/filepath"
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
	close() error
}

// folder is the real disk.
type folder struct {
	dir    string
	leaves *os.File
}

func (f *folder) openLeaves() (err error) {
	f.leaves, err = os.OpenFile(filepath.Join(f.dir, leavesName), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return f.syncNames()
}

// writeLeaves waits for the disk, so that others' syncs never queue behind more than one extent for each writer.
func (f *folder) writeLeaves(blocks []byte, offset int64) error {
	_, err := f.leaves.WriteAt(blocks, offset)
	if err != nil {
		return err
	}
	return writeBack(f.leaves, offset, len(blocks))
}

func (f *folder) truncateLeaves(size int64) error { return f.leaves.Truncate(size) }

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
	err = os.Rename(path, filepath.Join(f.dir, rootName))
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
