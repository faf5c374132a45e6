package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
)

// A clock moves only when a test says so.
type clock struct{ passed atomic.Int64 }

func (c *clock) now() time.Time { return time.Unix(1, c.passed.Load()) }

func (c *clock) pass(d time.Duration) { c.passed.Add(int64(d)) }

func openTimed(t *testing.T, options variant.Options, d disk) (*Tree, *clock) {
	tree, err := open(options, d)
	check(t, err)
	c := new(clock)
	tree.now = c.now
	return tree, c
}

// rest waits for the work that a tree has begun.
func rest(tree *Tree) {
	tree.mu.Lock()
	defer tree.mu.Unlock()
	tree.startDrainers()
	for tree.drainers > 0 || tree.isSaving {
		tree.drained.Wait()
	}
}

func deepest(tree *Tree) (depth int) {
	for b := range tree.level.Load().all() {
		depth = max(depth, b.contents.Load().depth)
	}
	return depth
}

func numbered(i int) []byte { return fmt.Appendf(nil, "%c%08d", "ep"[i%2], i) }

// everyKey puts so many records of a hundred bytes.
func everyKey(keys int) (batch record.Batch) {
	for i := range keys {
		batch.Put(numbered(i), make([]byte, 100))
	}
	return batch.Sorted()
}

// scattered changes some of those, and deletes one in eight of them.
func scattered(random *rand.Rand, keys, count int) (batch record.Batch) {
	for i := range count {
		batch.Add(record.Change{Key: numbered(random.IntN(keys)), Value: fmt.Appendf(nil, "%100d", random.Int()), Deleted: i%8 == 0})
	}
	return batch.Sorted()
}

// everything returns a tree's records as a batch.
func everything(t *testing.T, tree *Tree) (batch record.Batch) {
	check(t, tree.Scan(nil, nil, func(key, value []byte) bool {
		batch.Put(key, value)
		return true
	}))
	return batch
}

func after(batches ...record.Batch) (state record.Batch) {
	for change := range record.Merge(batches...).All() {
		if !change.Deleted {
			state.Add(change)
		}
	}
	return state
}

// A fragileDisk shows what a power cut would leave before and after each change of the root, and at some writes.
// Each block that has not been synced is new in that, or as it was before, or torn.
type fragileDisk struct {
	folder
	mu     sync.Mutex
	random *rand.Rand
	// synced is the file of leaves as of the last sync.
	synced []byte
	writes int
	// inspect is given the folder of an image.
	inspect func(dir string)
	image   string
	err     error
}

func (d *fragileDisk) writeLeaves(blocks []byte, offset int64) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.writes++
	if d.writes%16 == 0 {
		defer d.cutPower()
	}
	return d.folder.writeLeaves(blocks, offset)
}

func (d *fragileDisk) truncateLeaves(size int64) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	defer d.cutPower()
	return d.folder.truncateLeaves(size)
}

func (d *fragileDisk) syncLeaves() (err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.cutPower()
	d.synced, err = os.ReadFile(filepath.Join(d.dir, leavesName))
	return err
}

func (d *fragileDisk) replaceRoot(frames []byte) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	defer d.cutPower()
	return d.folder.replaceRoot(frames)
}

func (d *fragileDisk) cutPower() {
	root, err := os.ReadFile(filepath.Join(d.dir, rootName))
	leaves, _ := os.ReadFile(filepath.Join(d.dir, leavesName)) // The first root comes before the leaves.
	old := append(slices.Clone(d.synced), make([]byte, len(leaves))...)
	for start := 0; start < len(leaves); start += blockBytes {
		copy(leaves[start:start+d.random.IntN(3)*blockBytes/2], old[start:])
	}
	d.err = errors.Join(d.err, err,
		os.WriteFile(filepath.Join(d.image, rootName), root, 0o600),
		os.WriteFile(filepath.Join(d.image, nextRootName), root[:len(root)/2], 0o600),
		os.WriteFile(filepath.Join(d.image, leavesName), leaves, 0o600))
	d.inspect(d.image)
}

