// Package disk is the little of a file system that monitors and executor hosts
// use, so that the simulator can stand in for it and forget what was not synced.
package disk

import (
	"errors"
	"io"
)

// FS is a node's own folder. Names are slash-separated and relative to it.
// Creating, renaming and removing are durable when they return; a file's
// contents only after Sync.
type FS interface {
	// Open opens a file for reading and writing, and creates it and its
	// folders if need be.
	Open(name string) (File, error)
	// List returns the names in a folder, sorted; none if it does not exist.
	List(dir string) ([]string, error)
	Rename(from, to string) error
	// Remove removes a file, or a folder with all in it, if it exists.
	Remove(name string) error
	// SegmentBytes is how much of a log is best kept in one file.
	SegmentBytes() int64
	// HoldsRoom says whether a log should take room in advance, to outlast a disk that another program fills.
	HoldsRoom() bool
	// Salt returns a new number that nobody can foresee, for the checksums of such a file.
	Salt() uint64
}

// File is an open file.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Truncate(size int64) error
	// Allocate gives the file the blocks to grow to a size, and changes neither its size nor its contents.
	Allocate(size int64) error
	Sync() error
	// CheckName fails if the file has been deleted, so that no restart would find it.
	CheckName() error
	// Pace has the file's large writes stay out of the way of other files' syncs. It is never for a file that a client's answer waits for.
	Pace()
}

// Paced is a folder whose files are all paced.
type Paced struct{ FS }

// Open implements FS.
func (p Paced) Open(name string) (File, error) {
	f, err := p.FS.Open(name)
	if err == nil {
		f.Pace()
	}
	return f, err
}

// ReadFile returns a file's contents, which are empty if it did not exist.
func ReadFile(folder FS, name string) ([]byte, error) {
	f, err := folder.Open(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil || size == 0 {
		return nil, err
	}
	data := make([]byte, size)
	_, err = f.ReadAt(data, 0)
	return data, err
}

// Touch creates a file unless it exists.
func Touch(folder FS, name string) error {
	f, err := folder.Open(name)
	if err != nil {
		return err
	}
	return f.Close()
}

// Replace gives a file new contents, all or nothing, durably.
func Replace(folder FS, name string, data []byte) error {
	return ReplaceThrough(folder, name+".new", name, data)
}

// ReplaceThrough is Replace with a draft of a given name.
func ReplaceThrough(folder FS, draft, name string, data []byte) error {
	if err := folder.Remove(draft); err != nil {
		return err
	}
	f, err := folder.Open(draft)
	if err != nil {
		return err
	}
	if _, err = f.WriteAt(data, 0); err == nil {
		err = f.Sync()
	}
	if err := errors.Join(err, f.Close()); err != nil {
		return err
	}
	return folder.Rename(draft, name)
}
