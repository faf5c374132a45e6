// Package varint reads and writes the numbers of encoding/binary eight bytes at a time. A loop over
// the bytes of a file's size ends where the processor cannot guess, and a listing has thousands of those.
package varint

import (
	"encoding/binary"
	"math/bits"
)

const continuationBits = 0x8080808080808080

// Append is binary.AppendUvarint, but may also change the spare capacity of what it returns.
func Append(dst []byte, number uint64) []byte {
	if number < 0x80 {
		return append(dst, byte(number))
	}
	return appendLong(dst, number)
}

func appendLong(dst []byte, number uint64) []byte {
	word := number&0xfffffff | number<<4&0xfffffff_00000000
	word = word&0x3fff_00003fff | word<<2&0x3fff0000_3fff0000
	word = word&0x7f007f_007f007f | word<<1&0x7f007f00_7f007f00
	if number >= 1<<56 {
		return binary.AppendUvarint(binary.LittleEndian.AppendUint64(dst, word|continuationBits), number>>56)
	}
	width := (bits.Len64(word) + 7) / 8
	word |= continuationBits >> ((72 - 8*width) & 63)
	return binary.LittleEndian.AppendUint64(dst, word)[:len(dst)+width]
}

// Read is binary.Uvarint.
func Read(src []byte) (number uint64, width int) {
	if len(src) < 9 {
		return binary.Uvarint(src)
	}
	word := binary.LittleEndian.Uint64(src)
	ends := ^word & continuationBits
	word &= ends ^ (ends - 1)
	word = word&0x7f007f_007f007f | word>>1&0x3f803f80_3f803f80
	word = word&0x3fff_00003fff | word>>2&0xfffc000_0fffc000
	word = word&0xfffffff | word>>4&0xffffff_f0000000
	switch {
	case ends != 0:
		return word, bits.TrailingZeros64(ends)/8 + 1
	case src[8] < 0x80:
		return word | uint64(src[8])<<56, 9
	}
	return binary.Uvarint(src)
}

// Span returns how many bytes the first count numbers take, or more than there are if those are cut short.
func Span(src []byte, count int) (width int) {
	for ; width+8 <= len(src); width += 8 {
		for ends := ^binary.LittleEndian.Uint64(src[width:]) & continuationBits; ends != 0; ends &= ends - 1 {
			count--
			if count == 0 {
				return width + bits.TrailingZeros64(ends)/8 + 1
			}
		}
	}
	for ; width < len(src); width++ {
		if src[width] < 0x80 {
			count--
		}
		if count == 0 {
			break
		}
	}
	return width + 1
}
