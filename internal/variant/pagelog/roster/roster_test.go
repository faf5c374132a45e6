package roster

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"ledgerline/internal/variant/pagelog/keyed"
)

// TestAgainstAMap adds leases in any order, as a resync may.
func TestAgainstAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	const owners = 4
	r := New(keyed.NewMixer())
	want := map[uint64]Lease{}
	for turn := range 20_000 {
		id := 1 + random.Uint64N(60)
		if want[id].ID != 0 {
			r.Remove(id)
			delete(want, id)
		} else {
			want[id] = Lease{id, random.Uint64N(owners), random.Uint64N(owners), SharedOn + Kind(random.IntN(3)), 0}
			r.Add(want[id])
		}
		owner := random.Uint64N(owners)
		kind := SharedOn + Kind(random.IntN(2))
		var holders []uint64
		for _, id := range slices.Sorted(maps.Keys(want)) {
			if want[id].Inode == owner && want[id].On == kind {
				holders = append(holders, want[id].Session)
			}
		}
		slices.Sort(holders)
		if !slices.Equal(slices.Sorted(r.Holders(kind, owner)), holders) {
			t.Fatalf("the lists of %d are wrong", owner)
		}
		if turn%50 != 0 {
			continue
		}
		for _, id := range slices.Sorted(maps.Keys(want)) {
			if r.First(want[id].Session) != id {
				t.Fatalf("lease %d is not the first left of its session", id)
			}
			r.Remove(id)
		}
		clear(want)
		if r.First(owner) != 0 {
			t.Fatalf("session %d has a lease left", owner)
		}
	}
}
