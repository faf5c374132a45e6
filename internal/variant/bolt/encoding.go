package bolt

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"ledgerline/internal/variant"
)

// appendUints appends each number as a uint of spec/SPEC.md §1.
func appendUints(dst []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		dst = binary.AppendUvarint(dst, n)
	}
	return dst
}

// appendBytes appends s, led by its length.
func appendBytes[S string | []byte](dst []byte, s S) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(s))), s...)
}

// decoder reads fields that a checksum or this process vouches for. It panics
// if they are cut short.
type decoder struct {
	data []byte
	at   int
}

func (d *decoder) more() bool { return d.at < len(d.data) }

func (d *decoder) rest() []byte { return d.data[d.at:] }

func (d *decoder) byte() byte {
	d.at++
	return d.data[d.at-1]
}

func (d *decoder) uint() (n uint64) {
	for shift := 0; ; shift += 7 {
		b := d.data[d.at]
		d.at++
		n |= uint64(b&0x7f) << (shift & 63)
		if b < 0x80 {
			return n
		}
	}
}

func (d *decoder) int() int64 {
	n := d.uint()
	return int64(n>>1) ^ -int64(n&1)
}

func (d *decoder) take(n int) []byte {
	d.at += n
	return d.data[d.at-n : d.at : d.at]
}

func (d *decoder) bytes() []byte { return d.take(int(d.uint())) }

// appendValue appends a change's value, led by its length plus one, or else 0 for
// a deletion.
func appendValue(dst, value []byte, deleted bool) []byte {
	if deleted {
		return append(dst, 0)
	}
	return append(binary.AppendUvarint(dst, uint64(len(value)+1)), value...)
}

// value undoes appendValue.
func (d *decoder) value() ([]byte, presence) {
	if tag := int(d.uint()); tag > 0 {
		return d.take(tag - 1), present
	}
	return nil, absent
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checksum guards what is stored: bbolt itself checks only its meta pages.
func checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// withChecksum appends to data its checksum.
func withChecksum(data []byte) []byte {
	return binary.LittleEndian.AppendUint32(data, checksum(data))
}

// checked undoes withChecksum, and reports whether the checksum matched.
func checked(data []byte) ([]byte, bool) {
	n := len(data) - crc32.Size
	if n < 0 || checksum(data[:n]) != binary.LittleEndian.Uint32(data[n:]) {
		return nil, false
	}
	return data[:n], true
}

func corrupt(format string, args ...any) error {
	return fmt.Errorf("bolt: %w: %s", variant.ErrCorrupt, fmt.Sprintf(format, args...))
}
