package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
)

// countingDevice counts what is written, and holds all work up while it is stalled.
type countingDevice struct {
	writtenBytes atomic.Int64
	pressure     atomic.Value
	mu           sync.Mutex
	stalled      chan struct{}
}

func (d *countingDevice) stall() (resume func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	stalled := make(chan struct{})
	d.stalled = stalled
	return func() { close(stalled) }
}

func (d *countingDevice) InTurn(work func() error) error {
	d.mu.Lock()
	stalled := d.stalled
	d.mu.Unlock()
	if stalled != nil {
		<-stalled
	}
	return work()
}

func (d *countingDevice) WriteAt(f variant.Writable, data []byte, offset int64) error {
	return d.InTurn(func() error {
		d.writtenBytes.Add(int64(len(data)))
		_, err := f.WriteAt(data, offset)
		return err
	})
}

func (d *countingDevice) Press(share float64) { d.pressure.Store(share) }

// timedRig runs in a bubble, where time passes only when the store has nothing left to do.
type timedRig struct {
	*Tables
	t       *testing.T
	dir     string
	device  *countingDevice
	folder  *forgetfulFolder
	random  *rand.Rand
	batches []record.Batch
}

func inBubble(t *testing.T, memoryBytes int64, run func(r *timedRig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &timedRig{t: t, dir: t.TempDir(), device: new(countingDevice), random: rand.New(rand.NewPCG(4, 4))}
		r.folder = newForgetfulFolder(r.dir)
		o := options(t, r.dir)
		o.MemoryBytes = memoryBytes
		o.Writer = r.device
		var err error
		r.Tables, err = openIn(r.folder, o, testSchema)
		check(t, err)
		defer func() { check(t, r.Close()) }()
		run(r)
	})
}

// scattered returns about 100 bytes for each of so many rows of a table.
func (r *timedRig) scattered(table byte, rows, keys int) (batch record.Batch) {
	for range rows {
		batch.Put(fmt.Appendf(nil, "%c%08d", table, r.random.IntN(keys)), bytes.Repeat([]byte{byte(len(r.batches))}, 90))
	}
	return batch.Sorted()
}

// second appends a checkpoint, lets a second pass, and returns what was written meanwhile.
func (r *timedRig) second(batch record.Batch) int {
	before := r.device.writtenBytes.Load()
	r.batches = append(r.batches, batch)
	check(r.t, r.Append(uint64(len(r.batches)), batch))
	time.Sleep(time.Second)
	synctest.Wait()
	oldest, _ := r.Marks()
	r.folder.promised.Store(oldest)
	return int(r.device.writtenBytes.Load() - before)
}

func (r *timedRig) lagSeconds() int {
	oldest, _ := r.Marks()
	return len(r.batches) - int(oldest)
}

func TestSavesAreAnEvenTrickleAndKeepTheMarkMoving(t *testing.T) {
	inBubble(t, 64<<20, func(r *timedRig) {
		r.second(r.scattered('e', 100_000, 1e6))
		check(t, r.Flush())
		var written []int
		appendedBytes := 0
		for range 100 {
			batch := r.scattered('e', 1000, 1e6)
			appendedBytes += len(batch)
			written = append(written, r.second(batch))
			if r.lagSeconds() > 40 {
				t.Fatalf("the oldest mark lags by %d s", r.lagSeconds())
			}
		}
		if most := slices.Max(written); most > 4*appendedBytes/len(written) {
			t.Errorf("one second wrote %d bytes, and a second brings %d", most, appendedBytes/len(written))
		}
		for range 55 {
			r.second(nil)
		}
		if r.lagSeconds() > 11 {
			t.Errorf("an idle store's oldest mark lags by %d s", r.lagSeconds())
		}
	})
}

func TestRowsThatAreSoonOverwrittenAreSeldomWritten(t *testing.T) {
	inBubble(t, 256<<20, func(r *timedRig) {
		const seconds, rows = 120, 1000
		writtenBytes := 0
		for range seconds {
			writtenBytes += r.second(r.scattered('r', rows, rows))
		}
		if writtenBytes > seconds/15*rows*100 {
			t.Errorf("%d rows took %d bytes in %d s", rows, writtenBytes, seconds)
		}
	})
}

