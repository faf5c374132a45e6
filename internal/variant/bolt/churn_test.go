package bolt

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/core/record"
)

// sortedBatch returns changes to these keys, with nil for a deletion.
func sortedBatch(changes map[string][]byte) (batch record.Batch) {
	for _, key := range slices.Sorted(maps.Keys(changes)) {
		batch.Add(record.Change{Key: []byte(key), Value: changes[key], Deleted: changes[key] == nil})
	}
	return batch
}

// awaitQuiet flushes, and waits until no merge or removal is left to do.
func awaitQuiet(t *testing.T, s *store) (diskBytes int64) {
	t.Helper()
	must(t, s.Flush())
	for ; ; time.Sleep(5 * time.Millisecond) {
		must(t, s.await(func() bool { return len(s.merging) == 0 && s.dueRuns() == nil }))
		found, err := listFiles(s.dir)
		must(t, err)
		s.commitMu.Lock()
		m := s.manifest
		s.commitMu.Unlock()
		if len(m.unnamed(found)) > 0 {
			continue
		}
		for _, number := range found {
			info, err := os.Stat(filePath(s.dir, number))
			must(t, err)
			diskBytes += info.Size()
		}
		return diskBytes
	}
}

func liveHeapBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// Each lap changes as many files as there are: for ten million, at 100,000 changes a
// second, a lap would be 100 seconds.
func TestDiskAndMemoryLevelOffUnderChurn(t *testing.T) {
	const files, batches, laps = 20_000, 8, 10
	for name, replacedShare := range map[string]float64{"rewriting": 0, "replacing": 1, "both": 0.2} {
		t.Run(name, func(t *testing.T) {
			s, rng := openSmall(t, t.TempDir()), rand.New(rand.NewPCG(13, 14))
			inodes, counter := make([]uint64, files), uint64(0)
			write := func(changes map[string][]byte, file int, entry, inode []byte) {
				changes[string(appendKey(nil, tableEntry, uint64(file/50), fmt.Sprintf("%x", scatter(inodes[file]))))] = entry
				changes[string(appendKey(nil, tableInode, inodes[file], ""))] = inode
			}
			var firstDisk, firstHeap int64
			for step := range batches * laps {
				changes := make(map[string][]byte)
				for i := range files / batches {
					file := step*files/batches + i
					if file >= files {
						file = rng.IntN(files)
					}
					if inodes[file] == 0 || rng.Float64() < replacedShare {
						write(changes, file, nil, nil)
						counter++
						inodes[file] = counter
					}
					write(changes, file, make([]byte, 5), make([]byte, 60))
				}
				if must(t, s.Apply(uint64(step+1), sortedBatch(changes))); (step+1)%batches != 0 {
					continue
				}
				disk, heap := awaitQuiet(t, s), liveHeapBytes()
				if t.Logf("%d bytes of disk a file, and %d KiB of heap", disk/files, heap>>10); firstDisk == 0 {
					firstDisk, firstHeap = disk, heap
				}
				if disk > 300*files || heap > firstHeap+int64(s.memoryBytes)/2 {
					t.Fatalf("disk went from %d to %d bytes, and heap from %d to %d", firstDisk, disk, firstHeap, heap)
				}
			}
		})
	}
}

// listStore returns the names from after on, and how many deletions lay among them.
func listStore(t *testing.T, s *store, after string, limit int) (names []string, deletions int) {
	t.Helper()
	v := s.pin()
	defer s.unpin(v)
	l := lister{start: append(appendKey(nil, tableEntry, 7, after), 0), prefixHash: hashKey(appendKey(nil, tableEntry, 7, ""))}
	must(t, l.seekStore(s, v))
	for c := l.next(); c != nil && len(names) < limit; c = l.next() {
		if c.Deleted {
			deletions++
		} else {
			names = append(names, string(c.Key[prefixBytes:]))
		}
	}
	must(t, l.clear(s, v))
	return names, deletions
}

func TestClearingsSpareListingsAndStayTrue(t *testing.T) {
	const span = 9000 // below minDeletions, so that they stay for a while
	s, rng, exists := openSmall(t, t.TempDir()), rand.New(rand.NewPCG(15, 16)), make(map[string]bool)
	name, checkpoint := func(i int) string { return fmt.Sprintf("%05d", i) }, uint64(0)
	apply := func(edit func(i int) bool) {
		changes := make(map[string][]byte)
		for i := range span {
			key := string(appendKey(nil, tableEntry, 7, name(i)))
			if wanted := edit(i); wanted && !exists[name(i)] {
				changes[key], exists[name(i)] = []byte("entry"), true
			} else if !wanted && exists[name(i)] {
				changes[key] = nil
				delete(exists, name(i))
			}
		}
		checkpoint++
		must(t, s.Apply(checkpoint, sortedBatch(changes)))
	}
	check := func(after string, limit int) (deletions int) {
		t.Helper()
		want := slices.DeleteFunc(slices.Sorted(maps.Keys(exists)), func(name string) bool { return name <= after })
		got, deletions := listStore(t, s, after, limit)
		if !slices.Equal(got, want[:min(limit, len(want))]) {
			t.Fatalf("checkpoint %d: the names after %q are wrong", checkpoint, after)
		}
		return deletions
	}
	// A merge drops the deletions of names that a clearing has.
	apply(func(int) bool { return true })
	awaitQuiet(t, s)
	apply(func(i int) bool { return i%100 == 0 })
	check("", 100)
	apply(func(i int) bool { return i%200 == 0 })
	awaitQuiet(t, s)
	must(t, s.compact(s.view.Load().disk, dropDeletions))
	check("", 100)

	for range 6 {
		apply(func(int) bool { return true })
		awaitQuiet(t, s)
		apply(func(i int) bool { return rng.IntN(200) == 0 || i > span-2000 })
		if first, second := check("", 100), check("", 100); first < minCleared || second > 0 {
			t.Fatalf("two listings stepped over %d and %d deletions", first, second)
		}
		for range 12 {
			apply(func(i int) bool { return exists[name(i)] && rng.IntN(20) > 0 || rng.IntN(1000) == 0 })
			if rng.IntN(2) == 0 {
				must(t, s.Flush())
			}
			check("", 2000)
			check(name(rng.IntN(span)), 2000)
		}
	}
}