// carelessWriter leaves out the waiting for the device, which no test can see.
type carelessWriter struct{}

func (carelessWriter) WriteAt(f variant.Writable, data []byte, offset int64) error {
	_, err := f.WriteAt(data, offset)
	return err
}

func (carelessWriter) InTurn(work func() error) error { return work() }

func (carelessWriter) Press(float64) {}

func roomyOptions(t *testing.T) variant.Options {
	options := optionsFor(t, t.TempDir())
	options.MemoryBytes = 1 << 30
	options.Writer = carelessWriter{}
	return options
}

// The format changes after a quarter of the checkpoints. Drains and commits overlap with them, but for a pause now and then.
func TestAPowerCutLosesNothingThatTheMarksPromise(t *testing.T) {
	const keys, checkpoints = 5000, 96
	random := rand.New(rand.NewPCG(2, 2))
	history := []record.Batch{nil, everyKey(keys)}
	for len(history) <= checkpoints {
		// One table changes so little that it is spooled, and another lies loose.
		var batch record.Batch
		for change := range scattered(random, keys, 150).All() {
			if change.Key[0] == 'e' || random.IntN(16) == 0 {
				batch.Add(change)
			}
		}
		batch.Add(record.Change{Key: fmt.Append([]byte("r"), random.IntN(20)), Value: fmt.Append(nil, len(history)), Deleted: len(history)%4 == 0})
		history = append(history, batch)
	}
	states := []record.Batch{nil}
	for _, batch := range history[1:] {
		states = append(states, after(states[len(states)-1], batch))
	}
	options := roomyOptions(t)
	var lastOldest, lastNewest uint64
	var mixed, patched int
	inspect := func(dir string) {
		survivor, err := Open(optionsFor(t, dir))
		if err != nil {
			t.Error(err)
			return
		}
		defer func() { _ = errors.Join(survivor.disk.close(), survivor.leaves.Close()) }() // Nothing has been written.
		oldest, newest := survivor.Marks()
		var found record.Batch
		err = survivor.Scan(nil, nil, func(key, value []byte) bool {
			found.Put(key, value)
			return true
		})
		replayed := after(append([]record.Batch{found}, history[oldest+1:newest+1]...)...)
		if err != nil || oldest < lastOldest || newest < lastNewest || !bytes.Equal(replayed, states[newest]) {
			t.Errorf("an image with the marks %d and %d, after %d and %d, does not give the newer checkpoint: %v", oldest, newest, lastOldest, lastNewest, err)
		}
		mixed += min(int(newest-oldest), 1)
		patched += min(deepest(survivor)/3, 1)
		lastOldest, lastNewest = oldest, newest
	}
	disk := &fragileDisk{folder: folder{dir: options.Dir, writer: options.Writer}, random: random, inspect: inspect, image: t.TempDir()}
	tree, clock := openTimed(t, options, disk)
	for checkpoint := 1; checkpoint <= checkpoints; checkpoint++ {
		clock.pass(lapTime / 8)
		check(t, tree.Apply(uint64(checkpoint), history[checkpoint]))
		if checkpoint%31 == 0 {
			check(t, tree.Flush())
		} else if checkpoint%3 == 0 {
			rest(tree)
		}
	}
	check(t, errors.Join(tree.Close(), disk.err))
	if lastOldest != checkpoints || mixed == 0 || patched == 0 {
		t.Errorf("the last image has the mark %d; %d had two marks, and %d several patches", lastOldest, mixed, patched)
	}
}

// A stalledDisk holds up its first write after it is armed, though not the changes that follow.
type stalledDisk struct {
	disk
	isArmed           atomic.Bool
	entered, released chan struct{}
}

func (d *stalledDisk) writeLeaves(blocks []byte, offset int64) error {
	if d.isArmed.Swap(false) {
		close(d.entered)
		<-d.released
	}
	return d.disk.writeLeaves(blocks, offset)
}

