package osdisk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"syscall"

	"ledgerline/internal/core/disk"
)

// These bounds are above what an honest node leaves, outside its store. An executor may keep 128 GiB
// of checkpoints for an absent peer, and has each file of its logs open, with 16,384 descriptors at most.
const (
	maxFileBytes   = 512 << 20
	maxFolderBytes = 256 << 30
	maxNames       = 1 << 15
)

var errReadOnly = errors.New("the folder may only be read")

// readOnly is a folder that a liar may have prepared for a reader with an operator's
// rights. It follows no link out of the folder, waits for no pipe, and reads a bounded amount.
type readOnly struct {
	root *os.Root
	// opened is the size of all the files that it has opened.
	opened int64
}

// ReadOnly returns a node's folder for a reader who must not trust it.
func ReadOnly(root *os.Root) disk.FS { return &readOnly{root: root} }

// Open implements FS. A file that is missing reads as an empty one.
func (r *readOnly) Open(name string) (disk.File, error) {
	file, size, err := openPlain(r.root, name)
	if errors.Is(err, fs.ErrNotExist) {
		return readOnlyFile{}, nil
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if size > maxFileBytes || r.opened+size > maxFolderBytes {
		return nil, fmt.Errorf("%s: it is larger than any that a node writes", name)
	}
	r.opened += size
	return readOnlyFile{root: r.root, name: name, size: size}, nil
}

func openPlain(root *os.Root, name string) (_ *os.File, size int64, err error) {
	file, err := root.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, 0, err
	}
	info, err := file.Stat()
	if err == nil && !info.Mode().IsRegular() {
		err = fmt.Errorf("%s: it is not a plain file", name)
	}
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, info.Size(), nil
}

// List implements FS.
func (r *readOnly) List(dir string) ([]string, error) {
	folder, err := r.root.OpenFile(dir, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	names, err := folder.Readdirnames(maxNames + 1)
	if err != nil && err != io.EOF {
		return nil, err
	}
	if len(names) > maxNames {
		return nil, fmt.Errorf("%s has more files than a node writes", dir)
	}
	slices.Sort(names)
	return names, nil
}

func (*readOnly) Rename(_, _ string) error { return errReadOnly }
func (*readOnly) Remove(string) error      { return errReadOnly }
func (*readOnly) SegmentBytes() int64      { return 0 }
func (*readOnly) HoldsRoom() bool          { return false }
func (*readOnly) Salt() uint64             { return 0 }

// readOnlyFile holds no descriptor, since a long log has more files than its reader can spare. It has no root if it stands for one that is missing.
type readOnlyFile struct {
	root *os.Root
	name string
	size int64
}

func (f readOnlyFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.root == nil {
		return 0, io.EOF
	}
	file, _, err := openPlain(f.root, f.name)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.ReadAt(p, offset)
}

func (readOnlyFile) Close() error                       { return nil }
func (readOnlyFile) Pace()                              {}
func (f readOnlyFile) Size() (int64, error)             { return f.size, nil }
func (readOnlyFile) WriteAt([]byte, int64) (int, error) { return 0, errReadOnly }
func (readOnlyFile) Truncate(int64) error               { return errReadOnly }
func (readOnlyFile) Allocate(int64) error               { return errReadOnly }
func (readOnlyFile) Sync() error                        { return errReadOnly }
func (readOnlyFile) CheckName() error                   { return nil }
