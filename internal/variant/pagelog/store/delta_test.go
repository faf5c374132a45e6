package store

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant/pagelog/keyed"
	"ledgerline/internal/variant/pagelog/text"
)

// A reader may hold a delta while later merges extend it.
func TestMergingLeavesEarlierDeltasAlone(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	b := deltaBuilder{mixer: keyed.NewMixer()}
	var cell text.Atomic
	deltas, wanted := []delta{""}, []record.Batch{nil}
	extended := 0
	for turn := range 500 {
		var changes record.Batch
		for range 1 + random.IntN(3) {
			changes.Add(record.Change{Key: []byte(keyOf('e', random.IntN(400))), Value: fmt.Appendf(nil, "%*d", random.IntN(200), turn), Deleted: random.IntN(4) == 0})
		}
		b.merge(&cell, changes.Sorted())
		if turn > 0 && strings.HasPrefix(cell.Load(), string(deltas[turn])) {
			extended++
		}
		deltas = append(deltas, delta(cell.Load()))
		wanted = append(wanted, record.Merge(wanted[turn], changes.Sorted()))
	}
	for i := 1; i < len(deltas); i++ {
		d := deltas[i]
		deletions := 0
		for change := range wanted[i].All() {
			got, _ := d.get(b.mixer, string(change.Key))
			if got != entryOf(change) {
				t.Fatalf("delta %d has %v, want %v", i, got, entryOf(change))
			}
			if change.Deleted {
				deletions++
			}
		}
		size := len(wanted[i]) + d.count()*indexBytes + sizeAt
		if string(d.appendSince(nil, "")) != string(wanted[i]) || d.deletions() != deletions || d.size() != size {
			t.Fatalf("delta %d has other changes than were merged, or counts them wrongly", i)
		}
	}
	if extended < len(deltas)/2 {
		t.Fatalf("only %d of %d deltas were extended", extended, len(deltas))
	}
}