func TestWhatWasCommittedDuringADrainStaysCommitted(t *testing.T) {
	options := roomyOptions(t)
	tree, clock := openTimed(t, options, &folder{dir: options.Dir, writer: options.Writer})
	disk := &stalledDisk{disk: tree.disk, entered: make(chan struct{}), released: make(chan struct{})}
	tree.disk = disk
	history := []record.Batch{everyKey(1000), scattered(rand.New(rand.NewPCG(1, 1)), 1000, 10)}
	check(t, tree.Apply(1, history[0]))
	disk.isArmed.Store(true)
	clock.pass(lapTime)
	check(t, tree.Apply(2, nil))
	<-disk.entered
	check(t, tree.Apply(3, history[1]))
	check(t, tree.Flush())
	close(disk.released)
	rest(tree)
	commitAsTheWheelDoes(t, tree)

	survivor, err := Open(options)
	check(t, err)
	if oldestOf(survivor) != 3 || !bytes.Equal(everything(t, survivor), after(history...)) {
		t.Errorf("the commit after the drain has the mark %d, or lacks changes", oldestOf(survivor))
	}
	check(t, errors.Join(survivor.disk.close(), survivor.leaves.Close(), tree.Close()))
}

func TestTheOldestMarkFollowsWithinAMinute(t *testing.T) {
	const keys, step = 20_000, time.Second
	options := roomyOptions(t)
	tree, clock := openTimed(t, options, &folder{dir: options.Dir, writer: options.Writer})
	check(t, tree.Apply(1, everyKey(keys)))
	rest(tree)
	random := rand.New(rand.NewPCG(5, 5))
	for checkpoint := uint64(2); checkpoint < 150; checkpoint++ {
		// Most branches change once, and never again.
		reach, count := 100, 1
		if checkpoint == 2 {
			reach, count = keys, 100
		}
		clock.pass(step)
		batch := scattered(random, reach, count)
		batch.Put([]byte("r"), nil)
		check(t, tree.Apply(checkpoint, batch))
		rest(tree)
		if checkpoint > oldestOf(tree)+uint64(time.Minute/step) {
			t.Fatalf("the oldest mark is %d at checkpoint %d", oldestOf(tree), checkpoint)
		}
	}
	check(t, tree.Close())
}

// The store is thirty times its buffers, so that draining bases alone would write each change over ten times.
func TestScatteredChangesAreWrittenFewTimesAndReadRightly(t *testing.T) {
	const keys, laps, steps = 60_000, 30, 4
	options := roomyOptions(t)
	options.MemoryBytes = 2 << 20
	disk := &countingDisk{folder: folder{dir: options.Dir, writer: options.Writer}}
	tree, clock := openTimed(t, options, disk)
	random := rand.New(rand.NewPCG(8, 8))
	history := []record.Batch{everyKey(keys)}
	check(t, tree.Apply(1, history[0]))
	rest(tree)
	disk.writtenBytes.Store(0)
	var changedBytes int64
	for checkpoint := range uint64(laps * steps) {
		batch := scattered(random, keys, 800)
		history = append(history, batch)
		changedBytes += int64(len(batch))
		clock.pass(lapTime / steps)
		check(t, tree.Apply(checkpoint+2, batch))
		rest(tree)
	}
	if disk.writtenBytes.Load() > 6*changedBytes || deepest(tree) != maxLayers {
		t.Errorf("%d bytes of changes took %d, in up to %d layers", changedBytes, disk.writtenBytes.Load(), deepest(tree))
	}
	want := records{}
	for change := range after(history...).All() {
		want[string(change.Key)] = string(change.Value)
	}
	var queries []*Query
	for i := 0; i < keys; i += 7 {
		queries = append(queries, &Query{Key: numbered(i)})
	}
	check(t, tree.Fetch(queries))
	for _, q := range queries {
		peeked, known := tree.Peek(q.Key)
		if string(q.Value) != want[string(q.Key)] || known && !bytes.Equal(peeked, q.Value) {
			t.Fatalf("%s is %q, or %q in memory, want %q", q.Key, q.Value, peeked, want[string(q.Key)])
		}
	}
	listed := records{}
	for start, end := []byte("e"), []byte("q"); !bytes.Equal(start, end); {
		q := &Query{Key: start, End: end, Limit: 1 + random.IntN(200)}
		check(t, tree.Fetch([]*Query{q}))
		for change := range q.Records.All() {
			listed[string(change.Key)] = string(change.Value)
		}
		start = q.Reached
	}
	if !maps.Equal(listed, want) {
		t.Errorf("pages list %d records, want %d, or other values", len(listed), len(want))
	}
	check(t, tree.Close())
}

