package store

import (
	"math/bits"
	"sync/atomic"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant/isam/warm"
)

// sieve is a Bloom filter of pending rows. It is added to while it is read, which only makes it admit more. An empty one admits all.
type sieve []atomic.Uint64

// A sieve admits about one absent key in 30 when it is full, and one in 600 when it is new.
const fullWordRows, newWordRows = 8, 2

func newSieve(rows int) sieve { return make(sieve, rows/newWordRows+1) }

func (s sieve) isFullWith(rows int) bool { return rows >= fullWordRows*len(s) }

// word returns nil if the sieve is empty.
func (s sieve) word(hash uint64) *atomic.Uint64 {
	if len(s) == 0 {
		return nil
	}
	i, _ := bits.Mul64(hash, uint64(len(s)))
	return &s[i]
}

func sieveBits(hash uint64) uint64 { return 1<<(hash%64) | 1<<(hash>>6%64) | 1<<(hash>>12%64) }

func (s sieve) admits(hash uint64) bool {
	return len(s) == 0 || sieveBits(hash)&^s.word(hash).Load() == 0
}

func (s sieve) add(changes record.Batch, key secret) {
	hashes := make([]uint64, 0, 32)
	for len(changes) > 0 {
		for len(changes) > 0 && len(hashes) < cap(hashes) {
			change, rest, _ := changes.Next()
			hash := key.hash(change.Key)
			warm.Object(s.word(hash))
			hashes = append(hashes, hash)
			changes = rest
		}
		for _, hash := range hashes {
			s.word(hash).Or(sieveBits(hash))
		}
		hashes = hashes[:0]
	}
}
