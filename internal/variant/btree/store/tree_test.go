package store

import (
	"bytes"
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
	"ledgerline/internal/daemon/background"
	"ledgerline/internal/daemon/pagecache"
)

// smallMemory makes the buffers overflow, and the caches evict, with a few megabytes of records.
const smallMemory = 4 << 20

func optionsFor(t *testing.T, dir string) variant.Options {
	reader := pagecache.New(dir)
	return variant.Options{Dir: dir, MemoryBytes: smallMemory, Reader: reader, Writer: background.Alone()}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func oldestOf(tree *Tree) uint64 {
	oldest, _ := tree.Marks()
	return oldest
}

type records map[string]string

func keyOf(i int) []byte {
	return fmt.Appendf(nil, "%c%08d/%x", "dep"[i%3], i/100, uint32(i)*2654435761)
}

// change draws a checkpoint that puts scattered records and deletes a run of them, and applies it to r.
func (r records) change(random *rand.Rand, keys int) record.Batch {
	var batch record.Batch
	for range 1500 {
		value := bytes.Repeat([]byte{byte(random.Uint32())}, random.IntN(200))
		if random.IntN(500) == 0 {
			value = make([]byte, random.IntN(65536))
		}
		batch.Put(keyOf(random.IntN(keys)), value)
	}
	first := random.IntN(keys)
	for i := range random.IntN(1 << random.IntN(14)) {
		batch.Delete(keyOf(first + i))
	}
	batch = batch.Sorted()
	for change := range batch.All() {
		if change.Deleted {
			delete(r, string(change.Key))
		} else {
			r[string(change.Key)] = string(change.Value)
		}
	}
	return batch
}

func scanAll(tree *Tree) (records, error) {
	found := records{}
	return found, tree.Scan(nil, nil, func(key, value []byte) bool {
		found[string(key)] = string(value)
		return true
	})
}

func lookUp(tree *Tree, key []byte) ([]byte, error) {
	value, known := tree.Peek(key)
	if known {
		return value, nil
	}
	query := &Query{Key: key}
	err := tree.Fetch([]*Query{query})
	return query.Value, err
}

func TestQueriesAgreeWithAMapWhileBranchesDrain(t *testing.T) {
	const keys = 40_000
	random := rand.New(rand.NewPCG(1, 1))
	tree, err := Open(optionsFor(t, t.TempDir()))
	check(t, err)
	// This reader fills the caches while batches are added, and reads extents while they are reclaimed.
	var done atomic.Bool
	var reading sync.WaitGroup
	reading.Go(func() {
		random := rand.New(rand.NewPCG(7, 7))
		for !done.Load() {
			_, err := lookUp(tree, keyOf(random.IntN(keys)))
			if err != nil {
				t.Error(err)
				return
			}
		}
	})
	want := records{}
	for checkpoint := range uint64(60) {
		check(t, tree.Apply(checkpoint+1, want.change(random, keys)))
		for range 100 {
			key := keyOf(random.IntN(keys))
			got, err := lookUp(tree, key)
			check(t, err)
			value, exists := want[string(key)]
			if exists != (got != nil) || value != string(got) {
				t.Fatalf("checkpoint %d: %s is %q, want %q", checkpoint, key, got, value)
			}
		}
		query := &Query{Key: keyOf(random.IntN(keys)), End: []byte("z"), Limit: 1 + random.IntN(300)}
		check(t, tree.Fetch([]*Query{query}))
		var wanted record.Batch
		for key, value := range want {
			if key >= string(query.Key) && key < string(query.Reached) {
				wanted.Put([]byte(key), []byte(value))
			}
		}
		if !bytes.Equal(query.Records, wanted.Sorted()) || bytes.Compare(query.Reached, query.Key) <= 0 {
			t.Fatalf("checkpoint %d: the range from %s to %s is wrong", checkpoint, query.Key, query.Reached)
		}
	}
	done.Store(true)
	reading.Wait()
	if tree.directories.isWhole() || tree.level.Load().count() < 8 {
		t.Error("the test was too small to evict and to split")
	}
	check(t, tree.Close())
}

// filled returns the folder of a closed store whose leaves were written once, so that all its blocks are in use.
func filled(t *testing.T) (variant.Options, records) {
	options := optionsFor(t, t.TempDir())
	tree, err := Open(options)
	check(t, err)
	want := records{}
	check(t, tree.Apply(1, want.change(rand.New(rand.NewPCG(3, 3)), 1_000_000)))
	check(t, tree.Close())
	return options, want
}

func TestDamageIsReportedAndNeverReturned(t *testing.T) {
	options, want := filled(t)
	for _, name := range []string{rootName, leavesName} {
		path := filepath.Join(options.Dir, name)
		sound, err := os.ReadFile(path)
		check(t, err)
		reported := 0
		for offset := 0; offset < len(sound); offset += len(sound)/40 + 1 {
			damaged := slices.Clone(sound)
			damaged[offset] ^= 0x10
			check(t, os.WriteFile(path, damaged, 0o600))
			var found records
			tree, err := Open(options)
			if err == nil {
				found, err = scanAll(tree)
				check(t, tree.Close())
			}
			if errors.Is(err, variant.ErrCorrupt) {
				reported++
			} else if err != nil || !maps.Equal(found, want) {
				t.Fatalf("a flipped bit at %d of %s changed the records, or gave %v", offset, name, err)
			}
		}
		if reported < 20 {
			t.Errorf("only %d flips in %s were reported, though most of it is in use", reported, name)
		}
		check(t, os.WriteFile(path, sound, 0o600))
	}
}

func TestALaterFormatIsLeftAlone(t *testing.T) {
	options, _ := filled(t)
	later := appendFrame(nil, 0, []byte("ledgerline bolt 5"))
	path := filepath.Join(options.Dir, rootName)
	check(t, os.WriteFile(path, later, 0o600))
	_, err := Open(options)
	after, _ := os.ReadFile(path)
	if !errors.Is(err, variant.ErrForeignFormat) || !bytes.Equal(after, later) {
		t.Errorf("Open gave %v, and left the root %q", err, after)
	}
}

func TestLargeBatchesLoadInAnyOrder(t *testing.T) {
	const batches, each = 12, 12_000
	tree, err := Open(optionsFor(t, t.TempDir()))
	check(t, err)
	want := records{}
	for _, number := range rand.New(rand.NewPCG(4, 4)).Perm(batches) {
		var batch record.Batch
		for i := number * each; i < (number+1)*each; i++ {
			key := fmt.Sprintf("e%09d", i)
			want[key] = fmt.Sprintf("%100d", i)
			batch.Put([]byte(key), []byte(want[key]))
		}
		check(t, tree.Load(batch))
	}
	found, err := scanAll(tree)
	check(t, err)
	if !maps.Equal(found, want) {
		t.Errorf("the scan gave %d records, want %d", len(found), len(want))
	}
	for i := 0; i < batches*each; i += 500 {
		key := fmt.Sprintf("e%09d", i)
		value, err := lookUp(tree, []byte(key))
		if err != nil || string(value) != want[key] {
			t.Fatalf("%s is %q, %v", key, value, err)
		}
	}
	check(t, tree.Close())
}

type countingDisk struct {
	folder
	writtenBytes atomic.Int64
}

func (d *countingDisk) writeLeaves(blocks []byte, offset int64) error {
	d.writtenBytes.Add(int64(len(blocks)))
	return d.folder.writeLeaves(blocks, offset)
}

// Each life ends as in a crash, so the next finds its buffers in reels that several lives have written.
func TestTheSpoolTakesOnlyWhatIsNewAndStaysBounded(t *testing.T) {
	const keys, lives, commits = 4000, 10, 40
	random := rand.New(rand.NewPCG(6, 6))
	options := optionsFor(t, t.TempDir())
	options.MemoryBytes = 1 << 30
	options.Writer = carelessWriter{}
	want := records{}
	var checkpoint uint64
	for life := range lives {
		disk := &countingDisk{folder: folder{dir: options.Dir, writer: options.Writer}}
		tree, err := open(options, disk)
		check(t, err)
		found, err := scanAll(tree)
		check(t, err)
		if !maps.Equal(found, want) {
			t.Fatalf("life %d begins with other records than the last one committed", life)
		}
		for range commits {
			var batch record.Batch
			for range 100 {
				key := keyOf(random.IntN(keys))
				want[string(key)] = fmt.Sprintf("%1000d", random.Int())
				batch.Put(key, []byte(want[string(key)]))
			}
			checkpoint++
			check(t, tree.Apply(checkpoint, batch.Sorted()))
			check(t, tree.Flush())
		}
		rest(tree)
		check(t, tree.Flush())
		check(t, errors.Join(disk.close(), tree.leaves.Close()))
		// The changes of a life take 4 MB, and so do all the records.
		if disk.writtenBytes.Load() > 24<<20 || tree.space.fileBlocks()*blockBytes > 32<<20 {
			t.Fatalf("life %d wrote %d bytes, and left %d blocks", life, disk.writtenBytes.Load(), tree.space.fileBlocks())
		}
	}
}

func TestDeletedEntriesDoNotStayInAListingsWay(t *testing.T) {
	const files = 100_000
	options := optionsFor(t, t.TempDir())
	options.MemoryBytes = 1 << 30
	tree, err := Open(options)
	check(t, err)
	settle := func() { tree.drainAll(func() { tree.plan() }, time.Now().Add(time.Hour)) }
	var made, removed record.Batch
	for i := range files {
		key := fmt.Appendf(nil, "e%09d", i)
		made.Put(key, make([]byte, 60))
		removed.Delete(key)
	}
	check(t, tree.Apply(1, made))
	settle()
	check(t, tree.Apply(2, removed))
	settle()
	left := tree.level.Load().count()
	if left != 1 {
		t.Errorf("%d branches are left for a listing to pass over", left)
	}
	check(t, tree.Close())
}
