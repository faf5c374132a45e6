package lsm

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/daemon/background"
	"ledgerline/internal/daemon/pagecache"
	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/meta"
)

// rig keeps a map beside a tree whose tables are tiny, so that a merge has many steps.
type rig struct {
	*testing.T
	*rand.Rand
	dir        string
	reader     *pagecache.Reader
	writer     variant.Writer
	syncFile   func(*os.File) error
	filterRoom int64
	// descriptors is how many files the tree may keep open.
	descriptors int64
	smallTables int
	tableBytes  int64
	tree        *Tree
	checkpoint  uint64
	truth       map[string][]byte
}

func newRig(t *testing.T, seed uint64) *rig {
	r := &rig{T: t, Rand: rand.New(rand.NewPCG(seed, 1)), dir: t.TempDir(), filterRoom: 1 << 30, descriptors: 8, smallTables: 1 << 30, tableBytes: 48 << 10, truth: map[string][]byte{}}
	r.reader = pagecache.New(r.dir)
	r.writer = background.Alone()
	r.syncFile = (*os.File).Sync
	r.check(r.open())
	t.Cleanup(r.close)
	return r
}

func (r *rig) check(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) open() error { return r.openWith(r.reader) }

func (r *rig) openWith(reader variant.Reader) (err error) {
	disk := NewDisk(variant.Options{Dir: r.dir, Reader: reader, Writer: r.writer}, r.filterRoom, 40*pageBytes)
	disk.KeepBlocks(true)
	disk.syncFile = r.syncFile
	disk.files.room.Store(r.descriptors)
	r.tree, err = Open(disk, Options{Folder: "tree", FilterBits: 10, HasNodes: true, MemoryBytes: 256 << 10, TableBytes: r.tableBytes, SmallTables: r.smallTables})
	return err
}

func (r *rig) close() {
	if r.tree != nil {
		r.tree.Close()
	}
	r.tree = nil
}

func (r *rig) settle() {
	r.check(r.tree.Flush())
	r.tree.mu.Lock()
	defer r.tree.mu.Unlock()
	for r.tree.merges > 0 {
		r.tree.merged.Wait()
	}
}

func keyOf(family uint64, name int) string {
	return string(layout.Entries.Named(family, fmt.Sprint(strings.Repeat("n", name%7*20), name)).Append(nil))
}

func (r *rig) randomKey() string {
	if r.IntN(100) == 0 {
		return "u" + strings.Repeat("x", r.IntN(12))
	}
	return keyOf(r.Uint64N(60)*1000, r.IntN(300))
}

func (r *rig) node() []byte {
	now := r.Int64N(3) << 50
	node := layout.Node{Type: meta.TypeFile, Inode: r.Uint64() >> r.IntN(64), Size: r.Uint64N(1 << 20), Ctime: now, Mtime: now + r.Int64N(2)}
	node.UID = r.Uint32N(2)
	node.Digest = bytes.Repeat([]byte{byte(r.Uint32())}, len(meta.Digest{}))
	return node.Encode()
}

func (r *rig) randomValue() []byte {
	switch draw := r.IntN(1000); {
	case draw < 300:
		return nil
	case draw < 303:
		return bytes.Repeat([]byte{byte(r.Uint32())}, r.IntN(20_000))
	case draw < 330:
		return []byte{}
	case draw < 360:
		return layout.Stub(r.Uint64())
	case draw < 390:
		// A number that is not in its shortest form must come back as it was.
		return append([]byte{0x81, 0}, r.node()...)
	}
	return r.node()
}

func (r *rig) batchOf(changes map[string][]byte) (batch record.Batch) {
	for _, key := range slices.Sorted(maps.Keys(changes)) {
		batch.Add(record.Change{Key: []byte(key), Value: changes[key], Deleted: changes[key] == nil})
		r.truth[key] = changes[key]
		if changes[key] == nil {
			delete(r.truth, key)
		}
	}
	return batch
}

func (r *rig) apply(changes map[string][]byte) {
	r.checkpoint++
	r.check(r.tree.Apply(r.checkpoint, []record.Batch{r.batchOf(changes)}))
	// Merges may be under way, and must not look like a loss.
	r.check(r.tree.CheckFiles())
}

func (r *rig) applyRandom() {
	changes := map[string][]byte{}
	for range r.IntN(600) {
		changes[r.randomKey()] = r.randomValue()
	}
	r.apply(changes)
}

// load fills one family with enough to be a table of its own.
func (r *rig) load(family uint64) {
	changes := map[string][]byte{}
	for name := range 3000 {
		changes[keyOf(family, name)] = r.randomValue()
	}
	r.check(r.tree.Load(r.batchOf(changes)))
}

func (r *rig) expectRange(what string, keys []string, scan func(yield func(key, value []byte) bool) error) {
	r.Helper()
	r.check(scan(func(key, value []byte) bool {
		if len(keys) == 0 || keys[0] != string(key) || !bytes.Equal(value, r.truth[keys[0]]) {
			r.Fatalf("%s yielded %q = %.40x, want %q", what, key, value, keys[:min(len(keys), 1)])
		}
		keys = keys[1:]
		return true
	}))
	if len(keys) > 0 {
		r.Fatalf("%s ended before %q", what, keys[0])
	}
}

