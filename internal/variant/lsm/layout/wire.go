package layout

import (
	"encoding/binary"
	"math/bits"
)

// Reader takes the fields of §1 from the front of a value. Past the end every field is zero,
// since values come from certified checkpoints under checksums, and need no second opinion.
type Reader struct{ Rest []byte }

// Byte reads a byte.
func (r *Reader) Byte() byte {
	if len(r.Rest) == 0 {
		return 0
	}
	b := r.Rest[0]
	r.Rest = r.Rest[1:]
	return b
}

// Uint reads a uint.
func (r *Reader) Uint() uint64 {
	n, length := leadingUint(r.Rest)
	r.Rest = r.Rest[length:]
	return n
}

const (
	continuationBits = 0x8080808080808080
	lowSevenBits     = 0x7f7f7f7f7f7f7f7f
)

// leadingUint takes eight bytes at once if it can, since a loop over a number's bytes is mispredicted about once for each.
func leadingUint(data []byte) (n uint64, length int) {
	if len(data) >= 8 {
		word := binary.LittleEndian.Uint64(data)
		ends := ^word & continuationBits
		n = word & (ends ^ (ends - 1)) & lowSevenBits
		n = n&0x007f007f007f007f | n&0x7f007f007f007f00>>1
		n = n&0x00003fff00003fff | n&0x3fff00003fff0000>>2
		n = n&0x000000000fffffff | n&0x0fffffff00000000>>4
		if ends != 0 {
			return n, bits.TrailingZeros64(ends)/8 + 1
		}
		length = 8
	}
	for ; length < len(data); length++ {
		n |= uint64(data[length]&0x7f) << (7 * uint(length) & 63)
		if data[length] < 0x80 {
			return n, length + 1
		}
	}
	return 0, 0
}

// UintAt reads a uint that is known to be whole. It is quicker than a Reader where the lengths of the numbers can be predicted.
func UintAt(data []byte, at int) (n uint64, next int) {
	for shift := uint(0); ; shift += 7 {
		b := data[at]
		at++
		n |= uint64(b&0x7f) << (shift & 63)
		if b < 0x80 {
			return n, at
		}
	}
}

// Int reads an int.
func (r *Reader) Int() int64 { return signed(r.Uint()) }

func signed(n uint64) int64 { return int64(n>>1) ^ -int64(n&1) }

// Bytes reads a length and that many bytes, which it does not copy.
func (r *Reader) Bytes() []byte { return r.take(r.Uint()) }

func (r *Reader) take(length uint64) []byte {
	length = min(length, uint64(len(r.Rest)))
	taken := r.Rest[:length:length]
	r.Rest = r.Rest[length:]
	return taken
}

func (r *Reader) be64() uint64 {
	if len(r.Rest) < 8 {
		return r.bigEndian(8)
	}
	return binary.BigEndian.Uint64(r.take(8))
}

func (r *Reader) bigEndian(width int) (n uint64) {
	for _, b := range r.take(uint64(width)) {
		n = n<<8 | uint64(b)
	}
	return n
}

// Writer appends the fields of §1. Its methods chain, as append does, and may overwrite its spare room.
type Writer []byte

// NewWriter returns an empty writer with room for about so many bytes.
func NewWriter(room int) Writer { return make(Writer, 0, room) }

// Byte appends a byte.
func (w Writer) Byte(b byte) Writer { return append(w, b) }

// Bool appends a byte that is 1 or 0.
func (w Writer) Bool(isSet bool) Writer {
	if isSet {
		return w.Byte(1)
	}
	return w.Byte(0)
}

// Uint appends a uint.
func (w Writer) Uint(n uint64) Writer {
	if n < 0x80 {
		return append(w, byte(n))
	}
	return w.longUint(n)
}

// longUint writes eight bytes at once if there is room, and keeps those that it needs.
func (w Writer) longUint(n uint64) Writer {
	if cap(w)-len(w) < 8 {
		return binary.AppendUvarint(w, n)
	}
	word := n&0x000000000fffffff | n&0x00fffffff0000000<<4
	word = word&0x00003fff00003fff | word&0x0fffc0000fffc000<<2
	word = word&0x007f007f007f007f | word&0x3f803f803f803f80<<1
	length := (bits.Len64(n) + 6) / 7
	if length > 8 {
		return binary.AppendUvarint(binary.LittleEndian.AppendUint64(w, word|continuationBits), n>>56)
	}
	return binary.LittleEndian.AppendUint64(w, word|continuationBits>>(72-8*length))[:len(w)+length]
}

// Int appends an int.
func (w Writer) Int(n int64) Writer { return w.Uint(uint64(n<<1 ^ n>>63)) }

// Bytes appends a length and the bytes.
func (w Writer) Bytes(b []byte) Writer { return append(w.Uint(uint64(len(b))), b...) }

// String appends a length and the string.
func (w Writer) String(s string) Writer { return append(w.Uint(uint64(len(s))), s...) }

// Raw appends bytes with no length.
func (w Writer) Raw(b []byte) Writer { return append(w, b...) }

// RawString appends a string with no length.
func (w Writer) RawString(s string) Writer { return append(w, s...) }
