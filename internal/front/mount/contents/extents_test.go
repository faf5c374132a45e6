package contents

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestExtentsAreASetOfBytes(t *testing.T) {
	const size = 60
	random := rand.New(rand.NewPCG(1, 2))
	var sets [2]Extents
	var models [2][size]byte
	var none [size]byte
	for step := range 5000 {
		set, model := &sets[step%2], models[step%2][:]
		start := random.Int64N(size)
		e := Extent{start, min(start+random.Int64N(12), size)}
		if set.Overlaps(e) != slices.Contains(model[e.Start:e.End], 1) {
			t.Fatalf("%v is mistaken about %v", *set, e)
		}
		value := random.IntN(2)
		[]func(Extent){set.Remove, set.Add}[value](e)
		copy(model[e.Start:e.End], slices.Repeat([]byte{byte(value)}, size))
		var both [size]byte
		for i := range both {
			both[i] = models[0][i] & models[1][i]
		}
		if !slices.Equal(*set, differingRuns(model, none[:], 0)) || !slices.Equal(sets[0].Within(sets[1]), differingRuns(both[:], none[:], 0)) {
			t.Fatalf("after step %d the sets are %v, and should have %v", step, sets, models)
		}
	}
}

func TestARoughSetStaysSmallAndLosesNothing(t *testing.T) {
	var set Extents
	for _, i := range rand.New(rand.NewPCG(1, 2)).Perm(2 * roughExtents) {
		set.Cover(Extent{int64(3 * i), int64(3*i + 1)})
	}
	for i := range int64(2 * roughExtents) {
		if len(set) > roughExtents || !set.Overlaps(Extent{3 * i, 3*i + 1}) {
			t.Fatalf("it has %d extents, and should cover byte %d", len(set), 3*i)
		}
	}
}
