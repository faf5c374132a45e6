package rules

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"ledgerline/internal/core/record"
	"ledgerline/internal/daemon/background"
	"ledgerline/internal/daemon/pagecache"
	"ledgerline/internal/variant/pagelog/store"
)

// TestScansLeapOverGaps puts and deletes long rows of keys, and scans them from the serial stage and from views of every age.
func TestScansLeapOverGaps(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	disk, err := store.Open(store.Options{Disk: store.Folder(dir, background.Alone()), Reader: pagecache.New(dir), MemoryBytes: 64 << 20})
	must(err)
	defer disk.Close()
	resident, err := LoadResident(disk, 64<<20)
	must(err)
	started, err := Start(disk, resident, 0, 0)
	must(err)
	defer started.Stop()
	m := started.(*machine)
	w := &m.writer

	const keys = 1500
	random := rand.New(rand.NewPCG(1, 1))
	keyOf := func(n int) string { return fmt.Sprintf("e%04d", n) }
	state := map[string]bool{}
	set := func(n int, exists bool) {
		values := map[bool]string{true: present}
		w.set(keyOf(n), values[state[keyOf(n)]], values[exists])
		state[keyOf(n)] = exists
	}
	check := func(r *reader, state map[string]bool) {
		t.Helper()
		first, end, limit := random.IntN(keys/2), keys-random.IntN(keys/2), 1+random.IntN(3)
		if random.IntN(2) == 0 {
			first -= first % 250 // so that scans begin alike, and take each other's leads
		}
		var got, want []string
		for n := first; n < end && len(want) < limit; n++ {
			if state[keyOf(n)] {
				want = append(want, keyOf(n))
			}
		}
		for _, entry := range r.collect(nil, keyOf(first), keyOf(end), limit) {
			got = append(got, entry.Key)
		}
		if !slices.Equal(got, want) {
			t.Fatalf("at version %d, from %d to %d: got %q, want %q", r.version, first, end, got, want)
		}
	}

	type pastView struct {
		moment
		state map[string]bool
	}
	var views []pastView
	var unstored record.Batch
	for round := range uint64(400) {
		w.version = versionOf(round)
		if round%40 < 2 {
			for n := range keys {
				set(n, round%40 == 0)
			}
		}
		for range 6 {
			n := 100 * random.IntN(keys/100)
			set(n, random.IntN(4) == 0)
			check(&w.reader, state)
		}
		w.touched.report(&unstored)
		w.publish()
		views = append(views, pastView{w.moment, maps.Clone(state)})
		for range 6 {
			past := views[max(len(views)-1-random.IntN(8), 0)]
			r := m.borrowReader(past.moment)
			check(r, past.state)
			must(m.returnReader(r))
		}
		if round%70 == 0 {
			must(disk.Apply(round+1, unstored.Sorted()))
			m.Stored(round)
			unstored = nil
			views = nil
		}
	}
	if m.history.gaps.added.Load() == 0 {
		t.Fatal("no scan left a gap")
	}
}