// patchedTree has a patch on most branches.
func patchedTree(t *testing.T, options variant.Options) (*Tree, *clock) {
	const keys = 6000
	tree, clock := openTimed(t, options, &folder{dir: options.Dir, writer: options.Writer})
	for i, batch := range []record.Batch{everyKey(keys), nil, scattered(rand.New(rand.NewPCG(9, 9)), keys, keys/4), nil} {
		clock.pass(lapTime * time.Duration(i%2))
		check(t, tree.Apply(uint64(i+1), batch))
		rest(tree)
	}
	if deepest(tree) != 2 {
		t.Fatalf("the tree has %d layers", deepest(tree))
	}
	return tree, clock
}

func TestPatchesThatAreOftenListedAreMerged(t *testing.T) {
	tree, clock := patchedTree(t, roomyOptions(t))
	want := everything(t, tree)
	for range maxPatchReads {
		check(t, tree.Fetch([]*Query{{Key: []byte("e"), End: []byte("f"), Limit: 1}}))
	}
	check(t, tree.Apply(5, nil))
	clock.pass(lapTime)
	check(t, tree.Apply(6, nil))
	rest(tree)
	depth := tree.level.Load().branchAt([]byte("e")).contents.Load().depth
	if depth != 1 || deepest(tree) != 2 || !bytes.Equal(everything(t, tree), want) {
		t.Errorf("the listed branch has %d layers and another %d, or the records have changed", depth, deepest(tree))
	}
	check(t, tree.Close())
}

func TestDamageToAPatchIsReported(t *testing.T) {
	options := roomyOptions(t)
	tree, _ := patchedTree(t, options)
	patch := tree.level.Load().branchAt([]byte("e")).contents.Load().stack[1]
	file, err := os.OpenFile(filepath.Join(options.Dir, leavesName), os.O_WRONLY, 0)
	check(t, err)
	_, err = file.WriteAt([]byte("damage"), (patch.start+1)*blockBytes+100)
	check(t, errors.Join(err, file.Close()))
	_, scanErr := scanAll(tree)
	_, drainErr := tree.rewrite(tree.level.Load().branchAt([]byte("e")).contents.Load(), 1)
	for _, err := range []error{scanErr, drainErr, tree.Close()} {
		if !errors.Is(err, variant.ErrCorrupt) {
			t.Errorf("got %v, want ErrCorrupt", err)
		}
	}
}

func TestBranchesThatChangeTogetherAreDrainedThroughoutALap(t *testing.T) {
	const keys, steps = 200_000, 16
	options := roomyOptions(t)
	disk := &countingDisk{folder: folder{dir: options.Dir, writer: options.Writer}}
	tree, clock := openTimed(t, options, disk)
	check(t, tree.Apply(1, everyKey(keys)))
	rest(tree)
	// Chance would now and then put many in one slot.
	for i, b := range slices.Collect(tree.level.Load().all()) {
		b.slot = i % wheelSlots
	}
	disk.writtenBytes.Store(0)
	check(t, tree.Apply(2, scattered(rand.New(rand.NewPCG(1, 1)), keys, keys/4)))
	var largest int64
	for checkpoint := range uint64(steps) {
		before := disk.writtenBytes.Load()
		clock.pass(lapTime / steps)
		check(t, tree.Apply(checkpoint+3, nil))
		rest(tree)
		largest = max(largest, disk.writtenBytes.Load()-before)
	}
	if largest == 0 || largest > disk.writtenBytes.Load()/6 {
		t.Errorf("a sixteenth of a lap wrote %d bytes of %d", largest, disk.writtenBytes.Load())
	}
	check(t, tree.Close())
}

