package pebble

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// Three of the owners share a chain, and generations are used again.
func TestPendingNamesMatchAModel(t *testing.T) {
	var p pendingNames
	p.forget(0)
	owners := []owner{{tableEntry, 1}, {tableXattr, 1}}
	for o := (owner{tableEntry, 2}); len(owners) < 4; o.number++ {
		if p.newest().chain(o) == p.newest().chain(owners[0]) {
			owners = append(owners, o)
		}
	}
	random, addedIn, stored := rand.New(rand.NewPCG(3, 4)), map[key]uint64{}, uint64(0)
	anyKey := func() key {
		o := owners[random.IntN(len(owners))]
		return key{o.table, o.number, []string{"", "a long stem "}[random.IntN(2)] + fmt.Sprint(random.IntN(150))}
	}
	for round := uint64(1); round <= 1000; round++ {
		for range random.IntN(10) {
			k := anyKey()
			p.add(k, round)
			addedIn[k] = round
		}
		after := anyKey()
		var got, want []string
		for k, added := range addedIn {
			if added > stored && k.table == after.table && k.number == after.number && k.name > after.name {
				want = append(want, k.name)
			}
		}
		queue := p.after(after)
		for name := queue.pop(); name != ""; name = queue.pop() {
			got = append(got, name)
		}
		if slices.Sort(want); !slices.Equal(got, want) {
			t.Fatalf("round %d, after %v: got %q, want %q", round, after, got, want)
		}
		if round%20 == 0 {
			stored = round - 20
			p.forget(stored)
		}
	}
}
