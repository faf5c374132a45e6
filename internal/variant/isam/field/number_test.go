package field

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

func TestNumbersAreThoseOfTheStandardLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for shift := range 64 {
		for _, n := range []uint64{1 << shift, 1<<shift - 1, random.Uint64() >> shift, ^uint64(0) >> shift} {
			for _, after := range [][]byte{nil, {0xff}, bytes.Repeat([]byte{0xff}, 9), make([]byte, 9)} {
				var w Writer
				w.Uint(n)
				w.Int(-int64(n))
				w.Raw(after)
				want := append(binary.AppendVarint(binary.AppendUvarint(nil, n), -int64(n)), after...)
				if Span(want, 2) != len(want)-len(after) || Span(want[:len(want)-len(after)-1], 2) != 0 {
					t.Fatalf("the span of two numbers in %x is wrong", want)
				}
				r := Reader(want)
				unsigned := r.Uint()
				signed := r.Int()
				if !bytes.Equal(w, want) || unsigned != n || signed != -int64(n) || !bytes.Equal(r, after) {
					t.Fatalf("%d was written as %x, and %x was read as %d, %d and %x", n, w, want, unsigned, signed, r)
				}
			}
		}
	}
}
