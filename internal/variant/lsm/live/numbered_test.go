package live

import (
	"math/rand/v2"
	"testing"
)

func TestNumberedEqualsMap(t *testing.T) {
	const numbers, phase = 300, 5000
	random := rand.New(rand.NewPCG(1, 1))
	var table numbered[int]
	truth := map[uint64]int{}
	for step := 1; step < 20*phase; step++ {
		number := 1 + random.Uint64N(numbers)
		isEmptying := step/phase%2 == 1
		if isEmptying || random.IntN(4) == 0 {
			table.remove(number)
			delete(truth, number)
		} else {
			table.put(number, step)
			truth[number] = step
		}
		asked := random.Uint64N(numbers)
		if table.get(asked) != truth[asked] || table.count != len(truth) || len(table.items) > 8*(len(truth)+3) {
			t.Fatalf("at step %d, %d is %d among %d in %d places, want %d among %d", step, asked, table.get(asked), table.count, len(table.items), truth[asked], len(truth))
		}
	}
}
