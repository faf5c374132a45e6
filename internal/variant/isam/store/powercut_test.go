package store

import (
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
)

// forgetfulFolder passes every change on to a real folder, and keeps track of what has been synced.
// Now and then, just after a change, it notes what a power cut at that moment might leave.
type forgetfulFolder struct {
	real diskFolder
	// promised is the latest checkpoint that the store has called durable.
	promised atomic.Uint64

	mu     sync.Mutex
	random *rand.Rand
	// names is the folder as it is, and syncedNames as it was when last synced.
	names, syncedNames map[string]*forgetfulFile
	cuts               []powerCut
}

type forgetfulFile struct {
	folder   *forgetfulFolder
	synced   []write
	unsynced []write
}

// write is of one block at most. One without data truncates the file.
type write struct {
	offset int64
	data   []byte
}

type powerCut struct {
	files    map[string][]write
	promised uint64
}

type openFile struct {
	file
	state *forgetfulFile
}

// note makes a change to the record, and cuts the power after one in so many.
func (f *forgetfulFolder) note(oneIn int, change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
	if f.random.IntN(oneIn) != 0 {
		return
	}
	cut := powerCut{files: map[string][]write{}, promised: f.promised.Load()}
	names := maps.Clone(f.syncedNames)
	for name, state := range f.names {
		if f.random.IntN(2) == 0 {
			names[name] = state
		}
	}
	keptShare := []float64{0, 0.5, 0.98}[f.random.IntN(3)]
	for name, state := range names {
		if f.names[name] == nil && f.random.IntN(2) == 0 {
			continue
		}
		kept := slices.DeleteFunc(slices.Clone(state.unsynced), func(write) bool { return f.random.Float64() >= keptShare })
		cut.files[name] = slices.Concat(state.synced, kept)
	}
	f.cuts = append(f.cuts, cut)
}

func (f *forgetfulFolder) open(name string) (file, error) {
	var state *forgetfulFile
	f.note(8, func() {
		if f.names[name] == nil {
			f.names[name] = &forgetfulFile{folder: f}
		}
		state = f.names[name]
	})
	opened, err := f.real.open(name)
	return openFile{opened, state}, err
}

func (f *forgetfulFolder) rename(from, to string) error {
	f.note(4, func() {
		f.names[to] = f.names[from]
		delete(f.names, from)
	})
	return f.real.rename(from, to)
}

func (f *forgetfulFolder) sync() error {
	f.note(8, func() { f.syncedNames = maps.Clone(f.names) })
	return nil
}

func (o openFile) WriteAt(data []byte, offset int64) (int, error) {
	o.state.folder.note(40, func() {
		at := offset
		for block := range slices.Chunk(slices.Clone(data), blockBytes) {
			o.state.unsynced = append(o.state.unsynced, write{at, block})
			at += blockBytes
		}
	})
	return o.file.WriteAt(data, offset)
}

func (o openFile) Truncate(size int64) error {
	o.state.folder.note(8, func() { o.state.unsynced = append(o.state.unsynced, write{offset: size}) })
	return o.file.Truncate(size)
}

func (o openFile) Sync() error {
	o.state.folder.note(8, func() {
		o.state.synced = append(o.state.synced, o.state.unsynced...)
		o.state.unsynced = nil
	})
	return nil
}

func (c powerCut) restore(t *testing.T, dir string) {
	for name, writes := range c.files {
		mostBytes := 0
		for _, w := range writes {
			mostBytes = max(mostBytes, int(w.offset)+len(w.data))
		}
		image := make([]byte, 0, mostBytes)
		for _, w := range writes {
			end := int(w.offset) + len(w.data)
			image = append(image, make([]byte, max(end-len(image), 0))...)
			copy(image[w.offset:], w.data)
			if w.data == nil {
				image = image[:end]
			}
		}
		check(t, os.WriteFile(filepath.Join(dir, name), image, 0o600))
	}
}

func newForgetfulFolder(dir string) *forgetfulFolder {
	return &forgetfulFolder{real: diskFolder(dir), random: rand.New(rand.NewPCG(2, 2)), names: map[string]*forgetfulFile{}}
}

// runThrough appends the batches that the tables lack, and closes them.
func runThrough(t *testing.T, f *forgetfulFolder, tables *Tables, batches []record.Batch) {
	_, applied := tables.Marks()
	for i := int(applied); i < len(batches); i++ {
		check(t, tables.Append(uint64(i+1), batches[i]))
		if i%9 == 8 {
			check(t, tables.Flush())
		}
		oldest, _ := tables.Marks()
		f.promised.Store(oldest)
	}
	check(t, tables.Close())
}

