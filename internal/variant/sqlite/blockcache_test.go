package sqlite

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"testing"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant"
)

// The store has several times the blocks that its cache can hold, and is rewritten
// while it is read, so frames are evicted and released under their readers.
func TestLookupsSurviveEvictionAndMerges(t *testing.T) {
	t.Parallel()
	const records = 20_000
	keyOf := func(n uint64) []byte {
		return encoder{}.key(tableEntry, n/3000, string(encoder("long-prefix").be64(n)))
	}
	valueOf := func(n uint64) []byte { return bytes.Repeat(encoder{}.be64(n), 1+int(n%9)) }
	var all record.Batch
	for n := uint64(0); n < records; n += 2 {
		all.Put(keyOf(n), valueOf(n))
	}
	opened, err := open(variant.Options{Dir: t.TempDir(), MemoryBytes: 256 << 10}, 8*testShelfBytes)
	must(t, err)
	defer opened.Close()
	s := opened.(*store)
	rewrite := func(checkpoint uint64) {
		must(t, s.Apply(checkpoint, all))
		must(t, s.Flush())
	}
	rewrite(1)
	var readers sync.WaitGroup
	defer readers.Wait()
	for range 3 {
		readers.Go(func() {
			var scratch search
			for range 2 * records {
				n, v := rand.Uint64N(records), s.acquire()
				value, exists, err := v.get(nil, keyOf(n), &scratch)
				if v.release(); err != nil || exists != (n%2 == 0) || exists && !bytes.Equal(value, valueOf(n)) {
					t.Errorf("record %d: got %x, %t, %v", n, value, exists, err)
					return
				}
			}
		})
	}
	for checkpoint := uint64(2); checkpoint < 6; checkpoint++ {
		rewrite(checkpoint)
	}
}
