package sqlite

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestUnstoredNamesStayInOrder(t *testing.T) {
	rng := rand.New(rand.NewPCG(4, 4))
	randomName := func(shortest int) (name string) {
		for range shortest + rng.IntN(4) {
			name += []string{"\x01", "a", "b", "\xff"}[rng.IntN(4)]
		}
		return name
	}
	u, g, pins := unstoredNames{roots: map[group]slot{}}, group{tableEntry, 1}, map[string]uint64{}
	var c radixCursor
	for pin := uint64(100); pin < 3000; pin++ {
		name, stored, after := randomName(1), pin-rng.Uint64N(100), randomName(0)
		u.note(g, name, 0, false, pin)
		pins[name] = pin
		if pin%50 == 1 {
			u.forget(stored, 1000)
			maps.DeleteFunc(pins, func(_ string, pin uint64) bool { return pin <= stored })
		}
		var got []string
		c.seek(&u, g, after)
		for leaf := c.next(); leaf != nil; leaf = c.next() {
			got = append(got, leaf.name)
		}
		want := slices.DeleteFunc(slices.Sorted(maps.Keys(pins)), func(name string) bool { return name <= after })
		if !slices.Equal(got, want) {
			t.Fatalf("after %q: got %q, want %q", after, got, want)
		}
	}
	if u.forget(3000, 1000); len(u.roots) > 0 || len(u.nodes.free) != int(u.nodes.last) {
		t.Error("nodes remain when everything is stored")
	}
}
