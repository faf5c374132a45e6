package badger

import (
	"bytes"
	"testing"

	"ledgerline/internal/record"
)

func TestSpillsOutliveTheProcess(t *testing.T) {
	const records = 100_000
	dir := t.TempDir()
	s := openIn(t, dir)
	var want record.Batch
	apply := func(checkpoint uint64, changes record.Batch) {
		check(t, s.Apply(checkpoint, changes))
		want = record.Merge(want, changes)
	}
	spill := func() {
		check(t, s.(*store).sweep(func(run) bool { return false }, func(float64) error { return nil }))
	}
	reopen := func(checkpoint uint64) {
		t.Helper()
		check(t, s.Close())
		s = openIn(t, dir)
		got, err := scanAll(s)
		if oldest, _ := s.Marks(); err != nil || oldest != checkpoint || !bytes.Equal(got, want) {
			t.Fatalf("the store is at checkpoint %d, with error %v; want the records of %d", oldest, err, checkpoint)
		}
	}
	apply(1, xattrs(0, records, 1, "a value of the first checkpoint"))
	check(t, s.Flush())
	apply(2, xattrs(0, records, 30, "second"))
	spill()
	reopen(2)
	apply(3, xattrs(0, records, 45, "third"))
	spill()
	reopen(3)
	// An earlier sweep's spills must not come back over the folded pages.
	apply(4, xattrs(0, records, 15, "fourth"))
	check(t, s.Flush())
	reopen(4)
	if left := s.(*store).engine.spills; len(left) > 0 {
		t.Errorf("spills %v remain after Flush", left)
	}
	check(t, s.Close())
}
