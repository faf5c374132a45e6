package bolt

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/internal/record"
	"ledgerline/internal/variant"
)

func smallCache() cache {
	return newCache(make([]atomic.Uint64, 100*recordSetWords), recordSetWords, 0)
}

func TestCacheIsNeverStaleAsItEvicts(t *testing.T) {
	c, rng, state := smallCache(), rand.New(rand.NewPCG(5, 6)), make(map[string]string)
	hits := 0
	for i := range 40_000 {
		key := fmt.Append(nil, rng.IntN(500))
		hash := hashKey(key)
		want, exists := state[string(key)]
		if got, found, _ := c.get(nil, key, hash); found != unknown {
			if hits++; string(got) != want || exists != (found == present) {
				t.Fatalf("step %d: key %s is stale", i, key)
			}
		}
		switch rng.IntN(4) {
		case 0:
			delete(state, string(key))
			c.put(key, hash, nil, absent)
		case 1, 2:
			state[string(key)] = strings.Repeat(fmt.Sprint(i), rng.IntN(1<<rng.IntN(8)))
			c.put(key, hash, []byte(state[string(key)]), present)
		}
	}
	if hits < 10_000 {
		t.Fatalf("only %d hits", hits)
	}
}

func TestNewCachesForgetTheOld(t *testing.T) {
	a, err := newArena(0)
	must(t, err)
	defer func() { must(t, a.release()) }()
	_, old := a.emptyCaches()
	old.put([]byte("unstored"), 7, nil, present)
	_, c := a.emptyCaches()
	for range 2 { // before and after the set is written again
		if _, found, _ := c.get(nil, []byte("unstored"), 7); found != unknown {
			t.Fatal("a change outlived its machine")
		}
		c.put([]byte("neighbour"), 7, nil, present)
	}
}

func TestCacheDropsAFillThatRacedWithAWrite(t *testing.T) {
	c, key := smallCache(), []byte("key")
	_, _, ticket := c.get(nil, key, hashKey(key))
	c.put(key, hashKey(key), []byte("new"), present)
	c.fill(key, hashKey(key), []byte("old"), present, ticket)
	if got, _, _ := c.get(nil, key, hashKey(key)); string(got) != "new" {
		t.Fatalf("got %q", got)
	}
}

func TestArenaGrowsWithTheNamespace(t *testing.T) {
	opened, err := Open(variant.Options{Dir: t.TempDir(), MemoryBytes: 2 << 30})
	must(t, err)
	defer func() { must(t, opened.Close()) }()
	s := opened.(*store)
	m, err := s.Start(0, 0)
	must(t, err)
	defer m.Stop()
	if s.nextGrowth() != nil || s.arena.ready() != arenaStepBytes {
		t.Fatal("an empty store wants more than the first step")
	}
	var batch record.Batch
	for i := range uint64(3 << 10) {
		batch.Put(appendKey(nil, tableXattr, i, "name"), make([]byte, 1<<10))
	}
	must(t, s.Load(batch))
	for s.nextGrowth() != nil {
		time.Sleep(time.Millisecond)
	}
	m.Stored(0)
	if got := m.(*machine).cachedBytes(); got != 8<<20 {
		t.Fatalf("3 MiB of records have %d bytes of caches", got)
	}
}
