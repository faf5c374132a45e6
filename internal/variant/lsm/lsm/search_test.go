package lsm

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/variant/lsm/layout"
)

// TestKeysThatAreAlikeAreFound has names that tie in their fronts, are prefixes of each other, and repeat from one family to the next.
func TestKeysThatAreAlikeAreFound(t *testing.T) {
	r := newRig(t, 1)
	draw := func() []byte {
		name := strings.Repeat("same front", r.IntN(2))
		for range r.IntN(8) {
			name += string("\x00a\xff"[r.IntN(3)])
		}
		table := []layout.Table{layout.Entries, layout.Trash}[r.IntN(2)]
		return append(append([]byte{byte(table)}, layout.Entries.Of(r.Uint64N(400) >> r.IntN(10)).Append(nil)[1:]...), name...)
	}
	for range 3 {
		r.settle()
		changes := map[string][]byte{}
		for range 6000 {
			changes[string(draw())] = r.randomValue()
		}
		r.apply(changes)
	}
	keys := slices.Sorted(maps.Keys(r.truth))
	for range 3000 {
		key := draw()
		value, err := r.tree.Get(nil, key)
		r.check(err)
		if !bytes.Equal(value, r.truth[string(key)]) {
			t.Fatalf("%q is %.40x, want %.40x", key, value, r.truth[string(key)])
		}
		low, _ := slices.BinarySearch(keys, string(key))
		left := 3
		r.expectRange("a range", keys[low:min(low+left, len(keys))], func(yield func(key, value []byte) bool) error {
			return r.tree.Range(nil, key, []byte{0xff}, left, func(key, value []byte) bool {
				if value != nil {
					yield(key, value)
					left--
				}
				return left > 0
			})
		})
	}
}

func TestTiedFindsEveryBound(t *testing.T) {
	var list []fronted[bool]
	for length := range 200 {
		for number := range length + 2 {
			low, high := tied(list, front{low: uint64(number)})
			wantLow := min((number+1)/2*3, length)
			wantHigh := min((number+2)/2*3, length)
			if low != wantLow || high != wantHigh {
				t.Fatalf("%d among %d lies from %d to %d, want %d to %d", number, length, low, high, wantLow, wantHigh)
			}
		}
		// Each even number comes three times.
		list = append(list, fronted[bool]{front: front{low: uint64(length / 3 * 2)}})
	}
}

func TestNoManifestNamesATableWhoseSyncFailed(t *testing.T) {
	r := newRig(t, 1)
	r.load(1)
	loaded := r.tree.current.Load().stored()[0].tables[0]
	r.check(loaded.awaitSync())
	failure := errors.New("the disk failed")
	loaded.awaitSync = func() error { return failure }
	r.apply(nil)
	err := r.tree.Flush()
	if !errors.Is(err, failure) || r.tree.Mark() != 0 {
		t.Errorf("the flush returned %v, and left the mark %d", err, r.tree.Mark())
	}
}
