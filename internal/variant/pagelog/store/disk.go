package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"

	"ledgerline/internal/core/variant"
)

// Disk is the folder that a store writes. A test puts one in its place that forgets what was not synced.
type Disk interface {
	// List returns the names in ascending order. It comes before any file is written.
	List() ([]string, error)
	Open(name string) (io.ReadCloser, error)
	Create(name string) (Appender, error)
	// Overwrite is Create for a file that exists, and keeps what it does not reach.
	Overwrite(name string) (Appender, error)
	Rename(from, to string) error
	// Remove is for a file that nobody has open.
	Remove(name string) error
	// Sync makes the folder's names durable.
	Sync() error
	// Check fails with ErrCorrupt if somebody else has deleted, shortened or replaced a file since it was listed or written.
	Check(name string) error
	// Press is that of variant.Writer.
	Press(share float64)
}

// Appender is a file that is being written. Its calls may wait long for their turn at the device.
type Appender interface {
	io.WriteCloser
	Sync() error
}

// fileNumber names a segment or a journal. Numbers rise with age, and the manifest never lists one twice.
type fileNumber uint32

const (
	segmentSuffix = ".pages"
	journalSuffix = ".journal"
)

func (n fileNumber) name(suffix string) string { return fmt.Sprintf("%010d%s", n, suffix) }

const checksumBytes = 4

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// appendChecksum seals the bytes of dst from an offset on.
func appendChecksum(dst []byte, from int) []byte {
	return binary.LittleEndian.AppendUint32(dst, crc32.Checksum(dst[from:], castagnoli))
}

// verified returns sealed bytes without their checksum, if that is right.
func verified(sealed []byte) ([]byte, bool) {
	end := len(sealed) - checksumBytes
	if end < 0 || crc32.Checksum(sealed[:end], castagnoli) != binary.LittleEndian.Uint32(sealed[end:]) {
		return nil, false
	}
	return sealed[:end], true
}

func corrupt(name, problem string) error {
	return fmt.Errorf("%w: %s %s", variant.ErrCorrupt, name, problem)
}

// expected is for an error in reading a file that the manifest lists.
func expected(name string, err error) error {
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return corrupt(name, "is missing or short")
	}
	return err
}
