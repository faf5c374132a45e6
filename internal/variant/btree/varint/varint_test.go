package varint

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

func TestItAgreesWithTheStandardLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 100_000 {
		number := random.Uint64() >> random.IntN(65)
		encoded := Append([]byte{1}, number)
		if !bytes.Equal(encoded, binary.AppendUvarint([]byte{1}, number)) {
			t.Fatalf("%d is written as %x", number, encoded[1:])
		}
		encoded = binary.BigEndian.AppendUint64(encoded, random.Uint64())[random.IntN(3):]
		encoded = encoded[:random.IntN(len(encoded)+1)]
		got, width := Read(encoded)
		want, wantedWidth := binary.Uvarint(encoded)
		if got != want || width != wantedWidth {
			t.Fatalf("%x is read as %d in %d bytes, want %d in %d", encoded, got, width, want, wantedWidth)
		}
		count := 1 + random.IntN(4)
		span := 0
		for left := count; left > 0 && span <= len(encoded); span++ {
			if span < len(encoded) && encoded[span] < 0x80 {
				left--
			}
		}
		if Span(encoded, count) != span {
			t.Fatalf("%d numbers of %x span %d bytes, want %d", count, encoded, Span(encoded, count), span)
		}
	}
}
