package store

import (
	"testing"

	"ledgerline/internal/core/record"
)

func TestAScanGathersOnlyIfItComesToALooseTable(t *testing.T) {
	var changes record.Batch
	for _, key := range []string{"e1", "e2", "l1", "p1", "p2", "s1", "t1"} {
		changes.Put([]byte(key), []byte("value"))
	}
	for _, c := range []struct {
		start, want string
		gathers     bool
	}{
		{"", "e1e2", false},
		{"e2", "e2l1", true},
		{"m", "p1p2", false},
		{"p2", "p2s1", true},
		{"s", "s1t1", true},
		{"t", "t1", false},
	} {
		tree, err := Open(optionsFor(t, t.TempDir()))
		check(t, err)
		// Apply would also turn the wheel, which gathers by the clock.
		tree.mu.Lock()
		tree.addCheckpoint(changes)
		tree.mu.Unlock()
		var got string
		check(t, tree.Scan([]byte(c.start), nil, func(key, _ []byte) bool {
			got += string(key)
			return len(got) < 4
		}))
		hasGathered := len(tree.loose.batches) == 0
		if got != c.want || hasGathered != c.gathers {
			t.Errorf("from %q it finds %q and gathers: %v, want %q and %v", c.start, got, hasGathered, c.want, c.gathers)
		}
		check(t, tree.Close())
	}
}
