package bolt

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

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// openSmall opens a store with so little memory that it flushes all the time.
func openSmall(t testing.TB, dir string) *store {
	t.Helper()
	s, err := Open(variant.Options{Dir: dir, MemoryBytes: 8 << 20})
	must(t, err)
	t.Cleanup(func() { must(t, s.Close()) })
	return s.(*store)
}

// randomKey draws from a small set in which many keys are prefixes of others.
func randomKey(rng *rand.Rand) string {
	if rng.IntN(3) == 0 { // inodes, in clumps that lie unevenly and far apart
		return string(appendKey(nil, tableInode, rng.Uint64N(2000)+1<<(4*rng.IntN(11)), ""))
	}
	name := make([]byte, rng.IntN(7))
	for i := range name {
		name[i] = "\x00a\xff"[rng.IntN(3)]
	}
	return string(appendKey(nil, "dlx"[rng.IntN(3)], rng.Uint64N(20), string(name)))
}

// randomBatch returns sorted changes, and makes them in state too.
func randomBatch(rng *rand.Rand, state map[string]string) (batch record.Batch) {
	keys := make(map[string]bool)
	for range rng.IntN(3000) {
		keys[randomKey(rng)] = true
	}
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		if rng.IntN(3) == 0 {
			delete(state, key)
			batch.Delete([]byte(key))
		} else {
			state[key] = strings.Repeat(fmt.Sprint(rng.Int()), rng.IntN(12))
			batch.Put([]byte(key), []byte(state[key]))
		}
	}
	return batch
}

func contents(s variant.Store) (map[string]string, error) {
	state := make(map[string]string)
	return state, s.Scan(nil, nil, func(key, value []byte) bool {
		state[string(key)] = string(value)
		return true
	})
}

// lookUp finds keys of the namespace in one search.
func lookUp(t *testing.T, s *store, keys ...string) []lookup {
	t.Helper()
	var search search
	lookups := make([]lookup, len(keys))
	for i, key := range keys {
		k := recordKey{key[0], keyNumber([]byte(key)), key[prefixBytes:]}
		lookups[i] = lookup{recordKey: k, hash: k.secretHash()}
		search.add(&lookups[i], s.recency)
	}
	_, err := search.run(s, nil)
	must(t, err)
	return lookups
}

func checkLookups(t *testing.T, s *store, rng *rand.Rand, state map[string]string) {
	t.Helper()
	var keys []string
	for len(keys) < 500 {
		if key := randomKey(rng); !isLive([]byte(key)) {
			keys = append(keys, key)
		}
	}
	for i, l := range lookUp(t, s, keys...) {
		if want, exists := state[keys[i]]; string(l.value) != want || exists != (l.found == present) {
			t.Fatalf("%q has %q, %v; want %q, %v", keys[i], l.value, l.found == present, want, exists)
		}
	}
}

func TestRecordsSurviveMergesAndReopening(t *testing.T) {
	dir, rng, state := t.TempDir(), rand.New(rand.NewPCG(1, 2)), make(map[string]string)
	s := openSmall(t, dir)
	for checkpoint := uint64(1); checkpoint <= 120; checkpoint++ {
		must(t, s.Apply(checkpoint, randomBatch(rng, state)))
		checkLookups(t, s, rng, state)
		if checkpoint%40 == 0 {
			must(t, s.Flush())
			must(t, s.Close())
			s = openSmall(t, dir)
		}
		if checkpoint%10 == 0 {
			got, err := contents(s)
			if must(t, err); !maps.Equal(got, state) {
				t.Fatalf("checkpoint %d: a scan differs from what was applied", checkpoint)
			}
		}
	}
}

func TestDamageIsReportedOrHarmless(t *testing.T) {
	dir, rng, state := t.TempDir(), rand.New(rand.NewPCG(3, 4)), make(map[string]string)
	s := openSmall(t, dir)
	must(t, s.Apply(1, randomBatch(rng, state)))
	must(t, s.Flush())
	must(t, s.Close())

	paths, err := filepath.Glob(filepath.Join(dir, "*"+fileSuffix))
	must(t, err)
	reported := 0
	for _, path := range paths {
		whole, err := os.ReadFile(path)
		must(t, err)
		// A damaged meta page makes bbolt fall back to the other, so those are included.
		for at := 0; at < len(whole); at += 1021 {
			damaged := slices.Clone(whole)
			damaged[at] ^= 0x10
			must(t, os.WriteFile(path, damaged, 0o600))
			if got, err := reopenAndRead(dir); errors.Is(err, variant.ErrCorrupt) {
				reported++
			} else if err != nil || !maps.Equal(got, state) {
				t.Fatalf("byte %d of %s: wrong records, or error %v", at, path, err)
			}
		}
		must(t, os.WriteFile(path, whole, 0o600))
	}
	if reported == 0 {
		t.Fatal("no damage was reported")
	}
}

func reopenAndRead(dir string) (map[string]string, error) {
	s, err := Open(variant.Options{Dir: dir, MemoryBytes: 8 << 20})
	if err != nil {
		return nil, err
	}
	state, err := contents(s)
	return state, errors.Join(err, s.Close())
}

func TestIndexesStayWithinTheirShare(t *testing.T) {
	const records = 60_000
	s := openSmall(t, t.TempDir())
	// Names that differ only at their ends, and a block for every few, make large indexes.
	key := func(i int) []byte { return appendKey(nil, tableEntry, 1, fmt.Sprintf("%0200d", i)) }
	value := make([]byte, 250)
	for first := 0; first < records; first += records / 20 {
		var batch record.Batch
		for i := range records / 20 {
			batch.Put(key(first+i), value)
		}
		must(t, s.Load(batch))
	}
	must(t, s.Flush())

	v := s.pin()
	defer s.unpin(v)
	resident, total := 0, 0
	for _, r := range v.disk {
		for _, segment := range r.segments {
			body, err := segment.load()
			must(t, err)
			if total += len(body.index); segment.body.Load() != nil {
				resident += len(body.index)
			}
		}
	}
	if most := s.memoryBytes/100*residentPercent - hugePageBytes + segmentBytes/4; resident > most || total < most {
		t.Fatalf("%d of %d bytes of indexes are resident, where %d may be", resident, total, most)
	}
	for i := 0; i < records; i += 499 {
		if lookUp(t, s, string(key(i)))[0].found != present {
			t.Fatalf("record %d is missing", i)
		}
	}
}
