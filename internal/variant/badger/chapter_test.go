package badger

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"ledgerline/internal/core/record"
)

// awkwardKey has few letters and long common stretches, so that abbreviations tie
// and many keys are prefixes of others.
func awkwardKey(random *rand.Rand) []byte {
	key := encoder{xattrTable}.be64(1 << random.IntN(3))
	for range random.IntN(9) {
		key = append(key, []string{"\x00", "a", "\xff", "a long stretch"}[random.IntN(4)]...)
	}
	return key
}

// awkwardValue is like others here and there, and of a length on either side of a digest's.
func awkwardValue(random *rand.Rand) []byte {
	value := make([]byte, random.IntN(3*digestBytes))
	for i := 0; i < 3 && len(value) > 0; i++ {
		value[random.IntN(len(value))] = byte(random.IntN(3))
	}
	return value
}

// Each round leaves changes in another layer, and with little memory most are not resident.
func TestLayersAgreeWithAMap(t *testing.T) {
	for _, memoryBytes := range []int64{64 << 20, 2 << 20} {
		dir, random, want := t.TempDir(), rand.New(rand.NewPCG(7, 8)), map[string][]byte{}
		s := openWith(t, dir, memoryBytes)
		for checkpoint := uint64(1); checkpoint <= 24; checkpoint++ {
			var changes record.Batch
			for range 3000 {
				if key, value := awkwardKey(random), awkwardValue(random); random.IntN(5) > 0 {
					changes.Put(key, value)
					want[string(key)] = value
				} else {
					changes.Delete(key)
					delete(want, string(key))
				}
			}
			check(t, s.Apply(checkpoint, changes.Sorted()))
			if checkpoint%3 == 0 {
				check(t, s.flush(func(*chapter) bool { return checkpoint%4 == 0 }))
			}
			if checkpoint%9 == 0 {
				check(t, s.Close())
				s = openWith(t, dir, memoryBytes)
			}
			expectRecords(t, s, want, random)
		}
		check(t, s.Close())
	}
}

func expectRecords(t *testing.T, s *store, want map[string][]byte, random *rand.Rand) {
	t.Helper()
	keys, v := make([]string, 0, len(want)), newView(s, nil, nil)
	for key := range want {
		keys = append(keys, key)
	}
	slices.Sort(keys)
	for range 500 {
		key := awkwardKey(random)
		value, has := want[string(key)]
		if got, found := v.get(key); v.err != nil || found != has || !bytes.Equal(got, value) {
			t.Fatalf("%q: got %x, %t and %v; want %x, %t", key, got, found, v.err, value, has)
		}
		first, _ := slices.BinarySearch(keys, string(key))
		next := keys[first:min(first+40, len(keys))]
		check(t, s.scan(&v.merger, key, nil, func(gotKey, got []byte) bool {
			if len(next) == 0 || string(gotKey) != next[0] || !bytes.Equal(got, want[next[0]]) {
				t.Fatalf("a scan from %q gave %q and %x before %q", key, gotKey, got, next)
			}
			next = next[1:]
			return len(next) > 0
		}))
		if len(next) > 0 {
			t.Fatalf("a scan from %q ended before %q", key, next[0])
		}
	}
}