func (r *rig) compare() {
	r.Helper()
	keys := slices.Sorted(maps.Keys(r.truth))
	r.expectRange("a scan", keys, func(yield func(key, value []byte) bool) error { return r.tree.Scan(nil, nil, yield) })
	for range 200 {
		key := r.randomKey()
		value, err := r.tree.Get(nil, []byte(key))
		r.check(err)
		if !bytes.Equal(value, r.truth[key]) || (value == nil) != (r.truth[key] == nil) {
			r.Fatalf("%q is %.40x, want %.40x", key, value, r.truth[key])
		}
	}
	for range 20 {
		from := []byte(keyOf(r.Uint64N(120)*500, r.IntN(300)))
		end := layout.ParseKey(from).FamilyEnd()
		low, _ := slices.BinarySearch(keys, string(from))
		high, _ := slices.BinarySearch(keys, string(end))
		r.expectRange("a family", keys[low:high], func(yield func(key, value []byte) bool) error {
			return r.tree.Family(nil, from, end, 1+r.IntN(200), func(key, value []byte) bool { return value == nil || yield(key, value) })
		})
	}
}

// TestTreeEqualsMap closes the tree in the middle of merges, and loads both into gaps and over what is there.
func TestTreeEqualsMap(t *testing.T) {
	r := newRig(t, 1)
	for step := range 300 {
		switch draw := r.IntN(40); {
		case draw == 0:
			r.load(r.Uint64N(120) * 500)
		case draw < 4:
			r.check(r.tree.Flush())
			r.close()
			r.filterRoom = r.Int64N(20_000)
			r.check(r.open())
			if r.tree.Mark() != r.checkpoint {
				t.Fatalf("the mark is %d after flushing %d", r.tree.Mark(), r.checkpoint)
			}
		default:
			r.applyRandom()
		}
		if step%8 == 0 {
			r.compare()
		}
	}
	r.settle()
	r.compare()
	var named int
	for _, run := range r.tree.current.Load().runs {
		named += len(run.tables)
	}
	files, _ := filepath.Glob(r.tree.pathOf("*" + tableSuffix))
	if len(files) != named {
		t.Errorf("%d files are left for %d tables", len(files), named)
	}
}

func TestNoManifestNamesADeletedTable(t *testing.T) {
	r := newRig(t, 1)
	r.apply(map[string][]byte{keyOf(1, 1): r.node()})
	r.settle()
	durable := maps.Clone(r.truth)
	r.load(2)
	r.check(os.Remove(r.tree.pathOf(tableName(r.tree.lastNumber.Load()))))
	err := r.tree.Flush()
	if !errors.Is(err, variant.ErrCorrupt) {
		t.Errorf("the flush gave %v", err)
	}
	r.close()
	r.truth = durable
	r.check(r.open())
	r.compare()
}

// TestEveryStepOfAMergeIsAState reopens the tree after each step of a merge that drops deletions.
func TestEveryStepOfAMergeIsAState(t *testing.T) {
	r := newRig(t, 2)
	for family := range uint64(3) {
		r.load(family * 20_000)
	}
	deletions := map[string][]byte{}
	for _, key := range slices.Sorted(maps.Keys(r.truth)) {
		if r.IntN(20) == 0 {
			deletions[key] = nil
		}
	}
	r.apply(deletions)
	r.settle()
	for steps := 1; len(r.tree.current.Load().runs) > 1; steps++ {
		m := &merge{tree: r.tree, target: target{isOldest: true}, inputs: r.tree.current.Load().runs}
		for step := 0; step < steps && len(m.inputs) > 0; step++ {
			r.check(m.step())
		}
		r.close()
		r.check(r.open())
		r.compare()
		if steps == 1 && len(m.inputs) == 0 || steps > 100 {
			t.Fatalf("the merge had %d steps", steps)
		}
	}
}

func TestReadersOutliveMerges(t *testing.T) {
	r := newRig(t, 3)
	const steadyFamily = 30_500
	r.load(steadyFamily)
	steady := maps.Clone(r.truth)
	done := make(chan struct{})
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			for name := 0; ; name++ {
				select {
				case <-done:
					return
				default:
				}
				key := keyOf(steadyFamily, name%3000)
				value, err := r.tree.Get(nil, []byte(key))
				if err != nil || !bytes.Equal(value, steady[key]) {
					t.Errorf("%q is %.40x, %v", key, value, err)
					return
				}
			}
		})
	}
	for range 100 {
		r.applyRandom()
	}
	close(done)
	readers.Wait()
}

func TestScansOverDeletionsCauseAMerge(t *testing.T) {
	r := newRig(t, 4)
	for family := range uint64(4) {
		r.load(family)
	}
	deletions := map[string][]byte{}
	for name := range 1000 {
		deletions[keyOf(0, name)] = nil
	}
	r.apply(deletions)
	for _, want := range []int{2, 1} {
		r.applyRandom()
		r.settle()
		got := len(r.tree.current.Load().runs)
		if min(got, 2) != want {
			t.Fatalf("%d runs, want %d", got, want)
		}
		for range 100 {
			r.check(r.tree.Family(nil, layout.Entries.Of(0).Append(nil), layout.Entries.Of(0).FamilyEnd(), 1, func(_, _ []byte) bool { return true }))
		}
	}
}

