package checkpoint

import (
	"bytes"
	"slices"

	"ledgerline/internal/core/record"
)

// nameDigits is how many bytes of a name a ruler reads. Its numbers then cannot overflow.
const nameDigits = 7

// ruler reads the keys that share a prefix as numbers, so that a resync can guess how far ahead
// the next ranges lie. A bad guess costs time and nothing else, since lanes cover every key.
type ruler struct {
	prefix []byte
	// A number is written in width bytes after the prefix, each of which is among the digits. Those ascend.
	digits []byte
	width  int
}

// rulerFor fits a ruler to a range, which is not empty, and the key after it. It
// measures by the number after the table or, within one directory, by the names.
func rulerFor(records record.Batch, next []byte) ruler {
	first, _, _ := records.Next()
	shared := sharedBytes(first.Key, next)
	if shared < numberedKeyBytes {
		return ruler{prefix: next[:1], digits: everyByte(), width: numberedKeyBytes - 1}
	}
	// A source refuses bounds that are longer than any key.
	end := min(shared+3, max(maxKeyBytes, len(next)))
	// Names use few of the bytes. Those that vary in this range show which.
	var digits []byte
	for c := range records.All() {
		for _, digit := range c.Key[min(shared, len(c.Key)):min(end, len(c.Key))] {
			at, known := slices.BinarySearch(digits, digit)
			if !known {
				digits = slices.Insert(digits, at, digit)
			}
		}
	}
	start := shared
	for start > max(numberedKeyBytes, end-nameDigits) && slices.Contains(digits, next[start-1]) {
		start--
	}
	return ruler{prefix: next[:start], digits: digits, width: end - start}
}

func sharedBytes(a, b []byte) (n int) {
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return n
}

func everyByte() []byte {
	digits := make([]byte, 256)
	for i := range digits {
		digits[i] = byte(i)
	}
	return digits
}

// number takes a byte that is no digit for the next digit, and a missing one for the first.
func (r ruler) number(key []byte) (number uint64) {
	for at := len(r.prefix); at < len(r.prefix)+r.width; at++ {
		rank := 0
		if at < len(key) {
			rank, _ = slices.BinarySearch(r.digits, key[at])
		}
		number = number*uint64(len(r.digits)) + uint64(rank)
	}
	return number
}

// key returns nil for a number that is too large.
func (r ruler) key(number uint64) []byte {
	base := uint64(len(r.digits))
	if base == 0 {
		return nil
	}
	key := append(bytes.Clone(r.prefix), make([]byte, r.width)...)
	for at := len(key) - 1; at >= len(r.prefix); at-- {
		key[at] = r.digits[number%base]
		number /= base
	}
	if number > 0 {
		return nil
	}
	return key
}
