package sqlite

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestUnstoredNamesAreKeptInOrderAndThenForgotten(t *testing.T) {
	rng := rand.New(rand.NewPCG(4, 4))
	randomName := func(shortest int) (name string) {
		for range shortest + rng.IntN(4) {
			name += []string{"\x01", "a", "b", "\xff"}[rng.IntN(4)]
		}
		return name
	}
	const lag, interval = 30, 50
	u, g, pins := newUnstoredNames(), group{tableEntry, 1}, map[string]uint64{}
	var stored uint64
	for pin := uint64(1); pin < 3000; pin++ {
		name, after := randomName(1), randomName(0)
		u.newer.put(g, leaf{name: name, inode: pin})
		if pins[name] = pin; pin%interval == 0 {
			stored = pin - lag
			u.forget(stored, pin)
		}
		var c unstoredCursor
		c.seek(&u, g, after)
		got := c.next()
		for _, name := range slices.Sorted(maps.Keys(pins)) {
			switch {
			case name <= after:
			case got != nil && got.name == name && got.inode == pins[name] && pin-got.inode <= 3*interval:
				got = c.next()
			case pins[name] > stored:
				t.Fatalf("at pin %d after %q: got %+v, want %q", pin, after, got, name)
			}
		}
		if got != nil {
			t.Fatalf("at pin %d after %q: %+v is stale or out of order", pin, after, got)
		}
	}
}
