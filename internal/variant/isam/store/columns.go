package store

import (
	"encoding/binary"

	"ledgerline/internal/variant/isam/field"
)

// Column is some of the numbers, in LEB128, with which a table's values usually begin. A table has at most eight.
//
// A value of such a table is packed against a model, which is the first value of its page. It becomes a byte with
// one bit for each column that is written relative to the model's, and then its columns and whatever follows them.
// Any bytes can be packed, at the cost of that one byte.
type Column struct {
	Numbers int
	// Near says that the column is one number, and is written as its difference from the model's.
	// Any other column is left out if it is the same as the model's.
	Near bool
}

const mostColumns = 8

// model is a page's first value, cut into its columns.
type model struct {
	// columns are those that the value has.
	columns []Column
	texts   [mostColumns][]byte
	// near has a bit for each Near column, and is 0 unless the value has all the columns.
	near uint8
	// numbers has that of each Near column, and the first eight bytes of each other.
	numbers [mostColumns]uint64
}

// set keeps the value.
func (m *model) set(columns []Column, value []byte) {
	m.columns = columns
	m.near = 0
	for i, c := range columns {
		length := field.Span(value, c.Numbers)
		if length == 0 {
			m.columns = columns[:i]
			m.near = 0
			return
		}
		m.texts[i] = value[:length]
		if c.Near {
			m.near |= 1 << i
			m.numbers[i], _ = field.Number(value)
		} else {
			m.numbers[i] = firstBytes(value, length)
		}
		value = value[length:]
	}
}

// setPacked takes a page's first value as the page has it, or nil for a deletion.
func (m *model) setPacked(columns []Column, first []byte) { m.set(columns, first[min(1, len(first)):]) }

func (m *model) pack(dst field.Writer, value []byte) []byte {
	bitsAt := len(dst)
	dst.Byte(0)
	for i, c := range m.columns {
		length := len(m.texts[i])
		if !c.Near && len(value) >= length && string(value[:length]) == string(m.texts[i]) {
			dst[bitsAt] |= 1 << i
			value = value[length:]
			continue
		}
		length = field.Span(value, c.Numbers)
		if length == 0 {
			break
		}
		if c.Near && isShortest(value[:length]) {
			number, _ := field.Number(value)
			dst.Int(int64(number - m.numbers[i]))
			dst[bitsAt] |= 1 << i
		} else {
			dst.Short(value[:length])
		}
		value = value[length:]
	}
	return append(dst, value...)
}

// isShortest reports whether a number certainly has the form in which unpack would write it.
func isShortest(text []byte) bool {
	return len(text) < binary.MaxVarintLen64 && (len(text) == 1 || text[len(text)-1] != 0)
}

func (m *model) unpack(dst field.Writer, packed field.Reader) []byte {
	relative := packed.Byte()
	for i := 0; relative>>i != 0; i++ {
		switch c := m.columns[i]; {
		case relative>>i&1 == 0:
			dst.Short(packed.Numbers(c.Numbers))
		case c.Near:
			dst.Uint(m.numbers[i] + uint64(packed.Int()))
		default:
			dst.Short(m.texts[i])
		}
	}
	return append(dst, packed...)
}

// canRepack holds for nearly every value: both models are whole, and the value has each Near column as a difference.
func (m *model) canRepack(packed []byte, from *model) bool {
	return m.near != 0 && from.near == m.near && packed[0]&m.near == m.near
}

// repack appends what pack would make of a value that is packed against another model. Most of its bytes stay as they are.
func (m *model) repack(dst field.Writer, packed []byte, from *model) []byte {
	bitsAt := len(dst)
	relative := packed[0]
	// What lies between these two has yet to be copied.
	kept, at := 0, 1
	for i, c := range m.columns {
		bit := uint8(1) << (i % mostColumns)
		if c.Near {
			difference, length := field.Number(packed[at:])
			dst.Short(packed[kept:at])
			dst.Int(field.Signed(difference) + int64(from.numbers[i]-m.numbers[i]))
			at += length
			kept = at
			continue
		}
		if relative&bit != 0 {
			if !m.hasSame(i, from) {
				dst.Short(packed[kept:at])
				dst.Short(from.texts[i])
				kept = at
				relative &^= bit
			}
			continue
		}
		length := field.Span(packed[at:], c.Numbers)
		if length == 0 {
			break
		}
		if own := m.texts[i]; packed[at] == own[0] && string(packed[at:at+length]) == string(own) {
			dst.Short(packed[kept:at])
			kept = at + length
			relative |= bit
		}
		at += length
	}
	dst.Raw(packed[kept:])
	dst[bitsAt] = relative
	return dst
}

func (m *model) hasSame(column int, as *model) bool {
	own, other := m.texts[column], as.texts[column]
	return len(own) == len(other) && m.numbers[column] == as.numbers[column] && (len(own) <= 8 || string(own) == string(other))
}

// unpacker holds one value at a time.
type unpacker struct{ unpacked []byte }

// unpack takes a value that is packed against a model, unless that is nil. Its result is nil only if the value is.
func (u *unpacker) unpack(value []byte, from *model) []byte {
	if from == nil || value == nil {
		return value
	}
	if u.unpacked == nil {
		u.unpacked = []byte{}
	}
	u.unpacked = from.unpack(u.unpacked[:0], value)
	return u.unpacked
}
