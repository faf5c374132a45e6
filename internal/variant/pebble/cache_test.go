package pebble

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
)

func TestCacheTurnsDownStaleFill(t *testing.T) {
	c, k := newCache(0), key{tableEntry, 7, "name"}
	released := c.released.Load() // a prefetch begins, and reads "old"
	c.change(k, entry{"new", true}, 1)
	c.released.Store(2)
	for i := range uint64(50_000) {
		c.fill(key{table: tableInode, number: i}, entry{"filler", true}, c.released.Load())
	}
	if _, ok := c.get(k); ok {
		t.Fatal("a stored change was never evicted")
	}
	c.fill(k, entry{"old", true}, released)
	if e, ok := c.get(k); ok {
		t.Fatalf("the cache took %q", e.value)
	}
}

// A tiny cache evicts all the time, while other goroutines read and fill it. No
// change may go missing before it is stored, and no old value may come back.
func TestCacheKeepsChangesUntilStored(t *testing.T) {
	const keys, storeLag = 20_000, 20
	c := newCache(256 << 10)
	keyOf := func(i int) key { return key{tableEntry, uint64(i % 97), fmt.Sprint("name", i)} }
	done := make(chan struct{})
	var others sync.WaitGroup
	defer others.Wait()
	defer close(done)
	for range 2 {
		others.Go(func() {
			for {
				select {
				case <-done:
					return
				default:
					c.get(keyOf(rand.IntN(keys)))
					c.tidy()
					c.fill(key{table: tableInode, number: rand.Uint64()}, entry{}, c.released.Load())
				}
			}
		})
	}
	random := rand.New(rand.NewPCG(1, 2))
	want, changedIn := make([]entry, keys), make([]uint64, keys)
	for round := uint64(storeLag); round < 500; round++ {
		for range 200 {
			i := random.IntN(keys)
			want[i], changedIn[i] = entry{fmt.Sprint(round, strings.Repeat("v", random.IntN(300))), true}, round
			c.change(keyOf(i), want[i], round)
			i = random.IntN(keys)
			got, ok := c.get(keyOf(i))
			if pinned := changedIn[i] != 0 && changedIn[i] >= c.released.Load(); ok && got != want[i] || !ok && pinned {
				t.Fatalf("round %d, key %d: got %v (cached: %v), want %v", round, i, got, ok, want[i])
			}
		}
		c.released.Store(round - storeLag)
	}
}
