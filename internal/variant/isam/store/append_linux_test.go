package store

import (
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/daemon/background"
	"ledgerline/internal/daemon/pagecache"
)

// BenchmarkAppend gives the whole process's processor time for a small batch, since much of it may be another thread's.
func BenchmarkAppend(b *testing.B) {
	dir := b.TempDir()
	tables, err := Open(variant.Options{Dir: dir, MemoryBytes: 1 << 30, Reader: pagecache.New(dir), Writer: background.Alone()}, testSchema)
	if err != nil {
		b.Fatal(err)
	}
	defer tables.Close()
	random := rand.New(rand.NewPCG(3, 3))
	batches := make([]record.Batch, 64)
	for i := range batches {
		for range 200 {
			batches[i].Put(fmt.Appendf(nil, "%c%d", 'a'+random.IntN(26), random.IntN(200)), make([]byte, 60))
		}
		batches[i] = batches[i].Sorted()
	}
	before := processorTime(b)
	for i := 0; b.Loop(); i++ {
		err = tables.Append(uint64(i+1), batches[i%len(batches)])
		if err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(processorTime(b)-before)/float64(b.N), "cpu-ns/op")
}

func processorTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	if err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
