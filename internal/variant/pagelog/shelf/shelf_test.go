package shelf

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// drawKey returns keys of which many have the same head.
func drawKey(random *rand.Rand) string {
	n := random.IntN(6000)
	return fmt.Sprint(strings.Repeat("k", n%3*8), n)
}

func check(t *testing.T, what string, s *Shelf, want map[string]string) {
	t.Helper()
	var got []string
	for _, entry := range s.Collect(nil, "", Top, len(want)+1) {
		got = append(got, entry.Key)
		alone := s.Get(entry.Key)
		if entry.Value != want[entry.Key] || alone != entry.Value {
			t.Fatalf("%s: %q is %.20q, or %.20q by itself; want %.20q", what, entry.Key, entry.Value, alone, want[entry.Key])
		}
	}
	if !slices.Equal(got, slices.Sorted(maps.Keys(want))) {
		t.Fatalf("%s: %d keys, want %d in order", what, len(got), len(want))
	}
}

func TestAgainstAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	s := new(Shelf)
	model := map[string]string{}
	for turn := range 40 {
		removeShare := []float64{0.1, 0.5, 1}[turn%3]
		for range 10_000 {
			key := drawKey(random)
			if random.Float64() < removeShare {
				s.Remove(key)
				delete(model, key)
				continue
			}
			value := strings.Repeat(fmt.Sprint(turn), 1+random.IntN(1<<random.IntN(12)))
			s.Put(key, value)
			model[key] = value
		}
		if turn%7 == 0 {
			isShort := func(value string) bool { return len(value) < 20 }
			s.RemoveWhere(isShort)
			maps.DeleteFunc(model, func(_, value string) bool { return isShort(value) })
		}
		check(t, fmt.Sprint("after turn ", turn), s, model)
	}
}
