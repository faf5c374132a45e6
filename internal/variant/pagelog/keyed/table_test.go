package keyed

import (
	"math/rand/v2"
	"testing"
)

func TestTableAgainstAnArray(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	table := NewTable(NewMixer())
	var want [200]uint32
	for range 20_000 {
		changed := random.IntN(len(want))
		want[changed] = random.Uint32N(2) * random.Uint32()
		table.Set(uint64(changed), want[changed])
		for key, value := range want {
			got := table.Get(uint64(key))
			if got != value {
				t.Fatalf("%d has %d, want %d", key, got, value)
			}
		}
	}
}
