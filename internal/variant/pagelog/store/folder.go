package store

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"ledgerline/internal/core/variant"
)

// folder is a Disk in the file system.
type folder struct {
	dir    string
	writer variant.Writer
	// imprints has an *imprint for the name of each file.
	imprints sync.Map
	// renameMu is held while a name and its imprint may be those of different files.
	renameMu sync.Mutex
}

// Folder returns a Disk in the file system.
func Folder(dir string, writer variant.Writer) Disk { return &folder{dir: dir, writer: writer} }

func (f *folder) Press(share float64) { f.writer.Press(share) }

func (f *folder) path(name string) string { return filepath.Join(f.dir, name) }

func (f *folder) List() (names []string, err error) {
	entries, err := os.ReadDir(f.dir)
	for _, entry := range entries {
		info, err := os.Stat(f.path(entry.Name()))
		if errors.Is(err, os.ErrNotExist) {
			continue
		}
		if err != nil {
			return nil, err
		}
		f.imprints.Store(entry.Name(), newImprint(info, info.Size()))
		names = append(names, entry.Name())
	}
	return names, err
}

func (f *folder) Open(name string) (io.ReadCloser, error) { return os.Open(f.path(name)) }

func (f *folder) Create(name string) (Appender, error) {
	return f.openSteady(name, os.O_CREATE|os.O_TRUNC)
}

func (f *folder) Overwrite(name string) (Appender, error) { return f.openSteady(name, 0) }

func (f *folder) openSteady(name string, flags int) (Appender, error) {
	file, err := os.OpenFile(f.path(name), os.O_RDWR|flags, 0o600)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	made := newImprint(info, 0)
	f.imprints.Store(name, made)
	return &steadyFile{file: file, writer: f.writer, imprint: made, check: func() error { return f.Check(name) }}, nil
}

func (f *folder) Rename(from, to string) error {
	f.renameMu.Lock()
	defer f.renameMu.Unlock()
	err := os.Rename(f.path(from), f.path(to))
	if err != nil {
		return err
	}
	moved, _ := f.imprints.LoadAndDelete(from)
	f.imprints.Store(to, moved)
	return nil
}

func (f *folder) Remove(name string) error {
	f.imprints.Delete(name)
	return removeSlowly(f.path(name), f.writer)
}

func (f *folder) Sync() error {
	dir, err := os.Open(f.dir)
	if err != nil {
		return err
	}
	return errors.Join(f.writer.InTurn(dir.Sync), dir.Close())
}

// Check takes the lock only to confirm a doubt, since a rename may wait long for the disk.
func (f *folder) Check(name string) error {
	if f.compare(name) == nil {
		return nil
	}
	f.renameMu.Lock()
	defer f.renameMu.Unlock()
	return expected(name, f.compare(name))
}

func (f *folder) compare(name string) error {
	noted, _ := f.imprints.Load(name)
	known, ok := noted.(*imprint)
	if !ok {
		return os.ErrNotExist
	}
	// This comes first, because the file may be growing.
	end := known.end.Load()
	info, err := os.Stat(f.path(name))
	switch {
	case err != nil:
		return err
	case !os.SameFile(info, known.file) || info.Size() < end.bytes:
		return corrupt(name, "was shortened or replaced")
	case end.tail == "" || strings.HasSuffix(name, segmentSuffix):
		return nil // segments are too many to read, and an older copy of one is shorter
	}
	file, err := os.Open(f.path(name))
	if err != nil {
		return err
	}
	defer file.Close()
	return end.findIn(file)
}
