package pagelog

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/daemon/background"
	"ledgerline/internal/daemon/pagecache"
	"ledgerline/meta"
)

const filesInDirectory = 100

var usualNode = make([]byte, 57)

func entryKey(file int) []byte {
	key := binary.BigEndian.AppendUint64([]byte{'e'}, uint64(file/filesInDirectory))
	return fmt.Appendf(key, "%02d-a-name-of-usual-length", file%filesInDirectory)
}

func backlinkKey(file int) []byte {
	return append(append(binary.BigEndian.AppendUint64([]byte{'p'}, uint64(file)), entryKey(file)[1:13]...), '/')
}

// filesFrom returns the entries and the backlinks of some files.
func filesFrom(first, count int) (entries, backlinks record.Batch) {
	for file := first; file < first+count; file++ {
		entries.Put(entryKey(file), usualNode)
		backlinks.Put(backlinkKey(file), nil)
	}
	return entries, backlinks
}

// sizedStore is a store that a benchmark fills.
type sizedStore struct {
	*testing.B
	variant.Store
	checkpoint uint64
}

func (s *sizedStore) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *sizedStore) apply(changes record.Batch) {
	s.checkpoint++
	s.must(s.Apply(s.checkpoint, changes))
}

// load takes the files in pieces. Unless flushEvery is 0, it takes those in any order, and flushes after so many.
func (s *sizedStore) load(pieceFiles, flushEvery int) {
	for i, drawn := range rand.New(rand.NewPCG(1, 1)).Perm(*filesFlag / pieceFiles) {
		if flushEvery == 0 {
			drawn = i
		}
		entries, backlinks := filesFrom(drawn*pieceFiles, pieceFiles)
		s.must(s.Load(entries))
		s.must(s.Load(backlinks))
		if flushEvery != 0 && i%flushEvery == 0 {
			s.apply(nil)
			s.must(s.Flush())
		}
	}
}

// watchHeap returns the most that was alive after a collection, when its result is called.
func watchHeap() (peakMiB func() float64) {
	var isOver atomic.Bool
	peak := make(chan float64)
	go func() {
		most := 0.0
		for ; !isOver.Load(); time.Sleep(time.Millisecond) {
			most = max(most, liveMiB())
		}
		peak <- most
	}()
	return func() float64 {
		isOver.Store(true)
		return <-peak
	}
}

func liveMiB() float64 {
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(sample)
	return float64(sample[0].Value.Uint64()) / (1 << 20)
}

func restingMiB() float64 {
	runtime.GC()
	runtime.GC() // pools last for two
	return liveMiB()
}

// BenchmarkAtSize measures a store's files, its memory and its time to open, after each way of filling it.
func BenchmarkAtSize(b *testing.B) {
	const checkpointFiles = 20_000
	for name, fill := range map[string]func(*sizedStore){
		"import": func(s *sizedStore) { s.load(50_000, 0) },
		"resync": func(s *sizedStore) { s.load(500, 4) },
		"absence": func(s *sizedStore) {
			for first := 0; first < *filesFlag; first += checkpointFiles {
				entries, backlinks := filesFrom(first, checkpointFiles)
				s.apply(append(entries, backlinks...))
			}
		},
		"scattered": func(s *sizedStore) {
			s.load(50_000, 0)
			for range *filesFlag / 4 / checkpointFiles {
				var changes record.Batch
				for range checkpointFiles {
					changes.Put(entryKey(rand.IntN(*filesFlag)), usualNode)
				}
				s.apply(changes.Sorted())
			}
		},
	} {
		b.Run(name, func(b *testing.B) { measureAtSize(b, fill) })
	}
}

func measureAtSize(b *testing.B, fill func(*sizedStore)) {
	defer debug.SetGCPercent(debug.SetGCPercent(25))
	dir := b.TempDir()
	s := &sizedStore{B: b}
	open := func() (err error) {
		// Memory is to the files as 4 GB are to 200 million.
		memoryBytes := max(20*int64(*filesFlag), 256<<20)
		s.Store, err = Open(variant.Options{Dir: dir, MemoryBytes: memoryBytes, Reader: pagecache.New(dir), Writer: background.Alone()})
		return err
	}
	restingMiB()
	s.must(open())
	began, peak := time.Now(), watchHeap()
	fill(s)
	s.must(s.Flush())
	b.ReportMetric(time.Since(began).Seconds(), "s-to-fill")
	b.ReportMetric(peak(), "MiB-filling")
	b.ReportMetric(restingMiB(), "MiB-filled")
	files, err := os.ReadDir(dir)
	s.must(err)
	b.ReportMetric(float64(len(files)), "files")
	s.must(s.Close())
	s.Store = nil
	restingMiB()
	began, peak = time.Now(), watchHeap()
	s.must(open())
	b.ReportMetric(time.Since(began).Seconds(), "s-to-open")
	b.ReportMetric(peak(), "MiB-opening")
	b.ReportMetric(restingMiB(), "MiB-opened")
	b.ReportMetric(0, "ns/op")
	s.must(s.Close())
}

// BenchmarkFirstListing lists a directory whose files have just been removed, with a checkpoint after every so many removals.
func BenchmarkFirstListing(b *testing.B) {
	const roundWrites = 1000
	for _, checkpointWrites := range []int{30_000, 300_000} {
		b.Run(fmt.Sprint(checkpointWrites), func(b *testing.B) {
			dir := b.TempDir()
			opened, err := Open(variant.Options{Dir: dir, MemoryBytes: 2 << 30, Reader: pagecache.New(dir), Writer: background.Alone()})
			s := &sizedStore{B: b, Store: opened}
			s.must(err)
			machine, err := s.Start(0, 0)
			s.must(err)
			var unstored record.Batch
			round := variant.Round{Rules: meta.NewestRules}
			run := func() variant.View {
				round.Number++
				var results variant.Results
				view, err := machine.Apply(&round, nil, 0, &results)
				s.must(err)
				unstored = append(unstored, results.Changes...)
				round.Writes = nil
				return view
			}
			round.Writes = []meta.Call{{Request: meta.Request{Op: meta.OpCreate, Path: "the last"}}}
			for _, op := range []meta.Op{meta.OpCreate, meta.OpUnlink} {
				for file := range *filesFlag {
					if len(round.Writes) == roundWrites {
						run().Release()
					}
					if file%checkpointWrites == 0 {
						s.apply(unstored.Sorted())
						machine.Stored(round.Number)
						unstored = nil
					}
					round.Writes = append(round.Writes, meta.Call{Request: meta.Request{Op: op, Path: fmt.Sprintf("%09d-a-name", file)}})
				}
			}
			view := run()
			for _, unit := range []string{"ms-first", "ms-second"} {
				began := time.Now()
				_, err = view.Read(&meta.Call{Request: meta.Request{Op: meta.OpList}}, nil, 0, nil)
				b.ReportMetric(time.Since(began).Seconds()*1000, unit)
				s.must(err)
			}
			b.ReportMetric(0, "ns/op")
			view.Release()
			machine.Stop()
			s.must(s.Close())
		})
	}
}
