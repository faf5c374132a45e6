package shelf

import (
	"encoding/binary"

	"ledgerline/internal/variant/pagelog/text"
)

// A cell is an entry in a leaf's data: the key's length in two bytes, the value's in four, the key and the value.
const headerBytes = 6

func (e *Entry) size() int { return headerBytes + len(e.Key) + len(e.Value) }

func (e *Entry) appendTo(data []byte) []byte {
	data = binary.LittleEndian.AppendUint16(data, uint16(len(e.Key)))
	data = binary.LittleEndian.AppendUint32(data, uint32(len(e.Value)))
	return append(append(data, e.Key...), e.Value...)
}

func readCell(data []byte) Entry {
	valueAt := headerBytes + int(binary.LittleEndian.Uint16(data))
	end := valueAt + int(binary.LittleEndian.Uint32(data[2:]))
	return Entry{Key: text.Of(data[headerBytes:valueAt]), Value: text.Of(data[valueAt:end])}
}
