package notice

import (
	"slices"
	"testing"

	"ledgerline/internal/core/record"
)

func TestOnlyNewRecallsAreTold(t *testing.T) {
	var changes record.Batch
	changes.Put([]byte("d1"), []byte{recallKind, 0, 0, 7})
	changes.Put([]byte("k1"), []byte{1, 0xe8, 0x07, 1, 'a', 8})
	changes.Put([]byte("k2"), []byte{recallKind, 0x80}) // as a lying variant may write
	changes.Delete([]byte("k3"))
	if n := Recalls(5, changes); n != nil {
		t.Errorf("told of %v", n)
	}
	changes.Put([]byte("k4"), []byte{recallKind, 0xe8, 0x07, 0, 3, 0x80, 0x01})
	changes.Put([]byte("k5"), []byte{recallKind, 0xe8, 0x07, 0, 4})
	if n := Recalls(5, changes); n.GetThrough() != 5 || !slices.Equal(n.Directories, []uint64{3, 4, 128}) {
		t.Errorf("told of %v", n)
	}
}