func TestFastChangesAreSavedSooner(t *testing.T) {
	tables := &Tables{schema: testSchema, sectionBytes: 32 << 10}
	var batch record.Batch
	batch.Put([]byte("e1"), []byte("precious"))
	e := editionOf(newLayout())
	tables.add(e, batch, moment{})
	for appendedBytes, want := range map[int64]int{replayBytes / 2: 0, replayBytes: 1} {
		due := tables.due(e.sections, moment{elapsed: time.Second, appendedBytes: appendedBytes})
		if len(due) != want {
			t.Errorf("%d sections are due after %d bytes", len(due), appendedBytes)
		}
	}
}

func TestAStalledDeviceHoldsUpNothingUntilMemoryIsFull(t *testing.T) {
	inBubble(t, testMemoryBytes, func(r *timedRig) {
		resume := sync.OnceFunc(r.device.stall())
		defer resume()
		for !r.isFull(r.edition.Load()) {
			if r.device.pressure.Load() == 1.0 {
				t.Fatal("the store presses its hardest while it has room")
			}
			r.second(r.scattered('e', 1000, 1e6))
		}
		compare(t, r.Tables, r.batches)
		appended := make(chan error, 1)
		go func() { appended <- r.Append(0, nil) }()
		synctest.Wait()
		if len(appended) > 0 || r.device.pressure.Load() != 1.0 {
			t.Errorf("with full memory, %d calls returned and the pressure is %v", len(appended), r.device.pressure.Load())
		}
		resume()
		check(t, <-appended)
		check(t, r.Flush())
		if r.device.pressure.Load() != 0.0 {
			t.Errorf("the pressure stays at %v", r.device.pressure.Load())
		}
	})
}

// The marks here come from turns, which save some sections and not others, and never from Flush.
// Some passes are held up while checkpoints come, so that they publish rows that they have not written.
func TestPowerCutsBetweenTurns(t *testing.T) {
	var cuts []powerCut
	var batches []record.Batch
	inBubble(t, 32<<20, func(r *timedRig) {
		for i, batch := range history(200) {
			if i%7 == 3 {
				resume := r.device.stall()
				r.second(r.scattered('e', 100, 1000))
				r.second(r.scattered('t', 100, 1000))
				resume()
			}
			r.second(record.Merge(batch, r.scattered('t', 50, 1e6)))
			if i%25 == 24 {
				cuts = append(cuts, r.folder.harshestCut())
			}
		}
		for i := range 8 {
			cuts = append(cuts, r.folder.cuts[i*len(r.folder.cuts)/8])
		}
		if r.lagSeconds() > 50 {
			t.Errorf("the oldest mark lags by %d s", r.lagSeconds())
		}
		batches = r.batches
	})
	for _, cut := range cuts {
		_, tables := recoverFrom(t, cut, batches)
		check(t, tables.Close())
	}
}

func TestSeveralOverflowsSpareWrites(t *testing.T) {
	writtenBytes := map[string]int{}
	for _, format := range []string{catalogFormat, tieredFormat} {
		inBubble(t, 32<<20, func(r *timedRig) {
			if format == catalogFormat {
				r.schema.SeldomRead = ""
			}
			r.second(r.scattered('t', 20_000, 1e6))
			for range 10 {
				before := r.device.writtenBytes.Load()
				r.second(r.scattered('t', 4000, 1e6))
				r.alone(r.rewriteAll)
				check(t, r.Flush())
				writtenBytes[format] += int(r.device.writtenBytes.Load() - before)
			}
			catalog, err := os.ReadFile(filepath.Join(r.dir, catalogName))
			check(t, err)
			if !bytes.HasPrefix(catalog, []byte(format)) {
				t.Errorf("the catalog begins with %.26q, want %q", catalog, format)
			}
			compare(t, r.Tables, r.batches)
			_, reopened := recoverFrom(t, r.folder.harshestCut(), r.batches)
			check(t, reopened.Close())
		})
	}
	if writtenBytes[tieredFormat] > writtenBytes[catalogFormat]*3/4 {
		t.Errorf("bytes written: %v", writtenBytes)
	}
}

// rewriteAll does what short memory would.
func (r *timedRig) rewriteAll() error {
	e, now := r.snapshot()
	sections := e.sections
	p := pass{begun: now}
	for i := range sections {
		if len(sections[i].pending.log) > 0 {
			p.rewrites = append(p.rewrites, r.planRewrite(sections[i]))
		}
	}
	return r.carryOut(p)
}
