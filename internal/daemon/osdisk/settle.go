package osdisk

import (
	"context"
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// A process that was killed, or whose sync failed, leaves things in the kernel's caches that are not on the
// disk. Its successor would take them for durable and build on them, and the next boot would take them away.

// SyncNames makes durable the names in the folder, and in all the folders below it.
func (d Dir) SyncNames() error { return d.settle(false) }

// Settle leaves readers of the folder only what would survive a power cut. What can be synced is, and the rest
// is dropped from the page cache: after a failed sync Linux keeps the pages as clean ones, and never writes them.
// Nobody may have the files mapped.
func (d Dir) Settle() error { return d.settle(true) }

// settle goes on after a failure, and returns the first. The kernel tells an old failure of each
// file once, and a node that stopped at the first would need as many starts as it has such files.
func (d Dir) settle(files bool) error {
	return d.Walk(context.Background(), func(entry *Entry) error {
		if !entry.IsDir() && !(files && entry.IsRegular()) {
			return nil
		}
		err := settleOne(entry)
		// What a node may not open, such as a mount point's lost+found, is none of its data.
		if errors.Is(err, fs.ErrPermission) {
			return nil
		}
		return err
	})
}

func settleOne(entry *Entry) error {
	f, err := entry.Open(os.O_RDONLY)
	if err != nil {
		return err
	}
	defer f.Close()
	err = f.Sync()
	if err != nil || entry.IsDir() {
		return err
	}
	err = writeAgain(entry, unwritten(f))
	if err != nil {
		return err
	}
	return os.NewSyscallError("fadvise", unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED))
}

// writeAgain takes to the disk the parts of a file whose first write failed. Merely dropping
// them would do, but some kernels then refuse to read them until the next boot.
func writeAgain(entry *Entry, parts [][2]int64) error {
	if len(parts) == 0 {
		return nil
	}
	f, err := entry.Open(os.O_RDWR)
	if err != nil {
		return err
	}
	defer f.Close()
	size, err := (&osFile{File: f}).Size()
	if err != nil {
		return err
	}
	pageBytes := int64(os.Getpagesize())
	buffer := make([]byte, pageBytes)
	for _, part := range parts {
		for at, end := part[0], min(part[1], size); at < end; at += pageBytes {
			page := buffer[:min(pageBytes, end-at)]
			_, err = f.ReadAt(page, at)
			if err != nil {
				clear(page) // it has left the cache, and a boot would show zeros
			}
			_, err = f.WriteAt(page, at)
			if err != nil {
				return err
			}
		}
	}
	return f.Sync()
}
