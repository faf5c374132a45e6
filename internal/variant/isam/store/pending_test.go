package store

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"testing"

	"ledgerline/internal/core/record"
)

// Small batches leave rows in both orders. Keys stray further as it goes on, which shortens the stem.
func TestEveryValueOfPendingKeepsItsRows(t *testing.T) {
	const stem, key = "e-a-long-common-stem", secret(12345)
	type version struct {
		pending
		want map[string][]byte
	}
	random := rand.New(rand.NewPCG(1, 1))
	latest := version{want: map[string][]byte{}}
	var versions []version
	for batches := range 3000 {
		var batch record.Batch
		for range 1 + random.IntN(8) {
			change := record.Change{Key: append([]byte(stem[:len(stem)-batches/200]), awkward(random, 5)...), Deleted: random.IntN(5) == 0}
			if !change.Deleted {
				change.Value = awkward(random, 30)
			}
			batch.Add(change)
			latest.want[string(change.Key)] = change.Value
		}
		batch = batch.Sorted()
		latest.add(batch)
		latest.sift(batch, key)
		if batches%67 == 0 {
			versions = append(versions, version{latest.pending, maps.Clone(latest.want)})
		}
	}
	if latest.compactions == 0 {
		t.Error("the log was never compacted")
	}
	for _, v := range versions {
		for name := range latest.want {
			got, found := v.find([]byte(name), key.hash([]byte(name)))
			want, exists := v.want[name]
			if found != exists || !bytes.Equal(got, want) || (got == nil) != (want == nil) {
				t.Fatalf("%q has %x (%t), want %x (%t)", name, got, found, want, exists)
			}
		}
		var want, got record.Batch
		for name, value := range v.want {
			want.Add(record.Change{Key: []byte(name), Value: value, Deleted: value == nil})
		}
		rows := Cursor{withDeletions: true}
		rows.open(nil, layout{{pending: v.pending}}, nil, nil, 0)
		for rows.Next() {
			got.Add(record.Change{Key: rows.Key, Value: rows.Value, Deleted: rows.Value == nil})
		}
		if !bytes.Equal(got, want.Sorted()) {
			t.Fatalf("a cursor shows other rows than the %d that were added", len(v.want))
		}
	}
}
