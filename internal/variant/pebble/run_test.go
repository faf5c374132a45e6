package pebble

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/core/record"
)

func TestRunFollowsAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	var r run
	want := map[string]string{}
	for step := range 200 {
		var changes record.Batch
		deletes, stride := step/20%2 == 1, 1+random.IntN(400)
		for i := random.IntN(5000); i < 6000; i += 1 + random.IntN(stride)/20 {
			key := binary.BigEndian.AppendUint16(nil, uint16(i))
			if deletes || random.IntN(5) == 0 {
				changes.Delete(key)
				delete(want, string(key))
			} else {
				want[string(key)] = strings.Repeat("v", random.IntN(200))
				changes.Put(key, []byte(want[string(key)]))
			}
		}
		r = r.merged(changes)

		start := binary.BigEndian.AppendUint16(nil, uint16(random.IntN(2)*random.IntN(6000)))
		keys := slices.DeleteFunc(slices.Sorted(maps.Keys(want)), func(k string) bool { return k < string(start) })
		var got []string
		r.scan(start, nil, func(key, value []byte) bool {
			if got = append(got, string(key)); string(value) != want[string(key)] {
				t.Fatalf("step %d: key %x has the wrong value", step, key)
			}
			return true
		})
		if !slices.Equal(got, keys) {
			t.Fatalf("step %d: scanned %d keys, want %d", step, len(got), len(keys))
		}
	}
}
