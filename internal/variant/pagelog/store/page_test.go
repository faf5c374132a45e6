package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant/pagelog/text"
)

// Keys of few letters are often prefixes and echoes of each other, and the long ones need lengths of two bytes.
func TestOpenFindsTheFirstKeyAtOrAboveOne(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var c cursor
	for range 500 {
		stem := strings.Repeat("e", 1+random.IntN(2)*random.IntN(200))
		drawKey := func() string {
			key := []byte(stem)
			for range random.IntN(12) {
				key = append(key, "\x00aaa\xff"[random.IntN(5)])
			}
			return string(key)
		}
		keys := make([]string, random.IntN(70))
		for i := range keys {
			keys[i] = drawKey()
		}
		slices.Sort(keys)
		keys = slices.Compact(keys)
		encoded, _ := appendPage(nil, "", "", fitAll(len(keys)), func(i int) (string, string) { return keys[i], keys[i] })
		p := page(encoded)
		starts := append([]string{"", "f"}, keys...)
		for range 30 {
			starts = append(starts, drawKey())
		}
		for _, start := range starts {
			first, _ := slices.BinarySearch(keys, start)
			c.open(p, start)
			for _, want := range keys[first:] {
				if text.Of(c.key) != want || c.stored != want {
					t.Fatalf("from %q, the cursor is at %q with %q instead of %q", start, c.key, c.stored, want)
				}
				c.next()
			}
			if len(c.key) > 0 {
				t.Fatalf("from %q, the cursor finds %q after the last key", start, c.key)
			}
		}
	}
}

// BenchmarkLookInMemory looks in cached pages that lie in the processor's cache, and in far more than fit there.
func BenchmarkLookInMemory(b *testing.B) {
	for _, files := range []int{2_000, 1_000_000} {
		b.Run(fmt.Sprint(files), func(b *testing.B) { benchmarkLookups(b, files) })
	}
}

func benchmarkLookups(b *testing.B, files int) {
	check := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	disk := newMemoryDisk()
	s, err := Open(Options{Disk: disk, Reader: memoryReader{disk}, MemoryBytes: 4 << 30, Filtered: "d", Favoured: "d"})
	check(err)
	random := rand.New(rand.NewPCG(1, 1))
	keys := make([]string, files)
	for i := range keys {
		keys[i] = fmt.Sprintf("d%08d%016x.parquet", i/100, random.Uint64())
	}
	slices.Sort(keys)
	var batch record.Batch
	for _, key := range keys {
		batch.Put([]byte(key), make([]byte, 45))
	}
	check(s.Load(batch))
	check(s.Flush())
	var values text.Arena
	r := s.NewReader(&values)
	for _, key := range keys {
		r.Get(key)
	}
	// The keys to look up lie in a row, so that reading them costs no misses.
	random.Shuffle(files, func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	for i := range keys {
		keys[i] = values.Copy(keys[i])
	}
	lookups := make([]Lookup, 50)
	var took []time.Duration
	for next := 0; b.Loop(); {
		for i := range lookups {
			lookups[i] = Lookup{Key: keys[next%files]}
			next++
		}
		began := time.Now()
		r.Fetch(lookups)
		took = append(took, time.Since(began))
		if lookups[0].Value == "" {
			b.Fatal("a record is missing")
		}
	}
	// The median leaves out the batches during which another program had the processor.
	slices.Sort(took)
	b.ReportMetric(float64(took[len(took)/2])/float64(len(lookups)), "ns/lookup")
	check(s.Close())
}
