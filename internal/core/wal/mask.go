package wal

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
)

// Nothing vouches for a header but its place, and a disk may put any block there. So a log
// masks its records under the salt, and no client chooses a byte of its files.

// masked turns a header of plainFormat into one of maskedFormat.
func (h header) masked() header {
	key := sha256.Sum256(fmt.Appendf(nil, "mask %d %d", h.salt, h.number))
	h.mask, _ = aes.NewCipher(key[:]) // it cannot fail with a key of this size
	return h
}

// applyMask masks a record in place, or unmasks it.
func (h header) applyMask(offset int64, record []byte) {
	var counter [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[:], uint64(offset))
	cipher.NewCTR(h.mask, counter[:]).XORKeyStream(record, record)
}