// A heldWriter makes no write while it is locked.
type heldWriter struct {
	carelessWriter
	sync.Mutex
	share atomic.Value
}

func (w *heldWriter) WriteAt(f variant.Writable, data []byte, offset int64) error {
	w.Lock()
	defer w.Unlock()
	return w.carelessWriter.WriteAt(f, data, offset)
}

func (w *heldWriter) Press(share float64) { w.share.Store(share) }

func TestAWriterThatRestsHoldsUpNoCallAndIsPressed(t *testing.T) {
	options := roomyOptions(t)
	writer := new(heldWriter)
	options.Writer = writer
	tree, clock := patchedTree(t, options)
	if writer.share.Load() != 0.0 {
		t.Errorf("a tree with nothing to do presses by %v", writer.share.Load())
	}
	history := []record.Batch{everything(t, tree)}
	random := rand.New(rand.NewPCG(4, 4))
	writer.Lock()
	for checkpoint := range uint64(8) {
		history = append(history, scattered(random, 6000, 1000))
		clock.pass(lapTime / 4)
		check(t, tree.Apply(checkpoint+5, history[len(history)-1]))
	}
	if writer.share.Load() != 1.0 || !bytes.Equal(everything(t, tree), after(history...)) {
		t.Errorf("after two laps without a write the tree presses by %v, or has other records", writer.share.Load())
	}
	writer.Unlock()
	check(t, tree.Close())
}

func TestAListingReadsOnlyThePatchesOfItsDirectory(t *testing.T) {
	const directories, files = 300, 8
	stemOf := func(directory int) []byte { return binary.BigEndian.AppendUint64([]byte("e"), uint64(directory)) }
	options := roomyOptions(t)
	tree, clock := openTimed(t, options, &folder{dir: options.Dir, writer: options.Writer})
	var made, changed record.Batch
	for i := range directories * files {
		key := append(stemOf(i/files), byte(i%files))
		made.Put(key, make([]byte, 60))
		if i/files%4 == 0 {
			changed.Add(record.Change{Key: key, Value: make([]byte, 90), Deleted: i%files == 0})
		}
	}
	for i, batch := range []record.Batch{made, nil, changed, nil} {
		clock.pass(lapTime * time.Duration(i%2))
		check(t, tree.Apply(uint64(i+1), batch))
		rest(tree)
	}
	var listed record.Batch
	for directory := range directories {
		q := &Query{Key: stemOf(directory), End: stemOf(directory + 1), Limit: 100}
		check(t, tree.Fetch([]*Query{q}))
		listed = append(listed, q.Records...)
	}
	reads := tree.level.Load().branchAt(stemOf(0)).patchReads.Load()
	if reads < directories/4 || reads > directories/3 || !bytes.Equal(listed, after(made, changed)) {
		t.Errorf("%d listings read the patch %d times, or gave other records", directories, reads)
	}
	check(t, tree.Close())
}

func TestTheMarkWaitsForLooseChanges(t *testing.T) {
	options := roomyOptions(t)
	tree, _ := openTimed(t, options, &folder{dir: options.Dir, writer: options.Writer})
	var batch record.Batch
	batch.Put([]byte("r1"), []byte("reply"))
	check(t, errors.Join(tree.Apply(1, nil), tree.Apply(2, batch), tree.Apply(3, nil)))
	commitAsTheWheelDoes(t, tree)
	oldest, newest := tree.Marks()
	if oldest != 1 || newest != 3 || !bytes.Equal(everything(t, tree), batch) {
		t.Errorf("the marks are %d and %d, want 1 and 3, or the record is missing", oldest, newest)
	}
	check(t, tree.Close())
}

func commitAsTheWheelDoes(t *testing.T, tree *Tree) {
	tree.mu.Lock()
	tree.wantsCommit = true
	tree.mu.Unlock()
	check(t, tree.save(false))
}
