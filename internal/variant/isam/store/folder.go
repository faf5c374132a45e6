package store

import (
	"errors"
	"io"
	"os"
	"path/filepath"
)

// folder makes every change to the store's files, so that a test can tell which of them were synced.
type folder interface {
	// open makes the file if there is none.
	open(name string) (file, error)
	rename(from, to string) error
	// sync makes the folder's names durable.
	sync() error
}

type file interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Stat() (os.FileInfo, error)
	Truncate(size int64) error
	Sync() error
	// writeBack waits for some bytes to reach the disk, and makes nothing durable. A sync of
	// tens of megabytes at once would hold up the small ones of every process on the machine.
	writeBack(offset int64, length int) error
}

type diskFile struct{ *os.File }

// diskFolder is the path of a real folder.
type diskFolder string

func (d diskFolder) path(name string) string { return filepath.Join(string(d), name) }

func (d diskFolder) open(name string) (file, error) {
	opened, err := os.OpenFile(d.path(name), os.O_RDWR|os.O_CREATE, 0o600)
	return diskFile{opened}, err
}

func (d diskFolder) rename(from, to string) error { return os.Rename(d.path(from), d.path(to)) }

func (d diskFolder) sync() error {
	opened, err := os.Open(string(d))
	if err != nil {
		return err
	}
	return errors.Join(opened.Sync(), opened.Close())
}
