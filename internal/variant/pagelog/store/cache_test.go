package store

import (
	"testing"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant/pagelog/text"
)

func TestTheCacheGivesBackWhatItBorrows(t *testing.T) {
	disk := newMemoryDisk()
	s, err := Open(Options{Disk: disk, Reader: memoryReader{disk}, MemoryBytes: 8 << 20, Favoured: "d"})
	must(t, err)
	defer s.Close()
	var records record.Batch
	for _, table := range []byte("de") {
		for n := range keysInTable {
			records.Put([]byte(keyOf(table, n)), make([]byte, 100))
		}
	}
	must(t, s.Load(records))
	read := func(table byte) {
		r := s.NewReader(new(text.Arena))
		r.Scan(keyOf(table, 0), keyOf(table, keysInTable), 1, func(_, _ string) bool { return true })
		must(t, r.Err)
	}
	cachedBytes := func() (total int64) {
		s.tables['e'].index.Load().each("", func(at slot) bool {
			total += int64(len(at.peek()))
			return true
		})
		return total
	}

	const ownBytes = 8 << 20 / commonShare
	read('e')
	most := cachedBytes()
	if most < 4*ownBytes || most > 8<<20/5+maxPageBytes {
		t.Fatalf("beside no deltas and no favoured pages, it has %d bytes", most)
	}

	read('d')
	var changes record.Batch
	for n := range keysInTable / 4 {
		changes.Put([]byte(keyOf('d', 4*n)), make([]byte, 100))
	}
	must(t, s.Apply(1, changes))
	// The journal's queue may have drained by now, but the deltas remain.
	allowed := ownBytes + (s.maxDeltaBytes-int64(len(changes)))/2 + maxPageBytes
	if cachedBytes() > allowed || allowed >= most {
		t.Fatalf("it went from %d bytes to %d, and may have %d", most, cachedBytes(), allowed)
	}
}
