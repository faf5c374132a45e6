package pebble

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"testing"

	"ledgerline/internal/core/record"
)

const testOwners, testNames = 3, 1500

func openTier(t *testing.T, memoryBytes int64) *durableTier {
	h := newHealth()
	tier, err := openDurable(filepath.Join(t.TempDir(), "durable"), memoryBytes, h)
	check(t, err)
	t.Cleanup(func() {
		check(t, tier.close())
		check(t, h.err())
		h.close()
	})
	return tier
}

// testKey returns keys that ascend with i.
func testKey(i int) key {
	return key{tableEntry, uint64(1 + i/testNames), fmt.Sprintf("a name %05d", i%testNames)}
}

// randomChanges changes a stretch of want: it thins it out, empties it, or fills it.
func randomChanges(random *rand.Rand, want []entry) (changes record.Batch) {
	deletesInTen, stride := []int{0, 3, 10, 10}[random.IntN(4)], []int{1, 1, 5, 400}[random.IntN(4)]
	for i, end := random.IntN(len(want)), random.IntN(2*len(want)); i < min(end, len(want)); i += 1 + random.IntN(stride) {
		if want[i] = (entry{fmt.Sprint(random.Uint64()), true}); random.IntN(10) < deletesInTen {
			want[i] = entry{}
		}
		changes.Add(record.Change{Key: testKey(i).append(nil), Value: []byte(want[i].value), Deleted: !want[i].exists})
	}
	return changes
}

// Point reads and listings must follow every change: in either generation, in any level,
// in files mapped or not, across gaps, and while flushes and compactions replace files.
func TestReadsFollowChanges(t *testing.T) {
	for _, memoryBytes := range []int64{1 << 20, 64 << 30} {
		tier, random := openTier(t, memoryBytes), rand.New(rand.NewPCG(7, 8))
		want, gapsSeen := make([]entry, testOwners*testNames), 0
		check(t, tier.load([]record.Batch{randomChanges(random, want)}))
		for step := range uint64(120) {
			tier.apply(step+1, []record.Batch{randomChanges(random, want)})
			var background sync.WaitGroup
			background.Go(func() {
				var err error
				if step%4 == 3 {
					err = tier.flush(nil)
				} else if step%50 == 0 {
					err = tier.db.Compact(context.Background(), markKey, []byte{0xff}, false)
				}
				if err != nil {
					t.Error(err)
				}
			})
			comparePointReads(t, tier, want, random)
			for range 4 {
				compareListing(t, tier, want, random.IntN(len(want)))
			}
			background.Wait()
			if gapsSeen += len(tier.view.Load().gaps.list); t.Failed() {
				t.Fatalf("at step %d, with %d bytes of memory", step, memoryBytes)
			}
		}
		if gapsSeen == 0 {
			t.Error("no listing found a gap")
		}
	}
}

// Blocks of inodes, dense and sparse and with deletions, are each searched several times.
func TestLearntRowsFindTheSameInodes(t *testing.T) {
	tier, random := openTier(t, 64<<30), rand.New(rand.NewPCG(9, 10))
	want, keys := make([]entry, 30_000), []key{}
	for number := range uint64(len(want)) {
		keys = append(keys, key{table: tableInode, number: number})
	}
	for step := range uint64(4) {
		var changes record.Batch
		for i := random.IntN(5000); i < len(want)-5000*int(step); i += 1 + random.IntN(1+i/2000%8) {
			if want[i] = (entry{fmt.Sprintf("%0*d", 30+random.IntN(50), random.Uint64()), true}); step > 0 && random.IntN(200) == 0 {
				want[i] = entry{}
			}
			changes.Add(record.Change{Key: keys[i].append(nil), Value: []byte(want[i].value), Deleted: !want[i].exists})
		}
		tier.apply(step+1, []record.Batch{changes})
		check(t, tier.flush(nil))
		for range 2 {
			tier.getAll(keys, func(i int, got entry) {
				if got != want[i] {
					t.Fatalf("step %d, inode %d: got %v, want %v", step, i, got, want[i])
				}
			})
		}
	}
	for _, f := range tier.view.Load().files.byPath {
		for i := range f.inodeRows {
			if f.inodeRows[i].known.Load() {
				return
			}
		}
	}
	t.Error("no block's rows were learnt")
}

func comparePointReads(t *testing.T, tier *durableTier, want []entry, random *rand.Rand) {
	order, keys, answers := random.Perm(len(want))[:len(want)/3], []key{}, 0
	for _, i := range order {
		keys = append(keys, testKey(i))
	}
	tier.getAll(keys, func(position int, got entry) {
		if answers++; got != want[order[position]] {
			t.Errorf("%v: got %v, want %v", keys[position], got, want[order[position]])
		}
	})
	if answers != len(keys) {
		t.Errorf("%d answers for %d keys", answers, len(keys))
	}
}

func compareListing(t *testing.T, tier *durableTier, want []entry, after int) {
	var got, wanted []byte
	tier.scanOwner(testKey(after), func(name, value string) bool {
		got = appendBytes(appendBytes(got, name), value)
		return true
	})
	for i := after + 1; i%testNames != 0; i++ {
		if want[i].exists {
			wanted = appendBytes(appendBytes(wanted, testKey(i).name), want[i].value)
		}
	}
	if string(got) != string(wanted) {
		t.Errorf("the listing after %v differs", testKey(after))
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
