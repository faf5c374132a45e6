package field

import (
	"encoding/binary"
	"math/bits"
)

// Numbers in LEB128 are dealt with eight bytes at a time, since a listing or a rewrite handles little else.

// continued has the bit of each byte that says that another follows.
const continued = 0x8080808080808080

// Uint appends a number in its shortest form. It may overwrite spare capacity beyond that.
func (w *Writer) Uint(n uint64) {
	if n < 0x80 {
		*w = append(*w, byte(n))
		return
	}
	w.longUint(n)
}

func (w *Writer) longUint(n uint64) {
	word := n&0xfffffff | n<<4&0xfffffff_00000000
	word = word&0x3fff_00003fff | word<<2&0x3fff0000_3fff0000
	word = word&0x7f_007f_007f_007f | word<<1&0x7f00_7f00_7f00_7f00
	if n >= 1<<56 {
		*w = binary.AppendUvarint(binary.LittleEndian.AppendUint64(*w, word|continued), n>>56)
		return
	}
	spare := 8 - (bits.Len64(word)+7)/8
	extended := binary.LittleEndian.AppendUint64(*w, word|continued>>(8*spare+8))
	*w = extended[:len(extended)-spare]
}

// Int appends a signed number.
func (w *Writer) Int(n int64) { w.Uint(uint64(n<<1 ^ n>>63)) }

// Uint takes a number in its shortest form.
func (r *Reader) Uint() uint64 {
	n, length := Number(*r)
	*r = (*r)[length:]
	return n
}

// Int takes a signed number.
func (r *Reader) Int() int64 { return Signed(r.Uint()) }

// Signed returns the signed number that is written as n.
func Signed(n uint64) int64 { return int64(n>>1) ^ -int64(n&1) }

// Numbers takes so many numbers, as they are written.
func (r *Reader) Numbers(count int) []byte {
	text := *r
	length := Span(text, count)
	*r = text[length:]
	return text[:length]
}

// Span returns the length of so many numbers at the start of a text, or 0 if it ends within them.
func Span(text []byte, count int) (length int) {
	for ; length+8 <= len(text); length += 8 {
		for ends := ^binary.LittleEndian.Uint64(text[length:]) & continued; ends != 0; ends &= ends - 1 {
			count--
			if count == 0 {
				return length + bits.TrailingZeros64(ends)/8 + 1
			}
		}
	}
	for ; length < len(text); length++ {
		count -= int(^text[length] >> 7)
		if count == 0 {
			return length + 1
		}
	}
	return 0
}

// Number returns the number that begins a text, and its length. One that does not end is 0, and takes the whole text.
func Number(text []byte) (n uint64, length int) {
	if len(text) > 0 && text[0] < 0x80 {
		return uint64(text[0]), 1
	}
	if len(text) >= 8 {
		word := binary.LittleEndian.Uint64(text)
		ends := ^word & continued
		word &= ends ^ (ends - 1)
		word = word&0x7f_007f_007f_007f | word&0x7f00_7f00_7f00_7f00>>1
		word = word&0x3fff_00003fff | word&0x3fff0000_3fff0000>>2
		n = word&0xfffffff | word&0xfffffff_00000000>>4
		if ends != 0 {
			return n, bits.TrailingZeros64(ends)/8 + 1
		}
		length = 8
	}
	for ; length < len(text); length++ {
		n |= uint64(text[length]&0x7f) << (7 * length & 63)
		if text[length] < 0x80 {
			return n, length + 1
		}
	}
	return 0, length
}
