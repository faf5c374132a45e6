package pagelog

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/daemon/background"
	"ledgerline/internal/daemon/pagecache"
	"ledgerline/meta"
)

var filesFlag = flag.Int("standby.files", 5_000_000, "the files that BenchmarkStandby and BenchmarkAtSize load")

// BenchmarkStandby measures what the gate does not: a resync in each direction, and checkpoints that change files drawn evenly.
func BenchmarkStandby(b *testing.B) {
	const batchFiles, checkpointWrites, checkpoints = 40_000, 21_000, 20
	check := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	dir := b.TempDir()
	reader := pagecache.New(dir)
	// Memory is to the files as 4 GB are to 200 million.
	s, err := Open(variant.Options{Dir: dir, MemoryBytes: 20 * int64(*filesFlag), Reader: reader, Writer: background.Alone()})
	check(err)

	var loading time.Duration
	timed := func(total *time.Duration, work func() error) time.Duration {
		began := time.Now()
		check(work())
		*total += time.Since(began)
		return time.Since(began)
	}
	for _, table := range []struct {
		key   func(int) []byte
		value []byte
	}{{entryKey, usualNode}, {backlinkKey, nil}} {
		for first := 0; first < *filesFlag; first += batchFiles {
			batch := make(record.Batch, 0, 100*batchFiles)
			for file := first; file < min(first+batchFiles, *filesFlag); file++ {
				batch.Put(table.key(file), table.value)
			}
			timed(&loading, func() error { return s.Load(batch) })
		}
	}
	timed(&loading, s.Flush)
	b.ReportMetric(float64(*filesFlag)/loading.Seconds(), "loaded-files/s")

	var scanning time.Duration
	timed(&scanning, func() error { return s.Scan(nil, nil, func(_, _ []byte) bool { return true }) })
	b.ReportMetric(float64(*filesFlag)/scanning.Seconds(), "scanned-files/s")

	random := rand.New(rand.NewPCG(1, 1))
	var applying, longest time.Duration
	began := time.Now()
	for checkpoint := range uint64(checkpoints) {
		var batch record.Batch
		for range checkpointWrites {
			batch.Put(entryKey(random.IntN(*filesFlag)), usualNode)
		}
		batch = batch.Sorted()
		longest = max(longest, timed(&applying, func() error { return s.Apply(checkpoint+1, batch) }))
	}
	b.ReportMetric(checkpoints*checkpointWrites/time.Since(began).Seconds(), "writes/s")
	b.ReportMetric(longest.Seconds()*1000, "longest-apply-ms")
	b.ReportMetric(0, "ns/op")
	check(s.Close())
}

// BenchmarkFullestStart starts a machine on a standby whose sessions, handles, leases and retry records are all at their limits.
func BenchmarkFullestStart(b *testing.B) {
	dir := b.TempDir()
	s, err := Open(variant.Options{Dir: dir, MemoryBytes: 4 << 30, Reader: pagecache.New(dir), Writer: background.Alone()})
	if err != nil {
		b.Fatal(err)
	}
	defer s.Close()
	key := func(table byte, number int) []byte {
		return binary.BigEndian.AppendUint64([]byte{table}, uint64(number))
	}
	numbers := func(values ...int) (encoded []byte) {
		for _, value := range values {
			encoded = binary.AppendUvarint(encoded, uint64(value))
		}
		return encoded
	}
	const sessions, deadline = meta.MaxSessions, 1 << 20
	var batch record.Batch
	for i := range meta.MaxHandles {
		batch.Put(append(key('h', 1+i%sessions), key(0, i)[1:]...), append(numbers(i, int(meta.Read), 1), "a name of usual length"...))
	}
	for i := range meta.MaxLeases {
		batch.Put(key('l', 1+sessions+i), numbers(i, 1+i%sessions, int(meta.Shared), deadline+i%60_000))
	}
	for i := range meta.MaxRetries {
		batch.Put(append(key('r', 1+i%sessions), 0, byte(i/sessions)), make([]byte, 80))
	}
	for i := range sessions {
		batch.Put(key('s', 1+i), append(fmt.Appendf(nil, "\x06%06d", i/10), numbers(60_000, deadline, 0)...))
	}
	err = s.Load(batch.Sorted())
	for err == nil && b.Loop() {
		var machine variant.Machine
		machine, err = s.Start(0, 0)
		b.StopTimer()
		if err == nil {
			machine.Stop()
			began := time.Now()
			err = s.Apply(1, nil)
			b.ReportMetric(time.Since(began).Seconds()*1000, "ms-to-stand-by-again")
		}
		b.StartTimer()
	}
	if err != nil {
		b.Fatal(err)
	}
}
