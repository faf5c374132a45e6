package wal

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"testing"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/lab/simdisk"
)

// reseal corrects the checksums of a segment, which no fuzzer could find, as far as it has them.
func reseal(file []byte) []byte {
	if file = slices.Clone(file); int64(len(file)) < headerBytes {
		return file
	}
	binary.BigEndian.PutUint32(file[headerBytes-4:], crc32.Checksum(file[:headerBytes-4], castagnoli))
	fields := file[len(magic)+1:]
	h := header{number: binary.BigEndian.Uint64(fields), salt: binary.BigEndian.Uint64(fields[8:])}
	if file[len(magic)] >= plainFormat {
		h = h.keyed()
	}
	for at := headerBytes; at+frameBytes <= int64(len(file)); {
		end := at + frameBytes + int64(binary.BigEndian.Uint32(file[at:]))
		if end > int64(len(file)) {
			break
		}
		binary.BigEndian.PutUint32(file[at+4:], h.checksum(at, file[at+frameBytes:end]))
		at = end
	}
	return file
}

// FuzzSegments opens any two files as a log. If that succeeds, the log must keep
// what it showed, and what is appended to it.
func FuzzSegments(f *testing.F) {
	const record = "\x00\x00\x00\x03sum!abc"
	first := append(header{number: 1}.append(nil), record+record...)
	f.Add(first, append(header{number: 2, previousSize: int64(len(first))}.append(nil), record...), true)
	f.Add(append(header{number: 1}.keyed().append(nil), record...), first, true)
	f.Add(append(header{number: 1}.inFormat(Format).append(nil), record...), []byte(magic), true)
	f.Add(reseal(first), []byte(magic), false)
	f.Add(header{number: 1<<64 - 2}.append(nil), header{number: 1<<64 - 3}.append(nil), true)

	f.Fuzz(func(t *testing.T, first, second []byte, sealed bool) {
		folder := simdisk.New(testSegmentBytes)
		for i, file := range [][]byte{first, second} {
			if sealed {
				file = reseal(file)
			}
			if err := disk.Replace(folder, fmt.Sprintf("%s/%04d.log", dir, i), file); err != nil {
				t.Fatal(err)
			}
		}
		var want, got [][]byte
		collect := func(into *[][]byte) func(Location, []byte) error {
			return func(_ Location, record []byte) error {
				*into = append(*into, slices.Clone(record))
				return nil
			}
		}
		log, err := Open(folder, dir, collect(&want))
		if err != nil {
			return
		}
		want = append(want, []byte("appended"))
		if _, err := log.Append(want[len(want)-1]); err != nil || log.Sync() != nil {
			t.Fatal("appending failed")
		}
		if err := Read(folder, dir, collect(&got)); err != nil || !slices.EqualFunc(got, want, bytes.Equal) {
			t.Errorf("the log held %q, and now holds %q: %v", want, got, err)
		}
	})
}
