package pebble

import (
	"encoding/binary"
	"math/bits"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"
)

// keyFilter is a Bloom filter over hashes of keys, safe for concurrent use. All
// bits of a key lie in one word. As it fills up, it only becomes less useful.
type keyFilter []atomic.Uint64

func newKeyFilter(sizeBytes int64) keyFilter { return make(keyFilter, sizeBytes/8+1) }

func filterWord(hash uint64, words int) uint64 {
	i, _ := bits.Mul64(hash, uint64(words))
	return i
}

func filterMask(hash uint64) uint64 {
	return 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)
}

func (f keyFilter) word(hash uint64) *atomic.Uint64 { return &f[filterWord(hash, len(f))] }

func (f keyFilter) add(hash uint64) { f.word(hash).Or(filterMask(hash)) }

func (f keyFilter) mayHave(hash uint64) bool {
	mask := filterMask(hash)
	return f.word(hash).Load()&mask == mask
}

// filterBitsPerKey lets about one absent key in fifty pass a file's filter.
const filterBitsPerKey = 10

// fileFilter is a keyFilter as a table file holds it, in little-endian words. Unlike
// with Pebble's own, one hash serves for all files, and tells which word to warm.
type fileFilter []byte

func (f fileFilter) word(hash uint64) []byte { return f[8*filterWord(hash, len(f)/8):] }

func (f fileFilter) mayHave(hash uint64) bool {
	mask := filterMask(hash)
	return binary.LittleEndian.Uint64(f.word(hash))&mask == mask
}

// filterPolicy has Pebble write and read fileFilters.
type filterPolicy struct{}

func (filterPolicy) Name() string { return "ledgerline.word" }

func (filterPolicy) MayContain(_ pebble.FilterType, filter, key []byte) bool {
	return fileFilter(filter).mayHave(xxh3.Hash(key))
}

func (filterPolicy) NewWriter(pebble.FilterType) pebble.FilterWriter { return &filterWriter{} }

type filterWriter struct{ hashes []uint64 }

func (w *filterWriter) AddKey(key []byte) { w.hashes = append(w.hashes, xxh3.Hash(key)) }

func (w *filterWriter) Finish(dst []byte) []byte {
	f := make(fileFilter, 8*(len(w.hashes)*filterBitsPerKey/64+1))
	for _, hash := range w.hashes {
		word := f.word(hash)
		binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|filterMask(hash))
	}
	w.hashes = w.hashes[:0]
	return append(dst, f...)
}
