package store

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"ledgerline/internal/core/variant"
)

const (
	blockBytes = variant.BlockBytes

	// A frame is a checksum, a length and a payload. All that the store writes is in frames.
	// The checksum is salted with what the frame should be, so that a stale or misplaced one fails it.
	frameHeaderBytes = 8
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func corrupt(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", variant.ErrCorrupt, fmt.Sprintf(format, arguments...))
}

func appendFrame(dst []byte, salt uint32, payload []byte) []byte {
	start := len(dst)
	dst = binary.LittleEndian.AppendUint32(dst, 0)
	dst = binary.LittleEndian.AppendUint32(dst, uint32(len(payload)))
	dst = append(dst, payload...)
	binary.LittleEndian.PutUint32(dst[start:], crc32.Update(salt, castagnoli, dst[start+4:]))
	return dst
}

// openFrame returns the payload of the frame at the start of src.
func openFrame(src []byte, salt uint32) (payload []byte, intact bool) {
	if len(src) < frameHeaderBytes {
		return nil, false
	}
	end := frameHeaderBytes + int(binary.LittleEndian.Uint32(src[4:]))
	if end > len(src) || binary.LittleEndian.Uint32(src) != crc32.Update(salt, castagnoli, src[4:end]) {
		return nil, false
	}
	return src[frameHeaderBytes:end], true
}

// blocksFor returns how many blocks the frame of a payload takes.
func blocksFor(payloadBytes int) int {
	return (frameHeaderBytes + payloadBytes + blockBytes - 1) / blockBytes
}
