package layout

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

// TestNumbersAgreeWithTheLibrary tries every length, with every amount of room and of bytes that follow.
func TestNumbersAgreeWithTheLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for width := range 65 {
		for room := range 20 {
			for _, n := range []uint64{1 << width, 1<<width - 1, random.Uint64() >> (64 - width)} {
				want := binary.AppendVarint(binary.AppendUvarint(nil, n), int64(n))
				got := NewWriter(room).Uint(n).Int(int64(n))
				in := Reader{append(want, bytes.Repeat([]byte{byte(random.Uint32())}, room)...)}
				unsigned := in.Uint()
				signed := in.Int()
				if !bytes.Equal(got, want) || unsigned != n || signed != int64(n) || len(in.Rest) != room {
					t.Fatalf("%d is written as %x, want %x, which is read as %d and %d with %d bytes left of %d", n, []byte(got), want, unsigned, signed, len(in.Rest), room)
				}
			}
		}
	}
}
