package pebble

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"ledgerline/internal/record"
)

// Point reads must follow every change, whether it lies in the memtable, in files
// that the view has not seen, or in files that a compaction has since removed.
func TestPointReadsFollowChanges(t *testing.T) {
	const keys = 3000
	h := newHealth()
	defer h.close()
	tier, err := openDurable(filepath.Join(t.TempDir(), "durable"), 64<<20, h)
	check(t, err)
	defer tier.close()

	random := rand.New(rand.NewPCG(7, 8))
	want, answeredByView := make([]entry, keys), 0
	keyOf := func(i int) key { return key{table: tableInode, number: uint64(i)} }
	var p probe
	for step := range 60 {
		var changes record.Batch
		for i, end := random.IntN(keys), random.IntN(2*keys); i < min(end, keys); i += 1 + random.IntN(5) {
			if want[i] = (entry{fmt.Sprint(step, "/", i), true}); random.IntN(3) == 0 {
				want[i] = entry{}
			}
			changes.Add(record.Change{Key: keyOf(i).append(nil), Value: []byte(want[i].value), Deleted: !want[i].exists})
		}
		if step%11 == 10 {
			check(t, tier.load([]record.Batch{changes}))
		} else {
			check(t, tier.apply(uint64(step+1), []record.Batch{changes}))
		}
		switch {
		case step%2 == 0:
			check(t, tier.flush(h))
		case step%7 == 0:
			check(t, tier.db.Compact(context.Background(), markKey, []byte{0xff}, false))
		}
		for i := range keys {
			compare := func(got entry) {
				if got != want[i] {
					t.Fatalf("step %d, key %d: got %v, want %v", step, i, got, want[i])
				}
			}
			check(t, tier.get(keyOf(i), compare))
			p.aim(keyOf(i))
			if got, ok := tier.view.Load().get(&p); ok {
				compare(got)
				answeredByView++
			}
		}
	}
	if answeredByView < 30*keys {
		t.Errorf("the view answered only %d reads", answeredByView)
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
