package isam

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/daemon/background"
	"ledgerline/internal/daemon/pagecache"
	"ledgerline/internal/variant/isam/field"
	"ledgerline/meta"
)

var (
	sizeFiles  = flag.Int("files", 1_000_000, "how many files BenchmarkSize stores")
	sizeMemory = flag.Int64("memory", 2<<30, "the bytes of memory that BenchmarkSize gives a store")
)

const filesInDirectory = 100

func putEntry(to *record.Batch, file int, version uint64) {
	random := rand.NewPCG(uint64(file), version)
	var node field.Writer
	node.Byte(byte(meta.TypeFile))
	for _, number := range []uint64{1, uint64(file) + 2, version, 0o644, 1000, 1000, random.Uint64() >> 40, 1<<61 + uint64(file)<<20, 0, 0} {
		node.Uint(number)
	}
	for range len(meta.Digest{}) / 8 {
		node.Be64(random.Uint64())
	}
	to.Put(appendPlace([]byte{field.Entries}, file), node)
}

func putBacklink(to *record.Batch, file int) {
	to.Put(appendPlace(binary.BigEndian.AppendUint64([]byte{field.Backlinks}, uint64(file)+2), file), []byte{})
}

func appendPlace(key []byte, file int) []byte {
	return fmt.Appendf(binary.BigEndian.AppendUint64(key, uint64(file/filesInDirectory)+2), "scan-%010d.tif", file)
}

// load gives a store both tables in pieces of so many files. Each of some lanes takes a stretch of the keys, as in a resync.
func load(b *testing.B, s variant.Store, piece, lanes int) {
	stretch := *sizeFiles / lanes
	for _, put := range []func(*record.Batch, int){func(to *record.Batch, file int) { putEntry(to, file, 0) }, putBacklink} {
		for from := 0; from < stretch; from += piece {
			for lane := range lanes {
				var batch record.Batch
				for file := from; file < min(from+piece, stretch); file++ {
					put(&batch, lane*stretch+file)
				}
				check(b, s.Load(batch))
			}
		}
	}
}

// BenchmarkSize reports what a store of many files takes as it is filled in several ways, and as it is opened again.
func BenchmarkSize(b *testing.B) {
	for name, fill := range map[string]func(*testing.B, variant.Store){
		"import":       func(b *testing.B, s variant.Store) { load(b, s, 60_000, 1) },
		"small pieces": func(b *testing.B, s variant.Store) { load(b, s, 100, 40) },
		"long absence": func(b *testing.B, s variant.Store) {
			load(b, s, 60_000, 1)
			const changes = 10_000
			for number := range *sizeFiles / changes {
				var batch record.Batch
				for range changes {
					putEntry(&batch, rand.IntN(*sizeFiles), uint64(number)+1)
				}
				check(b, s.Apply(uint64(number)+1, batch.Sorted()))
			}
		},
	} {
		b.Run(name, func(b *testing.B) {
			dir := b.TempDir()
			options := variant.Options{Dir: dir, MemoryBytes: *sizeMemory, Reader: pagecache.New(dir), Writer: background.Alone()}
			var s variant.Store
			open := func() {
				var err error
				s, err = Open(options)
				check(b, err)
			}
			measure(b, "fill", func() {
				open()
				fill(b, s)
				check(b, s.Flush())
			})
			// The first is left as a kill would leave it.
			killed := s
			defer killed.Close()
			measure(b, "open", open)
			defer s.Close()
			pages, err := os.Stat(filepath.Join(dir, "pages"))
			check(b, err)
			b.ReportMetric(float64(pages.Size())/1e6, "disk-MB")
		})
	}
}

// BenchmarkFirstListing removes all but the last of a directory's files, with a checkpoint after each 10,000, and lists it once.
func BenchmarkFirstListing(b *testing.B) {
	for _, files := range []int{10_000, 100_000, 1_000_000} {
		b.Run(fmt.Sprint(files), func(b *testing.B) {
			dir := b.TempDir()
			s, err := Open(variant.Options{Dir: dir, MemoryBytes: *sizeMemory, Reader: pagecache.New(dir), Writer: background.Alone()})
			check(b, err)
			defer s.Close()
			machine, err := s.Start(0, 0)
			check(b, err)
			defer machine.Stop()
			round := variant.Round{Rules: meta.NewestRules}
			var unstored record.Batch
			run := func(op meta.Op, from, to int) variant.View {
				round.Number, round.Writes = round.Number+1, nil
				for file := from; file < to; file++ {
					round.Writes = append(round.Writes, meta.Call{Request: meta.Request{Op: op, Path: fmt.Sprintf("%08d", file)}})
				}
				var results variant.Results
				view, err := machine.Apply(new(round), nil, 0, &results)
				check(b, err)
				unstored = append(unstored, results.Changes...)
				return view
			}
			run(meta.OpCreate, files, files+1).Release()
			for _, op := range []meta.Op{meta.OpCreate, meta.OpUnlink} {
				for from := 0; from < files; from += 1000 {
					if from%10_000 == 0 {
						check(b, s.Apply(round.Number, unstored.Sorted()))
						machine.Stored(round.Number)
						unstored = nil
					}
					run(op, from, from+1000).Release()
				}
			}
			view := run(meta.OpCreate, 0, 0)
			defer view.Release()
			for _, name := range []string{"first-ms", "second-ms"} {
				began := time.Now()
				_, err = view.Read(&meta.Call{Request: meta.Request{Op: meta.OpList}}, nil, 0, nil)
				check(b, err)
				b.ReportMetric(time.Since(began).Seconds()*1000, name)
			}
		})
	}
}

// measure reports the time of some work, and the descriptors and live memory that it has added.
func measure(b *testing.B, name string, work func()) {
	take := func() (heap, descriptors, cpu float64) {
		var usage syscall.Rusage
		check(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		open, _ := os.ReadDir("/proc/self/fd")
		runtime.GC()
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc), float64(len(open)), float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e9
	}
	heap, descriptors, cpu := take()
	began := time.Now()
	work()
	b.ReportMetric(time.Since(began).Seconds(), name+"-s")
	heapAfter, descriptorsAfter, cpuAfter := take()
	b.ReportMetric((heapAfter-heap)/1e6, name+"-MB")
	b.ReportMetric(descriptorsAfter-descriptors, name+"-fds")
	b.ReportMetric(cpuAfter-cpu, name+"-cpu-s")
}
