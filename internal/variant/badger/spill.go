package badger

import (
	"errors"
	"fmt"

	badgerdb "github.com/dgraph-io/badger/v4"

	"ledgerline/internal/record"
)

// A spill is the patches that one step of a sweep left unfolded, back to back:
// a sorted batch. It makes them durable for a fraction of what their pages would
// cost. Its key is spillPrefix and the version of its commit.
//
// Open makes patches again of the spills of the last whole sweep. A change among
// them may be older than its page, but only if a checkpoint after the oldest mark
// changed the record again, and the host applies those anew.
const spillPrefix = 'q'

// versions is those from first up to but not including end.
type versions struct{ first, end uint64 }

func spillKey(version uint64) []byte { return encoder{spillPrefix}.be64(version) }

// readSpills yields the spills that the marks name, and notes all that exist.
func (e *engine) readSpills(yield func(record.Batch)) error {
	e.each(spillPrefix, func(item *badgerdb.Item) { e.spills = append(e.spills, keyNumber(item.Key())) })
	wanted := e.marks.Load().spilled
	var spill []byte
	for _, version := range e.spills {
		if version < wanted.first || version >= wanted.end {
			continue
		}
		var err error
		if spill, err = e.get(spill[:0], spillKey(version), e.version); err != nil {
			return asCorrupt(fmt.Errorf("spill %d: %w", version, err))
		}
		yield(spill)
	}
	return nil
}

// updateSpills adds a spill to the next commit, unless it is empty, and removes
// some of those below a version.
func (e *engine) updateSpills(txn *badgerdb.Txn, spill record.Batch, below uint64) (err error) {
	for removed := 0; removed < commitPages && len(e.spills) > 0 && e.spills[0] < below; removed++ {
		err, e.spills = errors.Join(err, txn.SetEntry(removal(spillKey(e.spills[0])))), e.spills[1:]
	}
	if len(spill) > 0 {
		err, e.spills = errors.Join(err, txn.Set(spillKey(e.version+1), spill)), append(e.spills, e.version+1)
	}
	return err
}
