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
	}
}

func TestEndsMarksEveryByteThatEndsANumber(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for range 100_000 {
		encoded := make([]byte, random.IntN(70))
		var want uint64
		for i := range encoded {
			encoded[i] = byte(random.Uint32())
			if encoded[i] < 0x80 && i < 56 {
				want |= 1 << i
			}
		}
		if Ends(encoded) != want {
			t.Fatalf("the ends in %x are %b, want %b", encoded, Ends(encoded), want)
		}
	}
}
