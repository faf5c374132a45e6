package lsm

import (
	"encoding/binary"
	"math/bits"
	"sort"
)

// front is the first 16 bytes of a key, filled up with zeros. Two keys whose fronts differ are in the order of those,
// so a search compares numbers that lie side by side, and follows a pointer to a key only to settle a tie.
type front struct{ high, low uint64 }

func frontOf(key []byte) front {
	var padded [16]byte
	if len(key) < len(padded) {
		copy(padded[:], key)
		key = padded[:]
	}
	return front{binary.BigEndian.Uint64(key), binary.BigEndian.Uint64(key[8:])}
}

// below returns 1 if f is below another front, and otherwise 0. It has no branch to mispredict.
func (f front) below(other front) int {
	_, borrow := bits.Sub64(f.low, other.low, 0)
	_, borrow = bits.Sub64(f.high, other.high, borrow)
	return int(borrow)
}

// fronted is an item with the front of its key.
type fronted[T any] struct {
	front
	item T
}

// tied returns the items of an ascending list that have a front. If there are none, both bounds are where it would go.
// Each pass looks at eight places, whose waits for memory overlap as those of a binary search cannot.
func tied[T any](list []fronted[T], wanted front) (low, high int) {
	const ways = 8
	for high = len(list); low < high; {
		stride := (high - low + ways - 1) / ways
		passed := 0
		for at := low + stride - 1; at < high; at += stride {
			passed += list[at].below(wanted)
		}
		low += passed * stride
		high = min(low+stride-1, high)
	}
	if low == len(list) || list[low].front != wanted {
		return low, low
	}
	return low, low + sort.Search(len(list)-low, func(i int) bool { return list[low+i].front != wanted })
}
