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
	// ofNames says that a zero ends what it reads.
	ofNames bool
}

// fieldsOf returns where each field of a key begins, after the table, and which is the name, or -1.
// It knows the tables that can be large, and takes the rest of any other key for numbers.
func fieldsOf(key []byte) (starts []int, name int) {
	name = -1
	switch key[0] {
	case directoryTable, entryTable, xattrTable, largeValueTable:
		name = 1
	case backlinkTable, trashTable:
		name = 2
	}
	for at := 1; at < len(key); {
		starts = append(starts, at)
		if len(starts)-1 == name {
			at += len(untilZero(key[at:])) + 1
		} else {
			at += numberBytes
		}
	}
	return starts, name
}

func untilZero(name []byte) []byte {
	before, _, _ := bytes.Cut(name, []byte{0})
	return before
}

// splitsAfter guesses at keys that lie so many ranges apart, from one range and the key after it. It measures by the
// first field that varies in the range. It also returns the ends of the file, directory and table that the range lies in, since
// what follows those need not wait for them. Any of these keys may be nil.
func splitsAfter(records record.Batch, next []byte, ranges uint64, count int) (guesses, ends [][]byte) {
	first, _, ok := records.Next()
	if !ok {
		return nil, nil
	}
	shared := sharedBytes(first.Key, next)
	starts, name := fieldsOf(next)
	starts = slices.DeleteFunc(starts, func(start int) bool { return start > shared })
	if len(starts) == 0 {
		return nil, [][]byte{after(next[:1])}
	}
	field := len(starts) - 1
	r := ruler{prefix: next[:starts[field]], digits: everyByte(), width: numberBytes}
	if field == name {
		r = rulerForNames(records, next, starts[field], shared)
	}
	at := r.number(next)
	stride := ranges * (at - r.number(first.Key))
	stride -= stride / 32 // or every other lane would end with a sliver
	for len(guesses) < count && stride > 0 {
		at += stride
		guesses = append(guesses, r.key(at))
	}
	for _, start := range slices.Backward(starts) {
		ends = append(ends, after(next[:start]))
	}
	return guesses, ends
}

// after returns the first key past all that have a prefix, or nil.
func after(prefix []byte) []byte {
	for i, b := range slices.Backward(prefix) {
		if b < 0xff {
			return append(bytes.Clone(prefix[:i]), b+1)
		}
	}
	return nil
}

// rulerForNames fits a ruler to a range whose keys share so many bytes, and have a name from nameAt on.
func rulerForNames(records record.Batch, next []byte, nameAt, shared int) ruler {
	// A source refuses bounds that are longer than any key.
	end := min(shared+3, max(maxKeyBytes, len(next)))
	// Names use few of the bytes. Those that vary in this range show which.
	var digits []byte
	for c := range records.All() {
		for _, digit := range untilZero(c.Key[min(shared, len(c.Key)):min(end, len(c.Key))]) {
			at, known := slices.BinarySearch(digits, digit)
			if !known {
				digits = slices.Insert(digits, at, digit)
			}
		}
	}
	start := shared
	for start > max(nameAt, end-nameDigits) && slices.Contains(digits, next[start-1]) {
		start--
	}
	return ruler{prefix: next[:start], digits: digits, width: end - start, ofNames: true}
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
	if r.ofNames {
		key = key[:len(r.prefix)+len(untilZero(key[len(r.prefix):]))]
	}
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
