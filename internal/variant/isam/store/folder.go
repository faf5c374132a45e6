package store

import (
	"errors"
	"io"
	"os"
	"path/filepath"

	"ledgerline/internal/core/variant"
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
	Fd() uintptr
}

// diskFolder is the path of a real folder.
type diskFolder string

func (d diskFolder) path(name string) string { return filepath.Join(string(d), name) }

func (d diskFolder) open(name string) (file, error) {
	return os.OpenFile(d.path(name), os.O_RDWR|os.O_CREATE, 0o600)
}

func (d diskFolder) rename(from, to string) error { return os.Rename(d.path(from), d.path(to)) }

func (d diskFolder) sync() error {
	opened, err := os.Open(string(d))
	if err != nil {
		return err
	}
	return errors.Join(opened.Sync(), opened.Close())
}

// sharedFolder has another's writes and syncs take their turns on a device that others use too.
type sharedFolder struct {
	folder
	device variant.Writer
}

func (s sharedFolder) open(name string) (file, error) {
	opened, err := s.folder.open(name)
	return sharedFile{opened, s.device}, err
}

// rename frees the blocks of the file that it replaces.
func (s sharedFolder) rename(from, to string) error {
	return s.device.InTurn(func() error { return s.folder.rename(from, to) })
}

func (s sharedFolder) sync() error { return s.device.InTurn(s.folder.sync) }

type sharedFile struct {
	file
	device variant.Writer
}

func (s sharedFile) WriteAt(data []byte, offset int64) (int, error) {
	err := s.device.WriteAt(s.file, data, offset)
	if err != nil {
		return 0, err
	}
	return len(data), nil
}

func (s sharedFile) Truncate(size int64) error {
	return s.device.InTurn(func() error { return s.file.Truncate(size) })
}

func (s sharedFile) Sync() error { return s.device.InTurn(s.file.Sync) }
