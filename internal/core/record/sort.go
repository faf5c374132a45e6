package record

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
)

// Sorted returns the changes of b as a new sorted batch. Of several changes to
// one key, the last wins.
func (b Batch) Sorted() Batch {
	spans := make([]span, 0, len(b)/32)
	for rest := b; ; {
		c, after, ok := rest.Next()
		if !ok {
			break
		}
		spans = append(spans, span{prefix(c.Key), uint32(len(b) - len(rest)), uint32(len(b) - len(after))})
		rest = after
	}
	byKey := func(x, y span) int {
		if x.prefix != y.prefix {
			return cmp.Compare(x.prefix, y.prefix)
		}
		first, _, _ := b[x.start:].Next()
		second, _, _ := b[y.start:].Next()
		return bytes.Compare(first.Key, second.Key)
	}
	slices.SortFunc(spans, func(x, y span) int {
		if order := byKey(x, y); order != 0 {
			return order
		}
		return cmp.Compare(x.start, y.start)
	})
	sorted := make(Batch, 0, len(b))
	for i, s := range spans {
		if i+1 == len(spans) || byKey(s, spans[i+1]) != 0 {
			sorted = append(sorted, b[s.start:s.end]...)
		}
	}
	return sorted
}

// span is where one change lies in a batch.
type span struct {
	prefix     uint64
	start, end uint32
}

// prefix maps keys to numbers without ever reversing their order, so that most
// comparisons need not look at the keys. It leaves out the second byte, which
// is zero until the state's counter passes 2^56.
func prefix(key []byte) uint64 {
	var head [9]byte
	copy(head[:], key)
	table := uint64(head[0]) << 56
	return table | min(binary.BigEndian.Uint64(head[1:]), 1<<56-1)
}

// Merge joins sorted batches into one. Of several changes to one key, that of
// the latest batch wins. The result may be one of the arguments.
func Merge(batches ...Batch) Batch {
	switch len(batches) {
	case 0:
		return nil
	case 1:
		return batches[0]
	}
	half := len(batches) / 2
	older, newer := Merge(batches[:half]...), Merge(batches[half:]...)
	merged := make(Batch, 0, len(older)+len(newer))
	x, afterX, moreX := older.Next()
	y, afterY, moreY := newer.Next()
	for moreX && moreY {
		order := bytes.Compare(x.Key, y.Key)
		if order < 0 {
			merged = append(merged, older[:len(older)-len(afterX)]...)
		} else {
			merged = append(merged, newer[:len(newer)-len(afterY)]...)
			newer = afterY
			y, afterY, moreY = newer.Next()
		}
		if order <= 0 {
			older = afterX
			x, afterX, moreX = older.Next()
		}
	}
	return append(append(merged, older...), newer...)
}
