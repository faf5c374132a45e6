package store

import (
	"errors"
	"flag"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"
)

var memoryFlag = flag.Int64("memory", 1<<30, "the bytes of memory of BenchmarkLargeStore")

// The ways in which a store is filled. Each returns its last checkpoint.

func fillByImport(b *testing.B, s *Store, files int) uint64 {
	const filesInBatch = 50_000
	for from := 0; from < files; from += filesInBatch {
		must(b, s.Load(entries(from, from+filesInBatch, 1)))
	}
	return 0
}

// fillByResync has 40 lanes of up to 64 ranges under way, as over a slow link.
func fillByResync(b *testing.B, s *Store, files int) (checkpoint uint64) {
	const filesInRange, mostLanes, longestLane = 4000, 40, 64
	random := rand.New(rand.NewPCG(1, 1))
	type lane struct{ from, to int }
	var lanes []lane
	for next := 0; next < files || len(lanes) > 0; {
		for next < files && len(lanes) < mostLanes {
			to := min(files, next+filesInRange*(2+random.IntN(longestLane-1)))
			lanes = append(lanes, lane{next, to})
			next = to
		}
		l := lanes[0]
		lanes = lanes[1:]
		must(b, s.Load(entries(l.from, l.from+filesInRange, 1)))
		l.from += filesInRange
		if l.from < l.to {
			lanes = append(lanes, l)
		}
		if random.IntN(mostLanes) == 0 {
			checkpoint++
			must(b, s.Apply(checkpoint, nil))
		}
	}
	return checkpoint
}

// fillByCheckpoints applies what an absence has left, as fast as it can. Each is spread over all keys.
func fillByCheckpoints(b *testing.B, s *Store, files int) uint64 {
	const filesInCheckpoint = 20_000
	checkpoints := files / filesInCheckpoint
	for checkpoint := range checkpoints {
		must(b, s.Apply(uint64(checkpoint+1), entries(checkpoint, files, checkpoints)))
	}
	return uint64(checkpoints)
}

// BenchmarkLargeStore reports what a store costs to hold and to open, right after it was filled.
func BenchmarkLargeStore(b *testing.B) {
	for name, fill := range map[string]func(*testing.B, *Store, int) uint64{"import": fillByImport, "resync": fillByResync, "absence": fillByCheckpoints} {
		b.Run(name, func(b *testing.B) {
			options := newOptions(b, *memoryFlag)
			s := open(b, options)
			began := time.Now()
			must(b, errors.Join(s.Apply(fill(b, s, *filesFlag)+1, nil), s.Flush(), s.Close()))
			b.ReportMetric(time.Since(began).Seconds(), "s/fill")

			heap := liveHeap()
			began = time.Now()
			s = open(b, options)
			defer s.Close()
			b.ReportMetric(time.Since(began).Seconds()*1000, "ms/open")
			b.ReportMetric((liveHeap()-heap)/(1<<20), "MiB/heap")
			descriptors, _ := os.ReadDir("/proc/self/fd")
			b.ReportMetric(float64(len(descriptors)), "descriptors")
			var files, bytes float64
			must(b, filepath.Walk(options.Dir, func(_ string, info fs.FileInfo, err error) error {
				if err == nil && !info.IsDir() {
					files++
					bytes += float64(info.Size())
				}
				return err
			}))
			b.ReportMetric(files, "files")
			b.ReportMetric(bytes/(1<<20), "MiB/disk")
		})
	}
}

func liveHeap() float64 {
	// The second collection empties the pools.
	runtime.GC()
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}
