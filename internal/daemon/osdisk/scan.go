package osdisk

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/internal/core/disk"
)

const (
	// sectorBytes is what a read past the page cache must be aligned to.
	sectorBytes = 4096
	scanBytes   = 1 << 20
)

// Scan looks for a bad sector, and returns the error of the first folder or file that has one. It reads every name, and the
// contents of all files but those beneath the given name, if any. It leaves the page cache alone, and the device free half of the time.
func (d Dir) Scan(ctx context.Context, without string) (ofNames, ofContents error) {
	buffer, err := alignedBuffer(scanBytes)
	if err != nil {
		return nil, nil
	}
	defer unix.Munmap(buffer)
	err = d.Walk(ctx, func(entry *Entry) error {
		if ofContents != nil || !entry.IsRegular() || entry.top == without {
			return nil
		}
		err := readThrough(ctx, entry, buffer)
		if disk.IsUnreadable(err) {
			ofContents = err
		}
		return nil
	})
	if disk.IsUnreadable(err) {
		ofNames = err
	}
	return ofNames, ofContents
}

func alignedBuffer(size int) ([]byte, error) {
	return unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
}

// readThrough passes over holes, of which a liar can make any amount.
func readThrough(ctx context.Context, entry *Entry, buffer []byte) error {
	file, err := entry.Open(os.O_RDONLY)
	if err != nil {
		return err
	}
	defer file.Close()
	descriptor := bypassCache(file)
	for at := int64(0); at < entry.Size && ctx.Err() == nil; at += scanBytes {
		next, err := unix.Seek(descriptor, at, unix.SEEK_DATA)
		if err == unix.ENXIO {
			break
		}
		if err == nil {
			at = next - next%sectorBytes
		}
		began := time.Now()
		_, err = unix.Pread(descriptor, buffer, at)
		if err != nil && err != unix.EINTR {
			return failure("read", entry.name, err)
		}
		time.Sleep(min(time.Since(began), time.Second))
	}
	return nil
}

// bypassCache has a file's reads go to the device, if its file system can do that.
func bypassCache(file *os.File) (descriptor int) {
	descriptor = int(file.Fd())
	_, _ = unix.FcntlInt(uintptr(descriptor), unix.F_SETFL, unix.O_DIRECT)
	return descriptor
}

// Try fails unless the folder's disk can make a new file durable, and read it back. It follows no link in the folder.
func (d Dir) Try() error {
	buffer, err := alignedBuffer(sectorBytes)
	if err != nil {
		return err
	}
	defer unix.Munmap(buffer)
	file, err := os.CreateTemp(string(d), "trial-")
	if err != nil {
		return err
	}
	defer file.Close()
	err = os.Remove(file.Name())
	if err != nil {
		return err
	}
	written := make([]byte, sectorBytes)
	rand.Read(written)
	_, err = file.Write(written)
	err = errors.Join(err, file.Sync())
	if err != nil {
		return err
	}
	bypassCache(file)
	_, err = file.ReadAt(buffer, 0)
	if err == nil && !bytes.Equal(buffer, written) {
		err = fmt.Errorf("the disk of %s does not give back what it took", d)
	}
	return err
}
