package record

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

// plainly is what Sorted and Merge must give: the last change to each key, in order.
func plainly(batches ...Batch) (sorted Batch) {
	last := map[string]Change{}
	for _, b := range batches {
		for c := range b.All() {
			last[string(c.Key)] = c
		}
	}
	for _, key := range slices.Sorted(maps.Keys(last)) {
		sorted.Add(last[key])
	}
	return sorted
}

func checkSortAndMerge(t *testing.T, batches ...Batch) {
	t.Helper()
	var sorted []Batch
	for _, b := range batches {
		before := slices.Clone(b)
		got := b.Sorted()
		if want := plainly(b); !bytes.Equal(got, want) || !bytes.Equal(b, before) {
			t.Fatalf("sorting %q gave %q, want %q", before, got, want)
		}
		sorted = append(sorted, got)
	}
	if got, want := Merge(sorted...), plainly(batches...); !bytes.Equal(got, want) {
		t.Fatalf("merging %q gave %q, want %q", sorted, got, want)
	}
}

// The keys are made of a few bytes, mostly zeros, so that they collide, are
// prefixes of each other, and differ before and after what a span's prefix holds.
func TestSortAndMerge(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 3000 {
		batches := make([]Batch, random.IntN(6))
		for i := range batches {
			for range random.IntN(30) {
				key := []byte{"di"[random.IntN(2)]}
				for range random.IntN(12) {
					key = append(key, "\x00\x00\x00\x00\x00\x01\xff\xff"[random.IntN(8)])
				}
				batches[i].Add(Change{key, make([]byte, random.IntN(200)), random.IntN(3) == 0})
			}
		}
		checkSortAndMerge(t, batches...)
	}
}

func TestAnEmptyValueIsNotADeletion(t *testing.T) {
	var b Batch
	b.Put([]byte("a"), nil)
	b.Delete([]byte("b"))
	b.Put([]byte("c"), []byte("vv"))
	if want := "\x01\x01a\x01\x00b\x01\x03cvv"; string(b) != want {
		t.Errorf("got %q, want %q", b, want)
	}
	if changes := slices.Collect(b.All()); len(changes) != 3 || changes[0].Deleted || !changes[1].Deleted || string(changes[2].Value) != "vv" {
		t.Errorf("got %+v", changes)
	}
}

func TestCheckAcceptsOnlySortedBatches(t *testing.T) {
	const huge = "\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"
	for batch, good := range map[string]bool{
		"":                     true,
		"\x01\x00a\x02\x01ab":  true,
		"\x01\x00b\x01\x00a":   false,
		"\x01\x00a\x01\x01a":   false,
		"\x00\x00":             false,
		"\x01":                 false,
		"\x02\x00a":            false,
		"\x01\x03av":           false,
		huge + "\x03a":         false,
		"\x02" + huge + "ab":   false,
		"\xff" + huge + "\x00": false,
	} {
		if err := Batch(batch).Check(); (err == nil) != good {
			t.Errorf("%q: got %v", batch, err)
		}
	}
}

// FuzzBatch checks that any bytes are safe to read, and that a batch that
// passes Check is already sorted.
func FuzzBatch(f *testing.F) {
	f.Add([]byte("\x01\x00a\x02\x02abv"), []byte("\x02\x00ab\x01\x02av\x01\x01a"))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var batches []Batch
		for _, raw := range []Batch{first, second} {
			var rewritten Batch // without a malformed tail, or lengths in a longer form
			for c := range raw.All() {
				rewritten.Add(c)
			}
			if raw.Check() == nil && (!bytes.Equal(raw.Sorted(), raw) || !bytes.Equal(plainly(raw), rewritten)) {
				t.Fatalf("%q passes Check, and is not sorted", raw)
			}
			batches = append(batches, rewritten)
		}
		checkSortAndMerge(t, batches...)
	})
}