func TestEveryPageIsChecked(t *testing.T) {
	r := newRig(t, 5)
	r.applyRandom()
	r.settle()
	paths, _ := filepath.Glob(r.tree.pathOf("*"))
	r.close()
	for _, path := range paths {
		contents, err := os.ReadFile(path)
		r.check(err)
		for from := 0; from < len(contents); from += pageBytes {
			damaged := slices.Clone(contents)
			damaged[from+r.IntN(min(pageBytes, len(contents)-from))] ^= 1
			r.check(os.WriteFile(path, damaged, 0o600))
			err = r.open()
			if err == nil {
				err = r.tree.Scan(nil, nil, func(_, _ []byte) bool { return true })
			}
			r.close()
			if !errors.Is(err, variant.ErrCorrupt) {
				t.Errorf("a flipped bit in the page at %d of %s: %v", from, path, err)
			}
		}
		r.check(os.WriteFile(path, contents, 0o600))
	}
}

// TestOnlyAnUnreadTableShrinks watches a merged table through a descriptor of its own, with and without a reader of the old version.
func TestOnlyAnUnreadTableShrinks(t *testing.T) {
	for _, isRead := range []bool{false, true} {
		r := newRig(t, 6)
		changes := map[string][]byte{}
		for name := range 300 {
			changes[keyOf(0, name)] = bytes.Repeat([]byte{byte(name)}, 20_000)
		}
		r.check(r.tree.Load(r.batchOf(changes)))
		r.apply(map[string][]byte{keyOf(0, 7): nil})
		r.settle()
		runs := r.tree.current.Load().runs
		large := runs[1].tables[0]
		file, err := os.Open(r.tree.pathOf(tableName(large.number)))
		r.check(err)
		defer file.Close()
		if isRead {
			defer r.tree.release(r.tree.hold())
		}
		r.tree.options.TableBytes = 2 * large.bytes()
		r.tree.intake.add(1 << 40)
		m := &merge{tree: r.tree, target: target{isOldest: true}, inputs: runs}
		r.check(m.step())
		info, err := file.Stat()
		r.check(err)
		if isWhole := info.Size() > large.bytes(); isWhole != isRead {
			t.Errorf("with a reader: %t; %d bytes of %d are left", isRead, info.Size(), large.bytes())
		}
		r.compare()
	}
}

func TestOnlySmallMergesHaveFewInputs(t *testing.T) {
	tree := &Tree{options: Options{TableBytes: 400}}
	for _, c := range []struct {
		weights []int64
		want    int
	}{
		{[]int64{10, 10, 900}, 2},
		{[]int64{40, 40, 80, 900}, 2},
		{[]int64{80, 80, 80, 80, 80, 80, 80}, 0},
		{[]int64{80, 80, 80, 80, 80, 80, 80, 500}, 8},
		{[]int64{80, 80, 80, 80, 80, 80, 80, 900}, 0},
		{[]int64{80, 80, 80, 80, 80, 80, 80, 80, 640, 9000}, 8},
		{[]int64{80, 80, 80, 80, 80, 80, 80, 9000}, 0},
	} {
		var runs []*run
		for _, weight := range c.weights {
			runs = append(runs, &run{weight: weight})
		}
		got := len(tree.dueOnDisk(runs, true, len(runs)))
		if got != c.want {
			t.Errorf("%d of %v are due, want %d", got, c.weights, c.want)
		}
	}
}

// TestMergesStayRareInALargeTree follows a day of scattered updates by their weights alone, and takes it that only the oldest run has their old values.
func TestMergesStayRareInALargeTree(t *testing.T) {
	const flushes, flushBytes = 3456, 230 << 20
	for _, c := range []struct{ oldestBytes, mostWrites int64 }{{3 << 29, 2}, {15 << 30, 4}, {36 << 30, 5}} {
		tree := &Tree{options: Options{TableBytes: 64 << 20}}
		runs := []*run{{weight: c.oldestBytes}}
		var written int64
		for range flushes {
			runs = slices.Insert(runs, 0, &run{weight: flushBytes})
			stretch := tree.dueOnDisk(runs, true, len(runs))
			merged := min(weightOf(stretch), c.oldestBytes)
			written += flushBytes + merged
			if stretch != nil {
				runs = slices.Replace(runs, 0, len(stretch), &run{weight: merged})
			}
			if len(runs) > manyRuns {
				t.Fatalf("%d runs above %d bytes", len(runs), c.oldestBytes)
			}
		}
		writes := float64(written) / (flushes * flushBytes)
		t.Logf("above %d MiB a byte is written %.2f times", c.oldestBytes>>20, writes)
		if writes > float64(c.mostWrites) {
			t.Errorf("want %d at most", c.mostWrites)
		}
	}
}
