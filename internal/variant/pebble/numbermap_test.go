package pebble

import (
	"math/rand/v2"
	"testing"
)

func TestNumberMapFollowsAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(9, 10))
	var m numberMap[int]
	want := map[uint64]int{}
	for step := 1; step < 300_000; step++ {
		key := 1 + random.Uint64N(20_000)
		if got := m.get(key); got != want[key] || m.count != len(want) {
			t.Fatalf("step %d: key %d has %d among %d, want %d among %d", step, key, got, m.count, want[key], len(want))
		}
		if want[key] != 0 && random.IntN(2) == 0 {
			m.delete(key)
			delete(want, key)
		} else {
			*m.at(key), want[key] = step, step
		}
	}
}
