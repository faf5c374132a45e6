package txn

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"ledgerline/internal/variant/lsm/layout"
)

// TestOrderMergesItsRuns puts two families on one shelf, adds keys more than once, and forgets as it goes.
func TestOrderMergesItsRuns(t *testing.T) {
	const ticks, keysInTick, kept = 200, 70, 40
	random := rand.New(rand.NewPCG(1, 2))
	draw := func() layout.Key {
		return layout.Backlink(2+random.Uint64N(2), layout.Place{Directory: 1, Name: fmt.Sprint(random.IntN(2000))})
	}
	o := new(order)
	lastAdded := map[string]Tick{}
	for tick := Tick(kept); tick < kept+ticks; tick++ {
		for range keysInTick {
			key := draw()
			o.add(&change{tick: tick, effect: effect{key: key, shelf: o.shelfOf(key)}})
			lastAdded[key.Encoded()] = tick
		}
		from := draw()
		o.shelfOf(from).forget(tick - kept)
		after := tick - Tick(random.IntN(kept+1))
		limit := 1 + random.IntN(150)

		var end *layout.Key
		if tick%2 == 0 {
			end = new(draw())
			end.Major = from.Major
		}

		var want, got []layout.Key
		for encoded, added := range lastAdded {
			key := layout.ParseKey([]byte(encoded))
			if added > after && key.SameFamily(from) && key.Compare(from) >= 0 && (end == nil || key.Compare(*end) < 0) {
				want = append(want, key)
			}
		}
		slices.SortFunc(want, layout.Key.Compare)
		for _, found := range o.from(from, end, limit, after) {
			got = append(got, found.Key)
		}
		if !slices.EqualFunc(got, want[:min(len(want), limit)], layout.Key.Equal) {
			t.Fatalf("at tick %d, %d keys from %v after tick %d: %v", tick, limit, from, after, got)
		}
		if loose := len(o.shelfOf(from).loose); loose > looseKeys {
			t.Fatalf("at tick %d a scan looked through %d unsorted keys", tick, loose)
		}
		// The last run may be one that scans are still filling.
		runs := len(o.shelfOf(from).runs) - 1
		if runs > kept*keysInTick/runKeys+1 {
			t.Fatalf("at tick %d the shelf still has %d runs", tick, runs)
		}
	}
}
