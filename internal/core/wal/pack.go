package wal

import (
	"fmt"

	"github.com/klauspost/compress/s2"

	"ledgerline/internal/core/node"
)

// In a packed segment, a record's last byte says how the rest is stored. See journal/smaller-logs.md.
const (
	asItIs = iota
	inS2
)

const (
	// Shorter records gain nothing.
	leastPackedBytes = 64
	// mostGain bounds the memory that a warden spends on reading a liar's log.
	mostGain = 16
)

// pack changes the record that ends the buffer to its stored form.
func (l *Log) pack(start int) {
	record := l.buffer[start:]
	if len(record) >= leastPackedBytes {
		l.packed = s2.Encode(l.packed[:cap(l.packed)], record)
		if len(l.packed) < len(record) && len(record) <= mostGain*len(l.packed) {
			l.buffer = append(append(l.buffer[:start], l.packed...), inS2)
			return
		}
	}
	l.buffer = append(l.buffer, asItIs)
}

func unpack(stored []byte) ([]byte, error) {
	body, form := stored[:len(stored)-1], stored[len(stored)-1]
	if form == asItIs && len(body) > 0 {
		return body, nil
	}
	length, err := s2.DecodedLen(body)
	if form != inS2 || err != nil || length == 0 || length > mostGain*len(body) {
		return nil, fmt.Errorf("%w: a record that no log has packed", node.ErrDamaged)
	}
	record, err := s2.Decode(nil, body)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", node.ErrDamaged, err)
	}
	return record, nil
}
