package btree

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"runtime/metrics"
	"sync"
	"testing"
	"time"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/daemon/background"
	"ledgerline/internal/daemon/pagecache"
)

var (
	scaleFiles  = flag.Int("scale.files", 1_000_000, "the files of BenchmarkScale")
	scaleMemory = flag.Int64("scale.memory", 256<<20, "the memory of its store, in bytes")
)

// A tower is a store that BenchmarkScale fills with records of the usual sizes.
type tower struct {
	variant.Store
	options    variant.Options
	writer     heldWriter
	checkpoint uint64
	random     *rand.Rand
	peakBytes  uint64
}

// A heldWriter changes no file while it is held.
type heldWriter struct {
	background.Writer
	held sync.RWMutex
}

func (w *heldWriter) WriteAt(f variant.Writable, data []byte, offset int64) error {
	w.held.RLock()
	defer w.held.RUnlock()
	return w.Writer.WriteAt(f, data, offset)
}

func (w *heldWriter) InTurn(work func() error) error {
	w.held.RLock()
	defer w.held.RUnlock()
	return w.Writer.InTurn(work)
}

const filesPerDirectory = 32

func numberedKey(table byte, number int) []byte {
	return binary.BigEndian.AppendUint64([]byte{table}, uint64(number))
}

func entryKey(file int) []byte {
	return fmt.Appendf(numberedKey('e', file/filesPerDirectory), "%02d-%016x", file%filesPerDirectory, uint64(file)*0x9e3779b97f4a7c15)
}

func (t *tower) value(bytes int) (value []byte) {
	for len(value) < bytes {
		value = binary.BigEndian.AppendUint64(value, t.random.Uint64())
	}
	return value[:bytes]
}

func liveBytes() uint64 {
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

// fill loads so many files at a time, taking turns among some ranges of them.
func (t *tower) fill(lanes, filesAtOnce int) {
	laneFiles := *scaleFiles / lanes
	for done := 0; done < laneFiles; done += filesAtOnce {
		for lane := range lanes {
			var directories, entries, backlinks record.Batch
			for file := lane*laneFiles + done; file < lane*laneFiles+min(done+filesAtOnce, laneFiles); file++ {
				if file%filesPerDirectory == 0 {
					directories.Put(numberedKey('d', file/filesPerDirectory), t.value(56))
				}
				entries.Put(entryKey(file), t.value(40))
				backlinks.Put(numberedKey('p', file), t.value(8))
			}
			for _, batch := range []record.Batch{directories, entries, backlinks} {
				must(0, t.Load(batch))
			}
			t.peakBytes = max(t.peakBytes, liveBytes())
		}
	}
}

func (t *tower) apply(changes record.Batch) {
	t.checkpoint++
	must(0, t.Apply(t.checkpoint, changes.Sorted()))
	t.peakBytes = max(t.peakBytes, liveBytes())
}

// catchUp changes as many files as there are, at random, with no pause.
func (t *tower) catchUp() {
	const filesAtOnce = 10_000
	for range *scaleFiles / filesAtOnce {
		var changes record.Batch
		for range filesAtOnce {
			changes.Put(entryKey(t.random.IntN(*scaleFiles)), t.value(40))
		}
		t.apply(changes)
	}
}

// deleteMost leaves only the last entry, and times the search for it.
func (t *tower) deleteMost() {
	var changes record.Batch
	for file := range *scaleFiles - 1 {
		changes.Delete(entryKey(file))
		if len(changes) > 1<<20 || file == *scaleFiles-2 {
			t.apply(changes)
			changes = nil
		}
	}
	began := time.Now()
	must(0, t.Scan([]byte{'e'}, nil, func(_, _ []byte) bool { return false }))
	fmt.Printf("the first record after the deletions: %v\n", time.Since(began).Round(time.Microsecond))
}

// measure opens the store again after some work.
func (t *tower) measure(name string, work func()) {
	runtime.GC()
	t.peakBytes = 0
	began := time.Now()
	work()
	t.apply(nil)
	must(0, t.Flush())
	took := time.Since(began)
	descriptors := len(must(os.ReadDir("/proc/self/fd")))
	// Close would drain, and so make the next Open easier than a crash does.
	crashed := t.options.Dir + "-"
	t.writer.held.Lock()
	must(0, os.CopyFS(crashed, os.DirFS(t.options.Dir)))
	t.writer.held.Unlock()
	must(0, t.Close())
	must(0, os.RemoveAll(t.options.Dir))
	began = time.Now()
	t.open(crashed)
	opening := time.Since(began)
	runtime.GC()
	runtime.GC()
	fmt.Printf("%-9s %6.1f s, %d descriptors, %4d MiB live at most; opens in %5.0f ms, with %5.1f MiB live and %d MiB on disk\n", name, took.Seconds(),
		descriptors, t.peakBytes>>20, opening.Seconds()*1000, float64(liveBytes())/(1<<20), must(os.Stat(filepath.Join(crashed, "leaves"))).Size()>>20)
}

func (t *tower) open(dir string) {
	t.Store = nil
	t.options = variant.Options{Dir: dir, MemoryBytes: *scaleMemory, Reader: pagecache.New(dir), Writer: &t.writer}
	t.Store = must(Open(t.options))
}

// BenchmarkScale prints what a store holds, and how long it takes to open, after each way of filling it.
func BenchmarkScale(b *testing.B) {
	defer func() {
		// A benchmark that panics may be reported as passed.
		if failure := recover(); failure != nil {
			b.Fatal(failure)
		}
	}()
	t := &tower{random: rand.New(rand.NewPCG(1, 1))}
	t.open(b.TempDir())
	t.measure("import", func() { t.fill(1, 65536) })
	must(0, t.Close())
	must(0, os.RemoveAll(t.options.Dir))
	t.open(b.TempDir())
	t.measure("resync", func() { t.fill(8, 512) })
	t.measure("absence", t.catchUp)
	t.measure("deletions", t.deleteMost)
	must(0, t.Close())
}
