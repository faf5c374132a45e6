package store

import (
	"encoding/binary"
	"math/bits"

	"ledgerline/internal/variant/pagelog/text"
)

// template is the numbers with which a node of the specification begins. Neighbours mostly have the same owner and mode, and
// were made at about the same time, so a page has one template and keeps of each value only what differs.
//
// A packed value is a mask of the numbers that differ, those numbers, and the rest of the value. One that
// is no node has the mask verbatim, and follows whole.
type template [templateNumbers]uint64

const (
	templateNumbers = 11
	verbatim        = 1 << templateNumbers
	// relative has a bit for the positions of the inode and of ctime, which are kept as differences.
	relative = 1<<2 | 1<<8
)

// maskBits puts the type, mode, uid and gid last, so that the mask is usually one byte.
var maskBits = [templateNumbers]uint64{1 << 7, 1 << 0, 1 << 1, 1 << 2, 1 << 8, 1 << 9, 1 << 10, 1 << 3, 1 << 4, 1 << 5, 1 << 6}

// read fails unless a value begins with enough numbers, each in its shortest form.
func (t *template) read(value string) (rest string, ok bool) {
	for i := range t {
		if value != "" && value[0] < 0x80 {
			t[i] = uint64(value[0])
			value = value[1:]
			continue
		}
		number, length := binary.Uvarint(text.Bytes(value))
		if length <= 0 || value[length-1] == 0 {
			return "", false
		}
		t[i] = number
		value = value[length:]
	}
	return value, true
}

func (t *template) appendPacked(dst []byte, value string) []byte {
	var numbers template
	rest, ok := numbers.read(value)
	if !ok {
		return append(text.AppendUint(dst, verbatim), value...)
	}
	var mask uint64
	for i := range t {
		if numbers[i] != t[i] {
			mask |= maskBits[i]
		}
	}
	dst = text.AppendUint(dst, mask)
	for i := range t {
		switch {
		case numbers[i] == t[i]:
		case relative>>i&1 != 0:
			dst = text.AppendInt(dst, int64(numbers[i]-t[i]))
		default:
			dst = text.AppendUint(dst, numbers[i])
		}
	}
	return append(dst, rest...)
}

// unpacker is a template with its numbers written out, since most are only copied.
type unpacker struct {
	template
	pattern string
	// ends has where each number ends in the pattern.
	ends [templateNumbers]uint8
}

// reset is given nothing, or exactly the numbers of a template.
func (u *unpacker) reset(pattern string) {
	u.pattern = pattern
	fields := text.Fields(pattern)
	for i := 0; fields != ""; i++ {
		u.template[i] = fields.Uint()
		u.ends[i] = uint8(len(pattern) - len(fields))
	}
}

// positions has for each mask a bit at the position of each number that differs.
var positions = func() (table [verbatim]uint16) {
	for mask := range table {
		for i, bit := range maskBits {
			table[mask] |= uint16(min(uint64(mask)&bit, 1) << i)
		}
	}
	return table
}()

func (u *unpacker) appendUnpacked(dst []byte, packed string) []byte {
	fields := text.Fields(packed)
	mask := fields.Uint()
	if mask == verbatim {
		return append(dst, fields...)
	}
	var copied uint8
	for differing := positions[mask]; differing != 0; differing &= differing - 1 {
		i := bits.TrailingZeros16(differing)
		if i > 0 {
			dst = append(dst, u.pattern[copied:u.ends[i-1]]...)
		}
		copied = u.ends[i]
		if relative>>i&1 != 0 {
			dst = text.AppendUint(dst, u.template[i]+uint64(fields.Int()))
		} else {
			dst = append(dst, fields.Skip(1)...)
		}
	}
	return append(append(dst, u.pattern[copied:]...), fields...)
}
