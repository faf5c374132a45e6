package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/bits"

	"ledgerline/internal/core/variant"
)

// A page is a checksum, the length of its body, and the body, padded to whole blocks. It has
// one block unless a single row needs more, or its table is seldom read. The body holds rows in key order, each as
//
//	uint 2 × shared + repeats, uint length of suffix, uint length of value + 1 (0 for a deletion), suffix, value
//
// where shared is the number of bytes that the key has in common with the one before it. In a table that has
// no filters, repeats may be 1. The key's second number is then the same as in that key, and is left out of the suffix.
const (
	secondNumberAt  = 9
	secondNumberEnd = 17

	blockBytes      = variant.BlockBytes
	longPageBytes   = 8 * blockBytes
	pageHeaderBytes = 8
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// pageID names a page for good, since the numbers of areas are not reused.
type pageID struct {
	area areaID
	page int
}

// checksum covers the page's name, so that a sound page in the wrong place is refused too.
func (id pageID) checksum(covered []byte) uint32 {
	seed := uint32(id.area)*0x9e3779b1 + uint32(id.page)
	return crc32.Update(seed, castagnoli, covered)
}

func (id pageID) seal(page []byte) {
	end := pageHeaderBytes + len(pageBody(page))
	binary.LittleEndian.PutUint32(page, id.checksum(page[4:end]))
}

// verify returns the body of a page that has come from the disk.
func (id pageID) verify(page []byte) ([]byte, error) {
	end := pageHeaderBytes + int(binary.LittleEndian.Uint32(page[4:]))
	if end > len(page) || binary.LittleEndian.Uint32(page) != id.checksum(page[4:end]) {
		return nil, fmt.Errorf("%w: page %d of area %d fails its checksum", variant.ErrCorrupt, id.page, id.area)
	}
	return page[pageHeaderBytes:end], nil
}

func pageBody(page []byte) []byte {
	return page[pageHeaderBytes:][:binary.LittleEndian.Uint32(page[4:])]
}

// appendRow writes a nil value as a deletion.
func appendRow(body []byte, sharing int, suffix, value []byte) []byte {
	valueCode := 0
	if value != nil {
		valueCode = len(value) + 1
	}
	body = binary.AppendUvarint(body, uint64(sharing))
	body = binary.AppendUvarint(body, uint64(len(suffix)))
	body = binary.AppendUvarint(body, uint64(valueCode))
	body = append(body, suffix...)
	return append(body, value...)
}

func splitRow(body []byte) (sharing int, suffix, value, rest []byte) {
	sharing, suffixBytes, valueCode, at := int(body[0]), int(body[1]), int(body[2]), 3
	if sharing|suffixBytes|valueCode >= 0x80 {
		sharing, at = lengthAt(body, 0)
		suffixBytes, at = lengthAt(body, at)
		valueCode, at = lengthAt(body, at)
	}
	suffix = body[at : at+suffixBytes]
	at += suffixBytes
	if valueCode == 0 {
		return sharing, suffix, nil, body[at:]
	}
	end := at + valueCode - 1
	return sharing, suffix, body[at:end:end], body[end:]
}

// spell turns a key into that of the next row.
func spell(key []byte, sharing int, suffix []byte) []byte {
	shared := sharing / 2
	if sharing%2 == 0 {
		return append(key[:shared], suffix...)
	}
	first := copy(key[shared:secondNumberAt], suffix)
	return append(key[:secondNumberEnd], suffix[first:]...)
}

// appendValue unpacks a value that is not a deletion.
func appendValue(dst []byte, f *form, body, value []byte) []byte {
	if f.columns == nil {
		return append(dst, value...)
	}
	_, _, first, _ := splitRow(body)
	var m model
	m.setPacked(f.columns, first)
	return m.unpack(dst, value)
}

// spellUpTo is findRow for a table that has no filters.
func spellUpTo(body, key []byte) (value []byte, found bool) {
	var spelled []byte
	for len(body) > 0 && bytes.Compare(spelled, key) < 0 {
		var sharing int
		var suffix []byte
		sharing, suffix, value, body = splitRow(body)
		spelled = spell(spelled, sharing, suffix)
	}
	if !bytes.Equal(spelled, key) {
		return nil, false
	}
	return value, true
}

func lengthAt(body []byte, at int) (length, next int) {
	for shift := 0; ; shift += 7 {
		b := body[at]
		at++
		length |= int(b&0x7f) << (shift & 63)
		if b < 0x80 {
			return length, at
		}
	}
}

// skipRows passes the rows that have more than so many bytes in common with the one before. It is for a table that has filters.
func skipRows(body []byte, shared int) []byte {
	at := 0
	for at < len(body) {
		sharing, next := lengthAt(body, at)
		if sharing <= 2*shared {
			break
		}
		suffixBytes, next := lengthAt(body, next)
		valueCode, next := lengthAt(body, next)
		at = next + suffixBytes + max(valueCode-1, 0)
	}
	return body[at:]
}

// findRow searches a page without spelling out its keys. A deletion is found, with a nil value.
func findRow(body, key []byte) (value []byte, found bool) {
	// The rows so far are below key, and the last has this many bytes in common with it.
	matched := 0
	for len(body) > 0 {
		sharing, suffix, value, rest := splitRow(body)
		if sharing/2 < matched {
			break
		}
		common := commonPrefix(suffix, key[matched:])
		matched += common
		if common == len(suffix) && matched == len(key) {
			return value, true
		}
		if common < len(suffix) && (matched == len(key) || suffix[common] > key[matched]) {
			break
		}
		body = skipRows(rest, matched)
	}
	return nil, false
}

func commonPrefix(a, b []byte) int {
	most := min(len(a), len(b))
	n := 0
	for ; n+8 <= most; n += 8 {
		difference := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:])
		if difference != 0 {
			return n + bits.TrailingZeros64(difference)/8
		}
	}
	for n < most && a[n] == b[n] {
		n++
	}
	return n
}

// firstBytes returns so many bytes of a text, or eight if that is fewer, as a little-endian number.
func firstBytes(text []byte, count int) (word uint64) {
	if len(text) >= 8 {
		return binary.LittleEndian.Uint64(text) & (1<<(8*uint(count)) - 1)
	}
	for i, b := range text[:count] {
		word |= uint64(b) << (8 * i)
	}
	return word
}
