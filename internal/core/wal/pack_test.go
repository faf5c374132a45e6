package wal

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/compress/s2"

	"ledgerline/internal/core/node"
	"ledgerline/internal/lab/simdisk"
)

// noise returns bytes that cannot be compressed. Each length has others.
func noise(length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(length), byte(length >> 8)}).Read(data)
	return data
}

func TestALogIsPackedAndReadsBackWhole(t *testing.T) {
	var paths []byte
	for i := range 1000 {
		paths = fmt.Appendf(paths, "/collection/box/folder/%x", i*i)
	}
	folder := simdisk.New(1 << 20)
	var want [][]byte
	for life := range 2 {
		log, err := Open(folder, dir, nil)
		must(t, err)
		for _, record := range [][]byte{paths, noise(5000), {inS2}, make([]byte, 100_000)} {
			at, err := log.Append(record)
			must(t, err, log.Sync())
			found, err := log.Record(at)
			must(t, err)
			shrinks := bytes.Equal(record, paths)
			if !bytes.Equal(found, record) || at.Size() != len(record) || at.size > len(record)+1 || shrinks != (at.size < len(record)/2) {
				t.Errorf("in life %d, %d bytes were stored as %d, and read back as %d", life, len(record), at.size, len(found))
			}
			want = append(want, record)
		}
		must(t, log.Close())
	}
	var got [][]byte
	must(t, Read(folder, dir, func(_ Location, record []byte) error {
		got = append(got, slices.Clone(record))
		return nil
	}))
	if !slices.EqualFunc(got, want, bytes.Equal) {
		t.Errorf("the log's %d records are not the %d that were appended", len(got), len(want))
	}
}

func TestARecordThatALiarPackedIsDamage(t *testing.T) {
	for name, stored := range map[string][]byte{
		"a bomb":       append(s2.Encode(nil, make([]byte, 1<<20)), inS2),
		"empty":        {asItIs},
		"packed empty": append(s2.Encode(nil, nil), inS2),
		"cut short":    {9, 0, inS2},
		"another form": {1, 0, 'x', inS2 + 1},
	} {
		_, err := unpack(stored)
		if !errors.Is(err, node.ErrDamaged) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
