// Package reserve is the room that a disk keeps, so that a cell on it can still remove files and collect their contents.
// Wardens raise an alarm when a disk is down to it, and a content store in a folder never takes it.
package reserve

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
)

// Space is an amount of the two things that a disk runs out of.
type Space struct{ Bytes, Files uint64 }

const (
	// These are kept for what is already on its way to the stores, for the logs, and for removals.
	// A disk that is smaller than smallParts times that keeps one such part.
	leastBytes = 512 << 20
	leastFiles = 16384
	smallParts = 4
	// StoreParts says that a store also keeps one part in so many of its own size. That is twice the room
	// below which confinement ends its executor.
	StoreParts = 10
)

// Of returns the reserve of a disk for a store of a size.
func Of(total, store Space) Space {
	return Space{
		Bytes: min(leastBytes, total.Bytes/smallParts) + store.Bytes/StoreParts,
		Files: min(leastFiles, total.Files/smallParts) + store.Files/StoreParts,
	}
}

// Plus returns the sum.
func (s Space) Plus(other Space) Space { return Space{s.Bytes + other.Bytes, s.Files + other.Files} }

// Less returns what is left, which is never below nothing.
func (s Space) Less(other Space) Space {
	return Space{s.Bytes - min(s.Bytes, other.Bytes), s.Files - min(s.Files, other.Files)}
}

// Lacks reports whether s has less of either than is needed.
func (s Space) Lacks(needed Space) bool { return s.Bytes < needed.Bytes || s.Files < needed.Files }

// Disk is the size of a file system, and what is free on it.
type Disk struct{ Total, Free Space }

// DiskOf counts files as always plenty on a file system that does not count them.
func DiskOf(stat *syscall.Statfs_t) Disk {
	const plenty = 1 << 48
	d := Disk{
		Total: Space{stat.Blocks * uint64(stat.Bsize), stat.Files},
		Free:  Space{stat.Bavail * uint64(stat.Bsize), stat.Ffree},
	}
	if stat.Files == 0 {
		d.Total.Files, d.Free.Files = plenty, plenty
	}
	return d
}

// Used is also the most that a store on the disk can be.
func (d Disk) Used() Space { return d.Total.Less(d.Free) }

// NoteName is that of the file in which a warden tells a content store in its folder the size of the largest executor's store.
const NoteName = "largest-store"

// noteFormat has one length, so that a later note needs no room.
const noteFormat = "%020d bytes %020d files\n"

// Note leaves that file in a warden's folder.
func Note(dir string, store Space) error {
	file, err := os.OpenFile(filepath.Join(dir, NoteName), os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = fmt.Fprintf(file, noteFormat, store.Bytes, store.Files)
	return err
}

// Beside returns the reserve that the contents in a folder of the disk must leave.
func (d Disk) Beside(folder string) Space {
	if !d.Free.Lacks(Of(d.Total, d.Used())) {
		return Of(d.Total, Space{}) // most disks need no look at the note
	}
	store := noted(folder)
	return Of(d.Total, store.Less(store.Less(d.Used())))
}

// noted believes only a note on the folder's own disk, from the owner of the folder above.
func noted(folder string) (store Space) {
	above := filepath.Dir(filepath.Clean(folder))
	file, err := os.OpenFile(filepath.Join(above, NoteName), os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if err != nil {
		return Space{}
	}
	defer file.Close()
	var note, own, parent syscall.Stat_t
	found := syscall.Fstat(int(file.Fd()), &note) == nil && syscall.Stat(folder, &own) == nil && syscall.Stat(above, &parent) == nil
	if !found || note.Mode&syscall.S_IFMT != syscall.S_IFREG || note.Dev != own.Dev || note.Uid != parent.Uid && note.Uid != 0 {
		return Space{}
	}
	_, err = fmt.Fscanf(io.LimitReader(file, 128), "%d bytes %d files", &store.Bytes, &store.Files)
	if err != nil {
		return Space{}
	}
	return store
}
