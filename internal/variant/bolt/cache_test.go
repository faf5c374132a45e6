package bolt

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant"
)

// Few sets, many keys and several writers make for evictions and torn copies.
func TestCacheReturnsOnlyWhatWasPutForTheKey(t *testing.T) {
	c, err := newCache(0)
	must(t, err)
	defer func() { must(t, c.release()) }()
	var users sync.WaitGroup
	for user := range uint64(3) {
		users.Go(func() {
			rng, hits := rand.New(rand.NewPCG(5, user)), 0
			for range 40_000 {
				n := rng.IntN(60)
				key, hash, found := fmt.Append(nil, n), scatter(uint64(n%8)), present
				value := bytes.Repeat(key, n%7*n/3)
				if n%14 == 0 {
					found = absent
				}
				switch got, gotFound := c.get(nil, key, hash); {
				case gotFound == unknown:
					c.put(key, hash, value, found)
				case gotFound == found && bytes.Equal(got, value):
					hits++
				default:
					t.Errorf("key %s has %q", key, got)
					return
				}
			}
			if hits < 4000 {
				t.Errorf("only %d hits", hits)
			}
		})
	}
	users.Wait()
}

func TestCachesGrowWithTheNamespace(t *testing.T) {
	opened, err := Open(variant.Options{Dir: t.TempDir(), MemoryBytes: 2 << 30})
	must(t, err)
	defer func() { must(t, opened.Close()) }()
	s := opened.(*store)
	isGrowing := func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.nextGrowth() != nil
	}
	if isGrowing() {
		t.Fatal("an empty store wants more than the first step")
	}
	var batch record.Batch
	for i := range uint64(20 << 10) {
		batch.Put(appendKey(nil, tableXattr, i, "name"), make([]byte, 1<<10))
	}
	must(t, s.Load(batch))
	for isGrowing() {
		time.Sleep(time.Millisecond)
	}
	if routes, records := s.routes.readyBytes.Load(), s.records.readyBytes.Load(); routes != 4<<20 || records != hugePageBytes {
		t.Fatalf("20 MiB of records have caches of %d and %d bytes", routes, records)
	}
}
