package blob

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

// folder keeps each blob in a file. It needs no temporary names: nothing points
// at a blob until it is whole, and a torn one is collected like any other.
//
// Only prepare makes folders, so a path that leads nowhere is never mistaken for
// a store. Permissions follow those of the top folder and nobody's umask, so
// that every user who may write there can read what the others wrote.
type folder struct {
	path string
}

// permissionsBelow returns those of the subfolders and blobs in a folder of some
// mode. Others get none unless they may write there.
func permissionsBelow(mode fs.FileMode) (subfolder, blob fs.FileMode) {
	subfolder = mode & (fs.ModePerm | fs.ModeSetgid | fs.ModeSticky)
	if mode&0o002 == 0 {
		return subfolder &^ 0o007, 0o440
	}
	return subfolder, 0o444
}

// prepare makes every subfolder at once, so that none belongs to a user who happened to need it first.
func (f *folder) prepare(_ context.Context, dir string) error {
	top, err := os.Stat(f.path)
	if err != nil {
		return err
	}
	mode, _ := permissionsBelow(top.Mode())
	dir = filepath.Join(f.path, dir)
	paths := []string{dir}
	for shard := range shards {
		paths = append(paths, filepath.Join(dir, fmt.Sprintf("%02x", shard)))
	}
	for _, path := range paths {
		err = MakeFolder(path, mode)
		if err != nil {
			return err
		}
	}
	return errors.Join(syncFolder(dir), syncFolder(f.path))
}

// MakeFolder makes a folder with exactly that mode, and leaves alone one that exists.
func MakeFolder(path string, mode fs.FileMode) error {
	err := os.Mkdir(path, mode)
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return os.Chmod(path, mode)
}

func (f *folder) put(_ context.Context, locator string, data *io.SectionReader) error {
	top, err := os.Stat(f.path)
	if err != nil {
		return err
	}
	_, mode := permissionsBelow(top.Mode())
	path := filepath.Join(f.path, locator)
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	_, err = copySparse(file, data)
	err = errors.Join(err, file.Truncate(data.Size()), file.Chmod(mode), file.Sync(), syncName(file), file.Close())
	if err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

// syncName makes a new file's name durable. A user who may not list its folder
// cannot open that to sync it, and so syncs the whole file system.
func syncName(file *os.File) error {
	err := syncFolder(filepath.Dir(file.Name()))
	if errors.Is(err, fs.ErrPermission) {
		return unix.Syncfs(int(file.Fd()))
	}
	return err
}

func syncFolder(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func (f *folder) find(_ context.Context, locator string) error {
	_, err := os.Lstat(filepath.Join(f.path, locator))
	return err
}

// get is not led elsewhere by a symlink, or held up by a FIFO, in a blob's place.
func (f *folder) get(_ context.Context, locator string) (io.ReadCloser, error) {
	file, err := os.OpenFile(filepath.Join(f.path, locator), os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return nil, errors.Join(ErrCorrupt, err, file.Close())
	}
	return file, nil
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
