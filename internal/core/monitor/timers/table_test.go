package timers

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"ledgerline/internal/core/wire"
)

// The hashes collide, and crowd the end of the table, so that runs of slots wrap around.
func TestATableIsLikeAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	table := newTable()
	want := map[timer]seats{}
	for step := range 20_000 {
		id := random.Uint64N(300)
		k := key{timer{id, random.Uint64N(2)}, -uint32(id * id * 40_000)}
		i := table.find(k)
		if table.slots[i].by != want[k.timer] || table.used != len(want) {
			t.Fatalf("step %d: %v has %b among %d, want %b among %d", step, k, table.slots[i].by, table.used, want[k.timer], len(want))
		}
		if want[k.timer] == 0 {
			want[k.timer] = seats(1 + random.IntN(7))
			table.insert(i, k, want[k.timer])
		} else {
			delete(want, k.timer)
			table.remove(i)
		}
	}
}

func TestACliffIsDecidedOnceInOrderedRoundsAcrossAGeneration(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	order := func(a, b timer) int { return cmp.Or(cmp.Compare(a.deadline, b.deadline), cmp.Compare(a.id, b.id)) }
	var fired, decided []timer
	for range 5000 {
		fired = append(fired, timer{random.Uint64(), 98 + random.Uint64N(3)})
	}
	tally := New()
	for seat := range wire.SeatCount {
		pairs := []uint64{uint64(seat), 99} // nobody seconds this one
		for _, i := range random.Perm(len(fired)) {
			pairs = append(pairs, fired[i].id, fired[i].deadline)
		}
		tally.Report(seat, append(pairs, 7), 100) // half a pair is ignored
		for range generationTicks {
			tally.Tick()
		}
	}
	for tally.Due(100) {
		var round []timer
		for pair := range slices.Chunk(tally.Decide(100, 512), 2) {
			round = append(round, timer{pair[0], pair[1]})
		}
		if len(round) != min(512, len(fired)-len(decided)) || !slices.IsSortedFunc(round, order) {
			t.Fatalf("after %d decisions, a round has %v", len(decided), round)
		}
		decided = append(decided, round...)
	}
	slices.SortFunc(fired, order)
	slices.SortFunc(decided, order)
	if !slices.Equal(decided, fired) {
		t.Errorf("the %d timers that were decided are not the %d that fired", len(decided), len(fired))
	}
}
