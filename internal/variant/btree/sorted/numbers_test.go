package sorted

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestNumbersAgreeWithAMapAsChunksSplitAndEmpty(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var set Numbers
	want := map[uint64]bool{}
	for turn := range 400 {
		first := 1 + random.Uint64N(1000)
		present := random.IntN(2) == 0
		for offset := range random.Uint64N(600) {
			set.Set(first+offset, present)
			want[first+offset] = present
		}
		if turn%10 == 0 {
			set.list.DeleteFunc(func(n uint64) bool { return n < first })
			maps.DeleteFunc(want, func(n uint64, _ bool) bool { return n < first })
		}
		maps.DeleteFunc(want, func(_ uint64, present bool) bool { return !present })
		floor := random.Uint64N(1000)
		above := slices.DeleteFunc(slices.Sorted(maps.Keys(want)), func(n uint64) bool { return n <= floor })
		if !slices.Equal(slices.Collect(set.Above(floor)), above) || set.IsEmpty() != (len(want) == 0) {
			t.Fatalf("turn %d: the numbers above %d are wrong", turn, floor)
		}
	}
}
