package pebble

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// Ranks tie within a directory, for huge numbers and for separators that were cut short.
func TestBlockIndexAgreesWithPlainSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	anyKey := func() []byte {
		number := random.Uint64N(4) << (8 * random.IntN(8))
		k := key{"dix"[random.IntN(3)], number, fmt.Sprint(random.IntN(50))}.append(nil)
		return k[:min(1+random.IntN(30), len(k))]
	}
	for blocks := range 40 * blocksPerGroup {
		separators := make([][]byte, blocks)
		for i := range separators {
			separators[i] = anyKey()
		}
		slices.SortFunc(separators, bytes.Compare)
		x := newBlockIndex(blocks)
		for i, separator := range separators {
			x.add(separator, block.Handle{Offset: uint64(i)})
		}
		for range 100 {
			k := anyKey()
			want, _ := slices.BinarySearchFunc(separators, k, bytes.Compare)
			if got := x.find(boundOf(k)); got != want {
				t.Fatalf("%x: got block %d, want %d of %d", k, got, want, blocks)
			}
		}
	}
}
