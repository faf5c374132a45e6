// Package osdisk is a real folder as a disk.FS, and the careful ways to walk, wipe and
// read one that a compromised executor may have filled.
package osdisk

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"ledgerline/internal/core/knob"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/daemon/background"
)

// Dir is a real folder as an FS.
type Dir string

func (d Dir) path(name string) string { return filepath.Join(string(d), filepath.FromSlash(name)) }

// Open implements FS.
func (d Dir) Open(name string) (disk.File, error) {
	path := d.path(name)
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		f, err = d.create(path)
	}
	if err != nil {
		return nil, err
	}
	return &osFile{File: f}, nil
}

func (d Dir) create(path string) (*os.File, error) {
	if err := MakeDir(filepath.Dir(path)); err != nil {
		return nil, err
	}
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syncParent(path); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// MakeDir creates a folder and those above it, durably, unless it exists.
func MakeDir(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := MakeDir(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return syncParent(path)
}

// List implements FS.
func (d Dir) List(dir string) ([]string, error) {
	entries, err := os.ReadDir(d.path(dir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name()
	}
	return names, err
}

// Rename implements FS.
func (d Dir) Rename(from, to string) error {
	if err := os.Rename(d.path(from), d.path(to)); err != nil {
		return err
	}
	return syncParent(d.path(to))
}

// Remove implements FS.
func (d Dir) Remove(name string) error { return d.RemoveUntil(context.Background(), name) }

// RemoveUntil is Remove for what an executor may have made large. It gives up when ctx ends.
func (d Dir) RemoveUntil(ctx context.Context, name string) error {
	path := d.path(name)
	info, err := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil && info.IsDir() {
		err = empty(ctx, path)
	}
	if err == nil {
		err = os.Remove(path)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return syncParent(path)
}

// SegmentBytes implements FS.
func (Dir) SegmentBytes() int64 { return 16 << 20 }

// Salt implements FS.
func (Dir) Salt() uint64 {
	var salt [8]byte
	rand.Read(salt[:])
	return binary.BigEndian.Uint64(salt[:])
}

func syncParent(path string) error {
	parent, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
}

type osFile struct {
	*os.File
	// pacer is nil unless the file is paced.
	pacer variant.Writer
}

// bulkBytes is the largest write that does no harm in one piece.
const bulkBytes = 768 << 10

// Pace leaves no rest between the pieces, since certificates and standbys wait for kept checkpoints.
func (f *osFile) Pace() {
	f.pacer = background.Alone()
	f.pacer.Press(1)
}

// WriteAt gives the device a paced file's bulk a piece at a time. The syncs of the logs would wait behind all of it.
func (f *osFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.pacer == nil || len(data) <= bulkBytes {
		began := time.Now()
		defer func() { knob.Note("write", time.Since(began)) }()
		return f.File.WriteAt(data, offset)
	}
	err := f.pacer.WriteAt(f.File, data, offset)
	if err != nil {
		return 0, err
	}
	return len(data), nil
}

func (f *osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// Sync skips the timestamps, so that overwriting a file does not wait for the
// file system's journal. It fails for a file that has lost its name, which no restart would find.
func (f *osFile) Sync() error {
	began := time.Now()
	err := unix.Fdatasync(int(f.Fd()))
	if f.pacer == nil {
		knob.Note("sync", time.Since(began))
	}
	if err != nil {
		return os.NewSyscallError("fdatasync", err)
	}
	return f.CheckName()
}

func (f *osFile) CheckName() error {
	// Asking for the timestamps too would make the kernel keep finer ones, at a cost to each write.
	var stat unix.Statx_t
	err := unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_NLINK, &stat)
	if err == nil && stat.Mask&unix.STATX_NLINK != 0 && stat.Nlink == 0 {
		return fmt.Errorf("%s was deleted while it was in use", f.Name())
	}
	return nil
}
