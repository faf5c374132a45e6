package sqlite

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestNumberMapAgreesWithAMap(t *testing.T) {
	rng, want := rand.New(rand.NewPCG(7, 7)), map[uint64]int{}
	var m numberMap[int]
	m.reserve(0)
	for i := 1; i < 200_000; i++ {
		number := 1 + rng.Uint64N(5000)
		if got := m.get(number); got != want[number] || m.count != len(want) {
			t.Fatalf("step %d: got %d among %d, want %d among %d", i, got, m.count, want[number], len(want))
		}
		if want[number] != 0 && rng.IntN(2) == 0 {
			m.delete(number)
			delete(want, number)
		} else {
			*m.at(number), want[number] = i, i
		}
	}
	if got, lowest := m.lowest(), slices.Min(slices.Collect(maps.Keys(want))); got != lowest {
		t.Errorf("the lowest is %d, want %d", got, lowest)
	}
}
