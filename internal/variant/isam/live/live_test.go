package live

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

// churn adds mostly and then removes mostly, so that a structure grows and shrinks through all its sizes.
func churn(keys uint64, add, remove func(key uint64), compare func()) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, addsInHundred := range []int{90, 50, 1, 70, 0} {
		for range 6 * keys {
			key := random.Uint64N(keys)
			if random.IntN(100) < addsInHundred {
				add(key)
			} else {
				remove(key)
			}
		}
		compare()
	}
}

func TestIndexIsASortedSet(t *testing.T) {
	var index Index
	want := map[Pair]bool{}
	pair := func(key uint64) Pair { return Pair{key % 97, key / 97} }
	add := func(key uint64) {
		index.Insert(pair(key))
		want[pair(key)] = true
	}
	remove := func(key uint64) {
		index.Delete(pair(key))
		delete(want, pair(key))
	}
	churn(20_000, add, remove, func() {
		sorted := slices.SortedFunc(maps.Keys(want), func(a, b Pair) int {
			return cmp.Or(cmp.Compare(a.Major, b.Major), cmp.Compare(a.Minor, b.Minor))
		})
		for _, from := range []Pair{{}, {40, 100}, {96, 1 << 40}} {
			rest := slices.DeleteFunc(slices.Clone(sorted), func(p Pair) bool { return p.Less(from) })
			got := slices.Collect(index.From(from))
			if !slices.Equal(got, rest) {
				t.Fatalf("from %v: %d pairs that differ from the %d wanted", from, len(got), len(rest))
			}
		}
		if len(index.chunks) > 2+len(want)/(chunkPairs/8) {
			t.Errorf("%d chunks for %d pairs", len(index.chunks), len(want))
		}
	})
}

// Half of the timers crowd into a few deadlines, and the others have so many that some share a bucket.
func TestCalendarAgreesWithAnIndex(t *testing.T) {
	const keys = 20_000
	var calendar Calendar
	var want Index
	timer := func(key uint64) Pair { return Pair{key % [...]uint64{14, 7001}[key%2], key} }
	add := func(key uint64) {
		calendar.insert(timer(key))
		want.Insert(timer(key))
	}
	remove := func(key uint64) {
		calendar.delete(timer(key))
		want.Delete(timer(key))
	}
	churn(keys, add, remove, func() {
		for _, from := range []Pair{{}, {4, 9000}, {3000, 1 << 40}} {
			if !slices.Equal(slices.Collect(calendar.From(from)), slices.Collect(want.From(from))) {
				t.Fatalf("the timers from %v differ", from)
			}
		}
		for key := range uint64(keys) {
			if calendar.Has(timer(key)) != want.Has(timer(key)) {
				t.Fatalf("only one of the two has %v", timer(key))
			}
		}
		for deadline := range calendar.deadlines.From(Pair{}) {
			if len(slices.Collect(want.Under(deadline.Major, 0))) == 0 {
				t.Fatalf("deadline %d has outlived its timers", deadline.Major)
			}
		}
	})
}

func TestQueueIsASortedSetAndGivesRoomBack(t *testing.T) {
	var got queue
	var want []uint64
	compare := func() {
		if !slices.Equal(got.all(), want) || cap(got.room) > max(32, 8*(len(want)+1)) {
			t.Fatalf("the queue has %v in room for %d, want %v", got.all(), cap(got.room), want)
		}
	}
	add := func(key uint64) {
		at, found := slices.BinarySearch(want, key)
		if !found {
			want = slices.Insert(want, at, key)
			got.add(key)
		}
	}
	remove := func(key uint64) {
		at, found := slices.BinarySearch(want, key)
		if found {
			want = slices.Delete(want, at, at+1)
			got.remove(key)
		}
	}
	const keys = 1024
	churn(keys, add, remove, compare)
	for key := range uint64(20 * keys) {
		add(key)
		remove(key - keys)
		compare()
	}
}

func TestHashedIsAMap(t *testing.T) {
	const keys = 100_000
	var got hashed[uint64, uint64]
	want := map[uint64]uint64{}
	add := func(key uint64) {
		*got.at(key)++
		want[key]++
	}
	remove := func(key uint64) {
		if want[key] != 0 {
			got.remove(key)
			delete(want, key)
		}
	}
	churn(keys, add, remove, func() {
		for key := range uint64(keys) {
			if got.get(key) != want[key] {
				t.Fatalf("key %d has %d, want %d", key, got.get(key), want[key])
			}
		}
	})
}

func TestHoldersAreThoseOfTheHandlesAtEveryEpoch(t *testing.T) {
	const inodes, sessions, handles, rounds = 4, 5, 2, 3000
	random := rand.New(rand.NewPCG(1, 1))
	tables := New()
	for epoch := Epoch(1); epoch <= rounds; epoch++ {
		tables.BeginRound(epoch)
		for range 3 {
			key := HandleKey{1 + random.Uint64N(sessions), random.Uint64N(handles)}
			// Inode 0 deletes the handle.
			tables.Handles.Set(key, Handle{Inode: random.Uint64N(inodes + 1)})
		}
		oldest := max(epoch, 5) - 4
		tables.Forget(oldest)
		at := min(epoch, oldest+Epoch(random.Uint64N(5)))
		want := map[uint64][]uint64{}
		for i := range uint64(sessions * handles) {
			key := HandleKey{1 + i/handles, i % handles}
			inode := tables.Handles.At(at, key).Inode
			want[inode] = slices.Compact(append(want[inode], key.Session))
		}
		for inode := uint64(1); inode <= inodes; inode++ {
			got := slices.Sorted(tables.Holders(at, inode))
			if !slices.Equal(got, want[inode]) {
				t.Fatalf("inode %d had the holders %v at epoch %d, want %v", inode, got, at, want[inode])
			}
		}
	}
	for i := range uint64(sessions * handles) {
		tables.Handles.Delete(HandleKey{1 + i/handles, i % handles})
	}
	for _, shard := range tables.holdings.rows.shards {
		if shard.used != 0 {
			t.Fatal("a holding has outlived its handles")
		}
	}
}
