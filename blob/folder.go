package blob

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"sync"
	"syscall"
)

// folder keeps each blob in a file. It needs no temporary names: nothing points
// at a blob until it is whole, and a torn one is collected like any other.
type folder struct {
	path string
	// durable holds the subfolders whose own names have been synced.
	durable sync.Map
}

func openFolder(path string) (*folder, error) {
	path, err := filepath.Abs(path)
	if err == nil {
		err = os.MkdirAll(path, 0o770)
	}
	return &folder{path: path}, err
}

func (f *folder) put(_ context.Context, locator string, data *io.SectionReader) error {
	path := filepath.Join(f.path, locator)
	if err := f.makeDurable(filepath.Dir(path)); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o440)
	if err != nil {
		return err
	}
	_, err = copySparse(file, data)
	if err = errors.Join(err, file.Truncate(data.Size()), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return syncFolder(filepath.Dir(path))
}

// makeDurable makes a folder, and syncs the way to it from the store's parent.
func (f *folder) makeDurable(dir string) error {
	if _, done := f.durable.Load(dir); done {
		return nil
	}
	if dir != f.path {
		if err := f.makeDurable(filepath.Dir(dir)); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(dir, 0o770); err != nil {
		return err
	}
	if err := syncFolder(filepath.Dir(dir)); err != nil {
		return err
	}
	f.durable.Store(dir, true)
	return nil
}

func syncFolder(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func (f *folder) get(_ context.Context, locator string) (io.ReadCloser, error) {
	return os.OpenInRoot(f.path, locator)
}

func (f *folder) remove(_ context.Context, locator string) error {
	if err := os.Remove(filepath.Join(f.path, locator)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (f *folder) list(_ context.Context, dir string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		err := fs.WalkDir(os.DirFS(f.path), dir, func(locator string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() && !yield(locator, nil) {
				return fs.SkipAll
			}
			return err
		})
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			yield("", err)
		}
	}
}

func (f *folder) space() (totalBytes, freeBytes uint64, err error) {
	var stat syscall.Statfs_t
	err = syscall.Statfs(f.path, &stat)
	return stat.Blocks * uint64(stat.Bsize), stat.Bavail * uint64(stat.Bsize), err
}

var zeros [64 << 10]byte

// copySparse leaves holes for runs of zeros, and so the file may end early.
func copySparse(to *os.File, from io.Reader) (size int64, err error) {
	block := make([]byte, len(zeros))
	for {
		n, err := from.Read(block)
		if !bytes.Equal(block[:n], zeros[:n]) {
			if _, err := to.WriteAt(block[:n], size); err != nil {
				return size, err
			}
		}
		if size += int64(n); err == io.EOF {
			return size, nil
		} else if err != nil {
			return size, err
		}
	}
}
