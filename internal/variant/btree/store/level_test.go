package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
)

func TestALevelAgreesWithAListThroughSplitsAndRemovals(t *testing.T) {
	random := rand.New(rand.NewPCG(8, 8))
	// Half of the keys differ only beyond their heads.
	drawKey := func() []byte { return fmt.Appendf(nil, "e%0*d", 12+12*random.IntN(2), random.Int64N(1e12)) }
	list := []*branch{{}}
	l := newLevel(list)
	mostSections := 0
	for step := 0; step == 0 || len(list) > 1; step++ {
		key := drawKey()
		above := sort.Search(len(list), func(i int) bool { return bytes.Compare(list[i].low, key) > 0 })
		b, high := l.find(key)
		if b != list[above-1] || (high == nil) != (above == len(list)) || high != nil && !bytes.Equal(high, list[above].low) {
			t.Fatalf("step %d finds %s between %s and %s", step, key, b.low, high)
		}
		if step < 4*maxSection {
			list = slices.Insert(list, above, &branch{low: key})
			l = l.replacing(b, b, list[above])
		} else {
			gone := 1 + random.IntN(len(list)-1)
			l = l.replacing(list[gone])
			list = slices.Delete(list, gone, gone+1)
		}
		var sample []*branch
		for i := step % 7; i < len(list); i += 7 {
			sample = append(sample, list[i])
		}
		if l.count() != len(list) || !slices.Equal(slices.Collect(l.every(7, step%7)), sample) {
			t.Fatalf("step %d leaves other branches than the list has", step)
		}
		mostSections = max(mostSections, len(l.sections))
	}
	if mostSections < 4 {
		t.Errorf("there were only %d sections", mostSections)
	}
}
