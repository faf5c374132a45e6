package pebble

import (
	"math/bits"
	"sync/atomic"
)

// nameFilter is a Bloom filter, with all bits of a key in one word. It is given
// every entry and xattr that the machine puts under an inode of its own making.
// So it shows most new names to be free without a visit to the store, which is
// what filling a tree would spend most of its time on. As it fills up, it only
// becomes less useful.
type nameFilter []atomic.Uint64

func (f nameFilter) locate(hash uint64) (word *atomic.Uint64, mask uint64) {
	i, _ := bits.Mul64(hash, uint64(len(f)))
	return &f[i], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)
}

func (f nameFilter) add(hash uint64) {
	word, mask := f.locate(hash)
	word.Or(mask)
}

func (f nameFilter) mayHave(hash uint64) bool {
	word, mask := f.locate(hash)
	return word.Load()&mask == mask
}
