package live

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestHandleTableAgreesWithAMapAsItGrowsAndShrinks(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var table handleTable
	truth := map[uint64][]byte{}
	conversions := 0
	for step := range 20_000 {
		number := 1 + random.Uint64N(2*mostFewHandles)
		var value []byte
		isGrowing := step/500%2 == 0
		if isGrowing != (random.IntN(10) == 0) {
			value = []byte{byte(step)}
		}
		wasTree := table.many != nil
		old := table.exchange(number, value)
		if wasTree != (table.many != nil) {
			conversions++
		}
		if !bytes.Equal(old, truth[number]) || !bytes.Equal(table.get(number), value) {
			t.Fatalf("step %d: handle %d was %x and is %x, want %x and %x", step, number, old, table.get(number), truth[number], value)
		}
		truth[number] = value
		if value == nil {
			delete(truth, number)
		}
		var listed []uint64
		for number := range table.scan {
			listed = append(listed, number)
		}
		if table.count() != len(truth) || !slices.Equal(listed, slices.Sorted(maps.Keys(truth))) {
			t.Fatalf("step %d: the table counts %d handles of %d, and lists %v", step, table.count(), len(truth), listed)
		}
	}
	if conversions < 2 {
		t.Error("the table never went from a list to a tree and back")
	}
}
