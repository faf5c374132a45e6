package store

import (
	"bytes"
	"slices"
	"sync/atomic"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/internal/variant/lsm/lsm"
)

// Open passes so many deleted records at the front of the trash, and each checkpoint so many more than it brings.
const (
	passedInOpen  = 1 << 22
	passedInApply = 1 << 14
)

var trashEnd = []byte{byte(layout.Trash) + 1}

// trashTable reads the trash. That is dropped from its front, where deletions pile up until a merge reaches the oldest run.
// So a standby too keeps track of where they end, and a new machine's first purge need not step over them.
type trashTable struct {
	tree *lsm.Tree
	// front is a key that no record is below.
	front atomic.Pointer[[]byte]
	// isExact says that the front is the first record's key, or the table's end. It belongs to the writer.
	isExact bool
}

func (t *trashTable) open(tree *lsm.Tree) error {
	t.tree = tree
	t.front.Store(&[]byte{byte(layout.Trash)})
	return t.advance(passedInOpen)
}

// follow takes the table's part of a batch that the tree already has.
func (t *trashTable) follow(changes record.Batch) error {
	patience := passedInApply
	for change := range changes.All() {
		comparison := bytes.Compare(change.Key, *t.front.Load())
		switch {
		case change.Deleted:
			t.isExact = t.isExact && comparison != 0
			patience++
		case comparison < 0:
			t.front.Store(new(slices.Clone(change.Key)))
			// A tree that is past the checkpoint may have lost the record again.
			t.isExact = false
		}
	}
	if t.isExact {
		return nil
	}
	return t.advance(patience)
}

func (t *trashTable) advance(patience int) error {
	front := trashEnd
	err := t.read(nil, nil, 1, func(key, value []byte) bool {
		if value == nil && patience > 0 {
			patience--
			return true
		}
		front = slices.Clone(key)
		return false
	})
	if err == nil {
		t.front.Store(&front)
		t.isExact = patience > 0
	}
	return err
}

// read is lsm.Tree.Range to the table's end.
func (t *trashTable) read(source lsm.Source, from []byte, expected int, yield func(key, value []byte) bool) error {
	front := *t.front.Load()
	if bytes.Compare(from, front) < 0 {
		from = front
	}
	return t.tree.Range(source, from, trashEnd, expected, yield)
}
