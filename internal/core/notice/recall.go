package notice

import (
	"encoding/binary"
	"slices"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/wire"
)

// A recall is a cache record of this kind, which goes on with a deadline, an empty name, and its directories (spec/SPEC.md §21).
const (
	cacheTable = 'k'
	recallKind = 2
)

// Recalls names the directories whose cache leases a round has recalled, or is nil if there are none.
// A writer is waiting, so each round has its own. A gateway hears them with a Reader of their own, and ignores gaps.
func Recalls(round uint64, changes record.Batch) *wire.Notice {
	var directories []uint64
	for c, rest, ok := changes.Next(); ok; c, rest, ok = rest.Next() {
		if len(c.Key) > 0 && c.Key[0] == cacheTable && len(c.Value) > 0 && c.Value[0] == recallKind {
			numbers := numbersIn(c.Value[1:])
			directories = append(directories, numbers[min(2, len(numbers)):]...)
		}
	}
	if len(directories) == 0 {
		return nil
	}
	slices.Sort(directories)
	return &wire.Notice{After: round - 1, Through: round, Directories: directories[:min(len(directories), wire.MaxNoticed)]}
}

func numbersIn(encoded []byte) (numbers []uint64) {
	for {
		number, size := binary.Uvarint(encoded)
		if size <= 0 {
			return numbers
		}
		numbers = append(numbers, number)
		encoded = encoded[size:]
	}
}
