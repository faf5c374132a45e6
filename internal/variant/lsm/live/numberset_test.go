package live

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestNumberSetGrowsIntoATreeAndShrinksBack(t *testing.T) {
	var set numberSet
	want := map[uint64]bool{}
	draw := rand.New(rand.NewPCG(1, 2))
	for step := range 8000 {
		number := draw.Uint64N(3 * mostFew)
		growing := step/1000%2 == 0
		if growing == (draw.IntN(20) != 0) {
			set.insert(number)
			want[number] = true
		} else {
			set.remove(number)
			delete(want, number)
		}
		limit := draw.IntN(3 * mostFew)
		sorted := slices.Sorted(maps.Keys(want))
		if set.count() != len(want) || !slices.Equal(set.lowest(limit), sorted[:min(len(sorted), limit)]) {
			t.Fatalf("step %d: the lowest %d of %d are %v, and the set should be %v", step, limit, set.count(), set.lowest(limit), sorted)
		}
	}
}
