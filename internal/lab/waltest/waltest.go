// Package waltest puts a fuzzer's bytes behind a log's checksums, so that they
// reach the code that reads its records.
package waltest

import (
	"errors"
	"slices"
	"testing"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wal"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/lab/simdisk"
)

// segmentBytes spreads even a few records over several segments.
const segmentBytes = 100

// Pack joins records into an input for Write.
func Pack(records ...[]byte) (packed []byte) {
	for _, record := range records {
		packed = wire.AppendItem(packed, record)
	}
	return packed
}

// Write returns a disk with a sound log of the packed records in dir.
func Write(t testing.TB, dir string, packed []byte) disk.FS {
	folder := simdisk.New(segmentBytes)
	log, err := wal.Open(folder, dir, nil)
	for record := range wire.Items(packed) {
		if err == nil && len(record) > 0 {
			_, err = log.Append(record)
		}
	}
	if err == nil {
		err = log.Sync()
	}
	if err != nil {
		t.Fatal(err)
	}
	return folder
}

// Excused reports whether a log's reader may end with err on the packed records: they
// are damaged, or one of them is of none of the kinds that it knows, and is foreign.
func Excused(err error, packed []byte, kinds ...byte) bool {
	for record := range wire.Items(packed) {
		if len(record) > 0 && !slices.Contains(kinds, record[0]) && errors.Is(err, node.ErrForeign) {
			return true
		}
	}
	return errors.Is(err, node.ErrDamaged)
}
