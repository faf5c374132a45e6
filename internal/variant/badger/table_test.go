package badger

import (
	"math/rand/v2"
	"testing"
)

func TestTableAgreesWithAMap(t *testing.T) {
	const numbers = 5000
	var got table[int]
	want, random := map[uint64]int{}, rand.New(rand.NewPCG(3, 4))
	for step := range 200_000 {
		number := 1 + random.Uint64N(numbers)
		value, has := want[number]
		if found := got.find(number); (found != nil) != has || got.get(number) != value || got.count != len(want) {
			t.Fatalf("step %d: number %d has %v among %d; want %d among %d", step, number, found, got.count, value, len(want))
		}
		if has && random.IntN(2) == 0 {
			got.remove(number)
			delete(want, number)
		} else {
			*got.add(number), want[number] = step, step
		}
	}
}
