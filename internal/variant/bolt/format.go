package bolt

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"os"

	"ledgerline/internal/variant"
)

// The first two pages of a bbolt file are its meta pages. These are offsets in one.
const (
	magicAt        = 16
	versionAt      = 20
	pageSizeAt     = 24
	metaChecksumAt = 72 // FNV-1a of the bytes from magicAt up to here
	metaBytes      = 80
)

// These mark the files of the bbolt that is built in.
const (
	engineMagic   = 0xED0CDAED
	engineVersion = 2
)

// checkEngineFormat refuses a file of which a sound meta page names another format.
// bbolt cannot tell that from damage, and would fall back to the other page.
func checkEngineFormat(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	pageSize := int64(os.Getpagesize()) // unless the first page says otherwise
	for number := range int64(2) {
		page := make([]byte, metaBytes)
		_, err := f.ReadAt(page, number*pageSize)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if binary.NativeEndian.Uint64(page[metaChecksumAt:]) != metaChecksum(page) {
			continue // damage is for bbolt to judge
		}
		magic := binary.NativeEndian.Uint32(page[magicAt:])
		version := binary.NativeEndian.Uint32(page[versionAt:])
		if magic != engineMagic || version != engineVersion {
			return foreign("%s has the magic number %#x and version %d", path, magic, version)
		}
		pageSize = int64(binary.NativeEndian.Uint32(page[pageSizeAt:]))
	}
	return nil
}

func metaChecksum(page []byte) uint64 {
	h := fnv.New64a()
	h.Write(page[magicAt:metaChecksumAt])
	return h.Sum64()
}

func foreign(format string, args ...any) error {
	return fmt.Errorf("bolt: %w: %s", variant.ErrForeignFormat, fmt.Sprintf(format, args...))
}
