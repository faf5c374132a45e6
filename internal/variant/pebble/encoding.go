package pebble

import (
	"encoding/binary"
	"errors"
	"unsafe"
)

// The tables of the abstract state (§2).
const (
	tableChange  = 'c'
	tableEntry   = 'd'
	tableGlobals = 'g'
	tableHandle  = 'h'
	tableInode   = 'i'
	tableLease   = 'l'
	tableRetry   = 'r'
	tableSession = 's'
	tableXattr   = 'x'
)

// The tags of a reply's sections (§4).
const (
	tagAttr = iota + 1
	tagEntry
	tagMore
	tagSession
	tagHandle
	tagLease
	tagValue
	tagName
	tagEvent
	tagCursor
	tagRange
)

// key names a record of a durable table. Inodes and events have no name.
type key struct {
	table  byte
	number uint64
	name   string
}

// keyPrefixBytes is the length of an encoded key's table and number.
const keyPrefixBytes = 9

func (k key) append(b []byte) []byte {
	return append(binary.BigEndian.AppendUint64(append(b, k.table), k.number), k.name...)
}

// borrow views b as a string, which is valid only while b does not change.
func borrow(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

func appendUints(b []byte, values ...uint64) []byte {
	for _, v := range values {
		b = binary.AppendUvarint(b, v)
	}
	return b
}

func appendBytes(b []byte, s string) []byte {
	return append(binary.AppendUvarint(b, uint64(len(s))), s...)
}

var errShortRecord = errors.New("a record ends early")

// decoder reads the notations of §1, and throws if the record runs out.
type decoder struct{ rest string }

func (d *decoder) take(n uint64) string {
	if n > uint64(len(d.rest)) {
		throw(errShortRecord)
	}
	s := d.rest[:n]
	d.rest = d.rest[n:]
	return s
}

func (d *decoder) byte() byte { return d.take(1)[0] }

func (d *decoder) uint() (v uint64) {
	for i := range len(d.rest) {
		b := d.rest[i]
		if v |= uint64(b&0x7f) << (7 * i & 63); b < 0x80 {
			d.rest = d.rest[i+1:]
			return v
		}
	}
	throw(errShortRecord)
	return 0
}

func (d *decoder) uint32() uint32 { return uint32(d.uint()) }

func (d *decoder) int() int64 {
	v := d.uint()
	return int64(v>>1) ^ -int64(v&1)
}

func (d *decoder) bytes() string { return d.take(d.uint()) }

func (d *decoder) be16() uint16 { return binary.BigEndian.Uint16([]byte(d.take(2))) }

func (d *decoder) be64() uint64 { return binary.BigEndian.Uint64([]byte(d.take(8))) }
