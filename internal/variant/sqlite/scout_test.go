package sqlite

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant"
)

// The inodes lie in a base, in newer runs and in a draft. They are so many that the
// filters are sometimes wrong, and the block cache holds only some of them.
func TestScoutFindsTheNewestChange(t *testing.T) {
	t.Parallel()
	const inodes = 30_000
	opened, err := Open(variant.Options{Dir: t.TempDir(), MemoryBytes: 8 << 20})
	must(t, err)
	defer opened.Close()
	s, rng, want := opened.(*store), rand.New(rand.NewPCG(9, 9)), make([][]byte, inodes+100)
	for layer, oneIn := range []int{1, 6, 10, 50} {
		var changes record.Batch
		for n := range uint64(inodes) {
			switch key := (encoder{}).key(tableInode, n, ""); {
			case rng.IntN(oneIn) > 0:
			case rng.IntN(5) == 0:
				want[n] = nil
				changes.Delete(key)
			default:
				want[n] = bytes.Repeat(encoder{}.be64(rng.Uint64()), 20)
				changes.Put(key, want[n])
			}
		}
		if must(t, s.Apply(uint64(layer+1), changes)); layer < 3 {
			must(t, s.Flush())
		}
	}
	m, err := s.Start(0, 0)
	must(t, err)
	defer m.Stop()
	r := newReader(m.(*machine))
	defer r.rest()
	if len(r.storeView().shelves[0].runs) < 2 {
		t.Fatal("the runs were merged into one")
	}
	for range 1000 {
		r.scout.reset()
		for range listStride {
			r.scout.add(tableInode, rng.Uint64N(uint64(len(want))), "", rng.IntN(4) == 0)
		}
		r.sendScout()
		for _, found := range r.scout.trails {
			if n := keyNumber(found.key); found.exists != (want[n] != nil) || !bytes.Equal(found.value, want[n]) {
				t.Fatalf("inode %d: found %x, want %x", n, found.value, want[n])
			}
		}
	}
}
