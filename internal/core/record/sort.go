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
	var room [512]span // a usual round needs no more
	spans := room[:0]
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
	if len(key) < len(head) {
		copy(head[:], key)
		key = head[:]
	}
	table := uint64(key[0]) << 56
	return table | min(binary.BigEndian.Uint64(key[1:]), 1<<56-1)
}
