package wal

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
)

// Nothing vouches for a header but its place, and a disk may put any block there. So a log
// whose records clients fill masks them under the salt, and no client chooses a byte of its files.

// Mask has all later records masked, after any number of restarts too.
func (l *Log) Mask() error { return l.advance(maskedFormat) }

// advance begins a segment of a later format, unless the log is that far.
func (l *Log) advance(format byte) error {
	if l.format >= format {
		return nil
	}
	l.format = format
	err := l.Sync()
	if err == nil {
		err = l.releaseTail()
	}
	if err != nil {
		return err
	}
	l.last().held = false
	return l.startSegment()
}

// masked turns a header of plainFormat into one of maskedFormat.
func (h header) masked() header {
	key := sha256.Sum256(fmt.Appendf(nil, "mask %d %d", h.salt, h.number))
	h.mask, _ = aes.NewCipher(key[:]) // it cannot fail with a key of this size
	return h
}

// applyMask masks a record in place, or unmasks it.
func (h header) applyMask(offset int64, record []byte) {
	if h.mask == nil {
		return
	}
	var counter [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[:], uint64(offset))
	cipher.NewCTR(h.mask, counter[:]).XORKeyStream(record, record)
}
