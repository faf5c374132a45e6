package sqlite

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant"
)

// BenchmarkStore measures the store alone, on ten million records of an inode's size.
func BenchmarkStore(b *testing.B) {
	const records, perBatch = 10_000_000, 25_000
	rng, value := rand.New(rand.NewPCG(5, 5)), make([]byte, 61)
	key := make(encoder, 0, groupBytes)
	batchOf := func(number func(i int) uint64) (batch record.Batch) {
		numbers := make([]uint64, perBatch)
		for i := range numbers {
			numbers[i] = number(i)
		}
		slices.Sort(numbers)
		for _, n := range slices.Compact(numbers) {
			batch.Put(key.key(tableInode, n, ""), value)
		}
		return batch
	}
	opened, err := Open(variant.Options{Dir: b.TempDir(), MemoryBytes: 2 << 30})
	must(b, err)
	defer opened.Close()
	s, began := opened.(*store), time.Now()
	for first := 0; first < records; first += perBatch {
		must(b, s.Load(batchOf(func(i int) uint64 { return uint64(first + i) })))
	}
	must(b, s.Flush())
	b.Logf("loaded %.0f records/s", records/time.Since(began).Seconds())

	b.Run("scan", func(b *testing.B) {
		for b.Loop() {
			must(b, s.Scan(nil, nil, func(_, _ []byte) bool { return true }))
		}
		b.ReportMetric(float64(b.N)*records/b.Elapsed().Seconds(), "records/s")
	})
	b.Run("scatter", func(b *testing.B) {
		for b.Loop() {
			must(b, s.Apply(s.applied+1, batchOf(func(int) uint64 { return rng.Uint64N(records) })))
		}
		b.ReportMetric(float64(b.N)*perBatch/b.Elapsed().Seconds(), "records/s")
	})
	b.Run("get", func(b *testing.B) {
		b.RunParallel(func(turns *testing.PB) {
			var scratch search
			for key := make(encoder, 0, groupBytes); turns.Next(); {
				v := s.acquire()
				_, exists, err := v.get(nil, key.key(tableInode, rand.Uint64N(records), ""), &scratch)
				if v.release(); !exists {
					b.Error("a record is missing: ", err)
				}
			}
		})
	})
}
