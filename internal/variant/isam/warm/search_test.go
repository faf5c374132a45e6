package warm

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSearchesFindTheFirstThatIsNotBelow(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var searches []Search
	var want []int
	for length := range 2000 {
		sorted := make([]uint64, length/10)
		for i := range sorted {
			sorted[i] = random.Uint64N(64) << 58
		}
		slices.Sort(sorted)
		sought := random.Uint64N(64) << 58
		rank, _ := slices.BinarySearch(sorted, sought)
		if got := Rank(sorted, sought); got != rank {
			t.Fatalf("the rank of %x in %x is %d, want %d", sought, sorted, got, rank)
		}
		searches = append(searches, NewSearch(sorted, sought))
		want = append(want, rank)
	}
	Finish(searches)
	for i, s := range searches {
		if s.Rank != want[i] {
			t.Fatalf("search %d found %d, want %d", i, s.Rank, want[i])
		}
	}
}
