package layout

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestRepackingIsUnpackingAndPacking(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func() (node Writer) {
		for range nodeFields {
			node = node.Uint(random.Uint64() >> random.IntN(100))
		}
		return node.RawString("parts")
	}
	for range 10_000 {
		var from, to Anchor
		from.Set(draw())
		to.Set(draw())
		node := draw()
		packed, _ := from.Pack(nil, node)
		want, _ := to.Pack(nil, node)
		got := to.Repack(nil, packed, &from)
		if !bytes.Equal(got, want) || !bytes.Equal(to.Unpack(nil, got), node) {
			t.Fatalf("%x is repacked as %x, want %x", node, got, want)
		}
	}
}
