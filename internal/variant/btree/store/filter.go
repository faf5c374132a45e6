package store

import (
	"encoding/binary"
	"math/bits"
	"sync/atomic"
)

// filterKeysPerWord gives eight bits a key, and passes one missing key in thirty.
const filterKeysPerWord = 8

// patchKeysPerWord passes one in two hundred, since a lookup may have to pass several patches.
const patchKeysPerWord = 4

// filterBits returns which of a filter's words stands for a hash, and the bits in it.
func filterBits(hash uint64, words int) (word int, bits uint64) {
	return int((hash >> 32) * uint64(words) >> 32), 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)
}

// A fixedFilter is words in little-endian order, as on disk.
type fixedFilter []byte

func (f fixedFilter) add(hash uint64) {
	word, bits := filterBits(hash, len(f)/8)
	binary.LittleEndian.PutUint64(f[8*word:], binary.LittleEndian.Uint64(f[8*word:])|bits)
}

func (f fixedFilter) mayHold(hash uint64) bool {
	word, bits := filterBits(hash, len(f)/8)
	return binary.LittleEndian.Uint64(f[8*word:])&bits == bits
}

// A growingFilter takes keys while it is read. One that is nil rules nothing out.
type growingFilter []atomic.Uint64

// newGrowingFilter has room for more keys than so many.
func newGrowingFilter(keys int) growingFilter {
	return make(growingFilter, 2<<bits.Len(uint(keys/filterKeysPerWord)))
}

func (f growingFilter) hasRoomFor(keys int) bool { return keys <= len(f)*filterKeysPerWord }

func (f growingFilter) add(hash uint64) {
	word, bits := filterBits(hash, len(f))
	f[word].Or(bits)
}

func (f growingFilter) mayHold(hash uint64) bool {
	word, bits := filterBits(hash, len(f))
	return f == nil || f[word].Load()&bits == bits
}
