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
	word := spread(number)
	if number >= 1<<56 {
		return binary.AppendUvarint(binary.LittleEndian.AppendUint64(dst, word|continuationBits), number>>56)
	}
	width := (bits.Len64(word) + 7) / 8
	word |= continuationBits >> ((72 - 8*width) & 63)
	return binary.LittleEndian.AppendUint64(dst, word)[:len(dst)+width]
}

// spread puts seven bits of a number in each byte of a word.
func spread(number uint64) uint64 {
	word := number&0xfffffff | number<<4&0xfffffff_00000000
	word = word&0x3fff_00003fff | word<<2&0x3fff0000_3fff0000
	return word&0x7f007f_007f007f | word<<1&0x7f007f00_7f007f00
}

// Width returns that of the number with which a little-endian word begins, or 9 if it goes on beyond the word.
func Width(word uint64) uint64 { return uint64(bits.TrailingZeros64(^word&continuationBits))/8 + 1 }

// First returns as much of that number as the word has.
func First(word uint64) uint64 {
	ends := ^word & continuationBits
	word &= ends ^ (ends - 1)
	word = word&0x7f007f_007f007f | word>>1&0x3f803f80_3f803f80
	word = word&0x3fff_00003fff | word>>2&0xfffc000_0fffc000
	return word&0xfffffff | word>>4&0xffffff_f0000000
}

// Ends has a bit for each of the first 56 bytes at which a number would end.
func Ends(src []byte) (ends uint64) {
	const gather = 0x0002040810204081
	for at := min(len(src), 56) - 8; at > -8 && len(src) >= 8; at -= 8 {
		from := max(at, 0)
		ends |= (^binary.LittleEndian.Uint64(src[from:]) & continuationBits) * gather >> 56 << (from & 63)
	}
	for at := 0; at < len(src) && len(src) < 8; at++ {
		ends |= uint64(^src[at]>>7) << at
	}
	return ends
}

// Read is binary.Uvarint.
func Read(src []byte) (number uint64, width int) {
	if len(src) < 9 {
		return binary.Uvarint(src)
	}
	word := binary.LittleEndian.Uint64(src)
	width = int(Width(word))
	switch {
	case width < 9:
		return First(word), width
	case src[8] < 0x80:
		return First(word) | uint64(src[8])<<56, 9
	}
	return binary.Uvarint(src)
}
