package pebble

import (
	"math/bits"
	"sync/atomic"
)

// keyFilter is a Bloom filter over hashes of keys, safe for concurrent use. All
// bits of a key lie in one word. As it fills up, it only becomes less useful.
type keyFilter []atomic.Uint64

func newKeyFilter(sizeBytes int64) keyFilter { return make(keyFilter, sizeBytes/8+1) }

func (f keyFilter) locate(hash uint64) (word *atomic.Uint64, mask uint64) {
	i, _ := bits.Mul64(hash, uint64(len(f)))
	return &f[i], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)
}

func (f keyFilter) add(hash uint64) {
	word, mask := f.locate(hash)
	word.Or(mask)
}

func (f keyFilter) mayHave(hash uint64) bool {
	word, mask := f.locate(hash)
	return word.Load()&mask == mask
}
