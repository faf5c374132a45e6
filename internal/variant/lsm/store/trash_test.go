package store

import (
	"errors"
	"testing"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant/lsm/layout"
)

func TestTheTrashIsReadFromItsFirstRecord(t *testing.T) {
	const records, dropped = 3000, 2500
	keyOf := func(i uint64) layout.Key { return layout.TrashKey(i/100, layout.Place{Directory: 2, Name: "f"}, i) }
	batchOf := func(from, to uint64, deleted bool) (batch record.Batch) {
		for i := from; i < to; i++ {
			batch.Add(record.Change{Key: keyOf(i).Append(nil), Value: []byte{1}, Deleted: deleted})
		}
		return batch
	}
	options := newOptions(t, 64<<20)
	s := open(t, options)
	expectFirst := func(when string, first uint64) {
		t.Helper()
		// With no patience, a range ends at the first deletion that it meets.
		found, err := s.FetchRange(nil, layout.TrashFrom(0), 1, 1)
		must(t, err)
		if found.Len() != 1 || !found.Key(0).Equal(keyOf(first)) {
			t.Errorf("%s: got %v, want record %d", when, found, first)
		}
	}
	must(t, errors.Join(s.Apply(1, batchOf(0, records, false)), s.Flush(), s.Apply(2, batchOf(0, dropped, true))))
	expectFirst("after the drops", dropped)
	must(t, errors.Join(s.Flush(), s.Close()))
	s = open(t, options)
	defer s.Close()
	expectFirst("after opening", dropped)
	must(t, s.Apply(3, batchOf(7, 8, false)))
	expectFirst("after a put below the front", 7)
}
