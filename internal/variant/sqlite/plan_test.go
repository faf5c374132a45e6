package sqlite

import (
	"fmt"
	"testing"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant"
)

func flushChanges(t *testing.T, s *store, changes record.Batch) {
	t.Helper()
	must(t, s.Apply(s.applied+1, changes))
	must(t, s.Flush())
}

// Each flush replaces half of the inodes with ones of higher numbers, and leaves
// one old one behind, which would keep its shelf from ever vanishing.
func TestChurnLevelsOff(t *testing.T) {
	t.Parallel()
	const perFlush, flushes, valueBytes = 1000, 40, 30
	s := openSmall(t, t.TempDir())
	defer s.Close()
	for flush := range uint64(flushes) {
		var changes record.Batch
		for i := uint64(1); i < perFlush && flush >= 2; i++ {
			changes.Delete(encoder{}.key(tableInode, (flush-2)*perFlush+i, ""))
		}
		for i := range uint64(perFlush) {
			changes.Put(encoder{}.key(tableInode, flush*perFlush+i, ""), make([]byte, valueBytes))
		}
		flushChanges(t, s, changes)
		runs, weight := len(s.current.runs()), 0
		for _, shelf := range s.current.shelves {
			weight += weigh(shelf.runs)
		}
		if runs > 16 || weight > 3*2*perFlush*valueBytes {
			t.Fatalf("after %d flushes %d runs weigh %d bytes", flush+1, runs, weight)
		}
	}
	survivors := 0
	must(t, s.Scan(nil, nil, func(_, _ []byte) bool { survivors++; return true }))
	if want := 2*perFlush + flushes - 2; survivors != want {
		t.Errorf("%d inodes remain, want %d", survivors, want)
	}
}

// The directory is too small a part of its shelf for anything else to merge it.
func TestALongGapIsMergedAway(t *testing.T) {
	t.Parallel()
	opened, err := Open(variant.Options{Dir: t.TempDir(), MemoryBytes: 64 << 20})
	must(t, err)
	defer opened.Close()
	s := opened.(*store)
	var all, emptied record.Batch
	for i := range uint64(10 * longGap) {
		key := encoder{}.key(tableEntry, i/longGap, fmt.Sprintf("%08d", i))
		if all.Put(key, []byte{1, 1}); i/longGap == 3 {
			emptied.Delete(key)
		}
	}
	for _, changes := range []record.Batch{all, emptied, nil} {
		flushChanges(t, s, changes)
	}
	if runs := s.current.shelves[0].runs; len(runs) != 1 || runs[0].puts != 9*longGap {
		t.Errorf("%d runs remain, and the newest has %d entries", len(runs), runs[0].puts)
	}
}

// Each flush brings several batches beyond the last key, and changes to earlier ones.
func TestBatchesBeyondTheLastKeyStartShelves(t *testing.T) {
	t.Parallel()
	const perBatch = 100
	s, want := openSmall(t, t.TempDir()), map[string]string{}
	defer s.Close()
	put := func(from, to uint64, value string) {
		var records record.Batch
		for n := from; n < to; n++ {
			key := encoder{}.key(tableInode, n, "")
			want[string(key)] = fmt.Sprintf("%40d%s", n*n, value)
			records.Put(key, []byte(want[string(key)]))
		}
		must(t, s.Apply(s.applied+1, records))
	}
	for batch := uint64(0); batch < 60; batch++ {
		if put(batch*perBatch, (batch+1)*perBatch, "first"); batch%15 == 14 {
			must(t, s.Flush())
			checkSpan(t, s, span{}, want)
			put((batch+1)*perBatch-1, (batch+3)*perBatch, "second")
		}
	}
	checkSpan(t, s, span{}, want)
}