// adopt starts from files that are on the disk.
func (f *forgetfulFolder) adopt(c powerCut) {
	for name, writes := range c.files {
		f.names[name] = &forgetfulFile{folder: f, synced: slices.Clip(writes)}
	}
	f.syncedNames = maps.Clone(f.names)
	f.promised.Store(c.promised)
}

// recoverFrom checks that the tables open no earlier than was promised, and are exactly at their newest mark once the checkpoints after the oldest are applied again.
func recoverFrom(t *testing.T, cut powerCut, batches []record.Batch) (*forgetfulFolder, *Tables) {
	dir := t.TempDir()
	cut.restore(t, dir)
	f := newForgetfulFolder(dir)
	f.adopt(cut)
	tables, err := openIn(f, options(t, dir), testSchema)
	check(t, err)
	oldest, newest := tables.Marks()
	if oldest < cut.promised {
		t.Fatalf("opened at checkpoint %d, after promising %d", oldest, cut.promised)
	}
	for i := oldest; i < newest; i++ {
		check(t, tables.Append(i+1, batches[i]))
	}
	compare(t, tables, batches[:newest])
	return f, tables
}

// collectCuts returns the cuts of each of as many runs from one start as it takes to have enough.
// One may not do: the later the store's passes are scheduled, the fewer they are, and the fewer changes there are to cut after.
func collectCuts(t *testing.T, from powerCut, batches []record.Batch, enough int) (runs [][]powerCut) {
	var random *rand.Rand
	for collected := 0; collected < enough; {
		f, tables := recoverFrom(t, from, batches)
		if random != nil {
			// A further run goes on with the random numbers, or it might repeat the same cuts.
			f.mu.Lock()
			f.random = random
			f.mu.Unlock()
		}
		runThrough(t, f, tables, batches)
		if len(f.cuts) == 0 {
			t.Fatal("a whole run had no cut")
		}
		runs = append(runs, f.cuts)
		collected += len(f.cuts)
		random = f.random
	}
	return runs
}

// TestPowerCuts cuts the power all through a run, and then all through one that recovers from such a cut.
func TestPowerCuts(t *testing.T) {
	const cutsOfEachRun = 40
	batches := history(120)
	from := powerCut{}
	for range 2 {
		runs := collectCuts(t, from, batches, cutsOfEachRun)
		cuts := slices.Concat(runs...)
		for i := range cutsOfEachRun {
			t.Run("", func(t *testing.T) {
				_, tables := recoverFrom(t, cuts[i*len(cuts)/cutsOfEachRun], batches)
				check(t, tables.Close())
			})
		}
		from = runs[0][len(runs[0])/3]
	}
}

// harshestCut keeps only what was synced.
func (f *forgetfulFolder) harshestCut() powerCut {
	f.mu.Lock()
	defer f.mu.Unlock()
	cut := powerCut{files: map[string][]write{}, promised: f.promised.Load()}
	for name, state := range f.syncedNames {
		cut.files[name] = slices.Clone(state.synced)
	}
	return cut
}

// flushedAsCopy returns what is left of a store whose one checkpoint is too small to have been written to pages.
func flushedAsCopy(t *testing.T) (powerCut, []record.Batch) {
	batches := make([]record.Batch, 1)
	batches[0].Put([]byte("e1"), []byte("precious"))
	f, tables := recoverFrom(t, powerCut{}, batches)
	check(t, tables.Append(1, batches[0]))
	check(t, tables.Flush())
	f.promised.Store(1)
	cut := f.harshestCut()
	check(t, tables.Close())
	return cut, batches
}

func TestFlushSurvivesAPowerCut(t *testing.T) {
	cut, batches := flushedAsCopy(t)
	_, tables := recoverFrom(t, cut, batches)
	check(t, tables.Close())
}

func TestLostCopyIsReported(t *testing.T) {
	cut, _ := flushedAsCopy(t)
	delete(cut.files, pagesName)
	dir := t.TempDir()
	cut.restore(t, dir)
	_, err := Open(options(t, dir), testSchema)
	if !errors.Is(err, variant.ErrCorrupt) {
		t.Errorf("Open gave %v", err)
	}
}
