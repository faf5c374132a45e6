package store

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/core/record"
)

// Few changes among many close names leave long runs, which end at a change, at a key's own prefix or at the end of a leaf.
func TestDrainsPutSparseChangesInTheirPlaces(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	tree, err := Open(optionsFor(t, t.TempDir()))
	check(t, err)
	want := records{}
	for checkpoint, count := range []int{6000, 1, 10, 100, 100, 100, 300, 300} {
		var batch record.Batch
		for range count {
			key := binary.BigEndian.AppendUint64([]byte{"ep"[random.IntN(2)]}, random.Uint64N(1<<random.IntN(12)))
			key = fmt.Appendf(key, "the same%b", random.Uint64N(1<<random.IntN(14)))
			if random.IntN(4) == 0 {
				batch.Delete(key)
				delete(want, string(key))
			} else {
				want[string(key)] = string(nearlyNode(random))
				batch.Put(key, []byte(want[string(key)]))
			}
		}
		check(t, tree.Apply(uint64(checkpoint+1), batch.Sorted()))
		tree.drainAll(func() {
			for b := range tree.level.Load().all() {
				b.isMoving = true
				tree.makeDue(b)
			}
		}, time.Now().Add(time.Hour))
		var scanned []string
		check(t, tree.Scan([]byte{0}, nil, func(key, _ []byte) bool {
			scanned = append(scanned, string(key))
			return true
		}))
		if !slices.Equal(scanned, slices.Sorted(maps.Keys(want))) {
			t.Fatalf("drain %d left other keys, or another order", checkpoint)
		}
		for key, value := range want {
			query := Query{Key: []byte(key)}
			check(t, tree.Fetch([]*Query{&query}))
			filter := tree.level.Load().branchAt(query.Key).contents.Load().stack[0].filter
			isRuledOut := isFiltered(query.Key) && !filter.mayHold(tree.secret.hash(query.Key))
			if string(query.Value) != value || isRuledOut {
				t.Fatalf("after drain %d, %x is %x, want %x; ruled out: %t", checkpoint, key, query.Value, value, isRuledOut)
			}
		}
	}
	check(t, tree.Close())
}
