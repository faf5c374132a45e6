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
	numbers [mostColumns]uint64
}

// set keeps the value.
func (m *model) set(columns []Column, value []byte) {
	m.columns = columns
	for i, c := range columns {
		length := field.Span(value, c.Numbers)
		if length == 0 {
			m.columns = columns[:i]
			return
		}
		m.texts[i] = value[:length]
		if c.Near {
			m.numbers[i], _ = field.Number(value)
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
			dst.Raw(value[:length])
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
			dst.Raw(packed.Numbers(c.Numbers))
		case c.Near:
			dst.Uint(m.numbers[i] + uint64(packed.Int()))
		default:
			dst.Raw(m.texts[i])
		}
	}
	return append(dst, packed...)
}
