package pebble

import (
	"encoding/binary"
	"unsafe"
)

const (
	itemHeaderBytes = 15
	touchedBytes    = 6 * lineBytes // at most, of one item
)

// item is the header of a key and its entry as a cache or a memo holds them: the key's
// number (8 bytes), table (1) and name's length (2), and the value's length plus one or
// 0 for no record (4). The name and the value follow it.
type item [itemHeaderBytes]byte

func itemBytes(k key, e entry) int { return itemHeaderBytes + len(k.name) + len(e.value) }

// writeItem needs itemBytes of zeroes.
func writeItem(b []byte, k key, e entry) *item {
	binary.LittleEndian.PutUint64(b, k.number)
	b[8] = k.table
	binary.LittleEndian.PutUint16(b[9:], uint16(len(k.name)))
	if e.exists {
		binary.LittleEndian.PutUint32(b[11:], uint32(len(e.value)+1))
	}
	copy(b[itemHeaderBytes:], k.name)
	copy(b[itemHeaderBytes+len(k.name):], e.value)
	return (*item)(b)
}

func (it *item) sizeBytes() int {
	return itemHeaderBytes + int(binary.LittleEndian.Uint16(it[9:])) + max(int(binary.LittleEndian.Uint32(it[11:]))-1, 0)
}

// whole returns the header with what follows it.
func (it *item) whole() string { return unsafe.String(&it[0], it.sizeBytes()) }

func (it *item) decode() (k key, e entry) {
	whole, nameEnd := it.whole(), itemHeaderBytes+int(binary.LittleEndian.Uint16(it[9:]))
	k = key{it[8], binary.LittleEndian.Uint64(it[:]), whole[itemHeaderBytes:nameEnd]}
	return k, entry{whole[nameEnd:], binary.LittleEndian.Uint32(it[11:]) > 0}
}

// holds reports whether an item, which may be nil, is k's.
func (it *item) holds(k key) bool {
	if it == nil {
		return false
	}
	found, _ := it.decode()
	return found == k
}

func (it *item) value() string {
	_, e := it.decode()
	return e.value
}

// touchUsual warms as much as a resolution usually takes, without waiting to learn the size.
func (it *item) touchUsual() { hintLines(unsafe.Pointer(it), usualResolutionBytes) }

// touchItems warms items whose headers are on their way.
func touchItems(items []*item) {
	for _, it := range items {
		hintString(it.whole()[:min(it.sizeBytes(), touchedBytes)])
	}
}
