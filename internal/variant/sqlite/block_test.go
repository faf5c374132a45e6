package sqlite

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"

	"ledgerline/internal/core/record"
)

// alikeBytes returns strings that share much, at the extremes of a byte too.
func alikeBytes(rng *rand.Rand, lengths ...int) []byte {
	b := bytes.Repeat([]byte{"\x00a\xff"[rng.IntN(3)]}, lengths[rng.IntN(len(lengths))]+rng.IntN(4))
	for n := rng.IntN(4); n > 0 && len(b) > 0; n-- {
		b[rng.IntN(len(b))] = "\x00\x01b\xff"[rng.IntN(4)]
	}
	return b
}

func alikeKeys(rng *rand.Rand, n int, prefix []byte) (keys [][]byte) {
	for range n {
		keys = append(keys, append(bytes.Clone(prefix), alikeBytes(rng, 1, 7, 12, 41)...))
	}
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal)
}

func TestABlockGivesBackWhatFitted(t *testing.T) {
	rng, patched := rand.New(rand.NewPCG(7, 7)), 0
	var builder blockBuilder
	for range 500 {
		prefix := alikeBytes(rng, 0, 8, 253)
		var changes []record.Change
		for _, key := range alikeKeys(rng, 200, prefix) {
			c := record.Change{Key: key, Deleted: rng.IntN(5) == 0}
			if !c.Deleted {
				c.Value = alikeBytes(rng, 0, digestBytes-1, 58, 58, digestBytes+254)
			}
			if !builder.add(&c, hashKey(key)) {
				break
			}
			changes = append(changes, c)
		}
		b := builder.build(nil)
		if len(b) > blockBytes || b.count() != len(changes) {
			t.Fatalf("%d changes made a block of %d in %d bytes", len(changes), b.count(), len(b))
		}
		keys := append(alikeKeys(rng, 20, prefix), alikeKeys(rng, 5, nil)...)
		for i, c := range changes {
			if _, form, _ := b.change(i); form == formPatched {
				patched++
			}
			keys = append(keys, c.Key)
		}
		for _, key := range keys {
			i, has := slices.BinarySearchFunc(changes, key, func(c record.Change, key []byte) int { return bytes.Compare(c.Key, key) })
			value, exists, known := b.find(nil, key, hashKey(key), b.candidate(0, hashKey(key)))
			if b.seek(key) != i || known != has || has && (exists == changes[i].Deleted || !bytes.Equal(value, changes[i].Value)) {
				t.Fatalf("key %q, at %d: sought to %d, and found %q, %t, %t", key, i, b.seek(key), value, exists, known)
			}
		}
	}
	if patched == 0 {
		t.Error("no value was patched")
	}
}

func TestFencesAgreeWithAPlainSearch(t *testing.T) {
	rng := rand.New(rand.NewPCG(8, 8))
	for range 300 {
		prefix := alikeBytes(rng, 0, 5)
		starts := alikeKeys(rng, 1+rng.IntN(150), prefix)
		var f fences
		for _, start := range starts {
			f.addFence(start)
		}
		f.index()
		for _, key := range slices.Concat(starts, alikeKeys(rng, 50, prefix), alikeKeys(rng, 20, nil)) {
			want := sort.Search(len(starts)-1, func(i int) bool { return bytes.Compare(starts[i+1], key) > 0 })
			if got := f.partFor(key); got != want {
				t.Fatalf("%q is in part %d of %d, not %d", key, want, len(starts), got)
			}
		}
	}
}
