package txn

import (
	"math/rand/v2"
	"testing"
)

func TestReshapedClearsNoKeyThatChanged(t *testing.T) {
	r := new(reshaped)
	changed := map[uint64]Tick{}
	draw := rand.New(rand.NewPCG(1, 2))
	for tick := Tick(1); tick < 2000; tick++ {
		for range draw.IntN(4) {
			hash := draw.Uint64N(2) + reshapedSlots*draw.Uint64N(4)
			r.note(hash, tick)
			changed[hash] = tick
		}
		for hash, at := range changed {
			if !r.mayHaveChanged(hash, at-1) {
				t.Fatalf("at tick %d, the change of %#x at tick %d is denied", tick, hash, at)
			}
		}
	}
}

func TestReshapedTellsKeysOfOneSlotApart(t *testing.T) {
	const quiet, busy = 7, 7 + reshapedSlots
	r := new(reshaped)
	r.note(quiet, 1)
	r.note(busy, 2)
	r.note(busy, 3)
	if r.mayHaveChanged(quiet, 1) {
		t.Error("a key is suspected of its neighbour's changes")
	}
}
