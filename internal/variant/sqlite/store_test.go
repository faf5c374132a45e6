package sqlite

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant"
)

// testShelfBytes is small enough for a few thousand records to split shelves.
const testShelfBytes = 32 << 10

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openSmall(t *testing.T, dir string) *store {
	t.Helper()
	s, err := open(variant.Options{Dir: dir, MemoryBytes: 64 << 20}, testShelfBytes)
	must(t, err)
	return s.(*store)
}

func randomKey(rng *rand.Rand) string {
	const tables = "cdddghiiilrsx"
	return string(encoder{}.key(tables[rng.IntN(len(tables))], rng.Uint64N(30), "aab\xffb"[rng.IntN(5):]+fmt.Sprint(rng.IntN(9))))
}

// randomChanges returns a sorted batch, and makes the same changes to want.
func randomChanges(rng *rand.Rand, n int, want map[string]string) (b record.Batch) {
	keys := make([]string, n)
	for i := range keys {
		keys[i] = randomKey(rng)
	}
	slices.Sort(keys)
	for _, key := range slices.Compact(keys) {
		if rng.IntN(4) == 0 {
			delete(want, key)
			b.Delete([]byte(key))
			continue
		}
		want[key] = strings.Repeat(fmt.Sprint(rng.IntN(1000)), rng.IntN(60))
		if rng.IntN(500) == 0 {
			want[key] = strings.Repeat("v", 3*pageBytes)
		}
		b.Put([]byte(key), []byte(want[key]))
	}
	return b
}

func checkSpan(t *testing.T, s *store, keys span, want map[string]string) {
	t.Helper()
	var got, expected []string
	must(t, s.Scan(keys.start, keys.end, func(key, value []byte) bool {
		got = append(got, string(key), string(value))
		return true
	}))
	for _, key := range slices.Sorted(maps.Keys(want)) {
		if key >= string(keys.start) && keys.reaches([]byte(key)) {
			expected = append(expected, key, want[key])
		}
	}
	if !slices.Equal(got, expected) {
		t.Fatalf("scanning %q gave %d records, want %d, or they differ", keys, len(got)/2, len(expected)/2)
	}
}

func checkGets(t *testing.T, s *store, rng *rand.Rand, want map[string]string) {
	t.Helper()
	v := s.acquire()
	defer v.release()
	for range 200 {
		key := randomKey(rng)
		value, exists, err := v.get(nil, []byte(key), new(search))
		must(t, err)
		if expected, ok := want[key]; residentIndex(key[0]) < 0 && (exists != ok || ok && string(value) != expected) {
			t.Fatalf("get(%q) = %q, %v; want %q, %v", key, value, exists, expected, ok)
		}
	}
}

func TestShelvesSplitMergeAndVanish(t *testing.T) {
	t.Parallel()
	dir, rng, want := t.TempDir(), rand.New(rand.NewPCG(1, 1)), map[string]string{}
	s := openSmall(t, dir)
	defer func() { s.Close() }()
	mostRuns := 0
	for checkpoint := uint64(1); checkpoint <= 80; checkpoint++ {
		must(t, s.Apply(checkpoint, randomChanges(rng, 1+rng.IntN(300), want)))
		if checkpoint < 24 || checkpoint%8 == 0 {
			must(t, s.Flush())
			mostRuns = max(mostRuns, len(s.current.shelves[0].runs))
		}
		if checkpoint%16 == 0 {
			must(t, s.Close())
			s = openSmall(t, dir)
			checkSpan(t, s, span{}, want)
		}
		checkSpan(t, s, span{[]byte(randomKey(rng)), []byte(randomKey(rng))}, want)
		checkGets(t, s, rng, want)
	}
	if len(s.current.shelves) < 8 || mostRuns < 2 {
		t.Fatalf("only %d shelves of up to %d runs were exercised", len(s.current.shelves), mostRuns)
	}

	var everything record.Batch
	for _, key := range slices.Sorted(maps.Keys(want)) {
		everything.Delete([]byte(key))
	}
	must(t, s.Apply(81, everything))
	for checkpoint := uint64(82); checkpoint < 100; checkpoint++ {
		must(t, s.Apply(checkpoint, nil))
		must(t, s.Flush())
	}
	checkSpan(t, s, span{}, nil)
	if files, _ := s.catalog.runFiles(); len(files) > 0 {
		t.Errorf("%d runs remain of a store with no records", len(files))
	}
}

func TestDamageIsReported(t *testing.T) {
	flip := func(path string) error {
		data, err := os.ReadFile(path)
		for i := pageBytes - 20; i < len(data); i += pageBytes {
			data[i] ^= 1
		}
		return errors.Join(err, os.WriteFile(path, data, 0o600))
	}
	truncate := func(path string) error { return os.Truncate(path, pageBytes) }
	for how, damage := range map[string]func(string) error{"flip": flip, "truncate": truncate, "remove": os.Remove} {
		for _, file := range []string{catalogName, runPath("", 1), runPath("", 2)} {
			t.Run(how+" "+file, func(t *testing.T) {
				dir := t.TempDir()
				s := openSmall(t, dir)
				must(t, s.Apply(1, randomChanges(rand.New(rand.NewPCG(2, 2)), 300, map[string]string{})))
				must(t, errors.Join(s.Flush(), s.Close(), damage(filepath.Join(dir, file))))
				reopened, err := Open(variant.Options{Dir: dir, MemoryBytes: 64 << 20})
				if err == nil {
					defer reopened.Close()
					err = reopened.Scan(nil, nil, func(_, _ []byte) bool { return true })
				}
				if !errors.Is(err, variant.ErrCorrupt) {
					t.Errorf("got %v, want ErrCorrupt", err)
				}
			})
		}
	}
}
