package pebble

import (
	"encoding/binary"
	"math"
	"math/bits"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"

	"ledgerline/internal/core/record"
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
	return 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63) | 1<<(hash>>24&63)
}

func (f keyFilter) word(hash uint64) *atomic.Uint64 { return &f[filterWord(hash, len(f))] }

func (f keyFilter) add(hash uint64) { f.word(hash).Or(filterMask(hash)) }

func (f keyFilter) addAll(changes record.Batch) {
	var hasher keyHasher
	for hashes := make([]uint64, 0, touchBatch+1); len(changes) > 0; hashes = hashes[:0] {
		for len(changes) > 0 && len(hashes) < touchBatch {
			c, rest, _ := changes.Next()
			hashes, changes = hasher.append(hashes, c.Key), rest
		}
		var warmth uint64 // see warm.go
		for _, hash := range hashes {
			warmth += f.word(hash).Load()
		}
		consume(byte(warmth))
		for _, hash := range hashes {
			f.add(hash)
		}
	}
}

func (f keyFilter) mayHave(hash uint64) bool {
	mask := filterMask(hash)
	return f.word(hash).Load()&mask == mask
}

// keyHasher gives the hashes that filters hold for ascending keys: each key's own,
// and that of each owner of names, so that a listing can pass over most layers.
type keyHasher struct{ lastOwner [keyPrefixBytes]byte }

func (h *keyHasher) append(hashes []uint64, key []byte) []uint64 {
	if len(key) > keyPrefixBytes && [keyPrefixBytes]byte(key) != h.lastOwner {
		h.lastOwner = [keyPrefixBytes]byte(key)
		hashes = append(hashes, ownerHash(key))
	}
	return append(hashes, xxh3.Hash(key))
}

func ownerHash(key []byte) uint64 { return xxh3.Hash(key[:keyPrefixBytes]) }

// filterBitsPerKey lets about one absent key in 150 pass a file's filter.
const filterBitsPerKey = 14

// fileFilter is a keyFilter as a table file holds it, in little-endian words. Unlike
// with Pebble's own, one hash serves for all files, and tells which word to warm.
type fileFilter []byte

// passAll stands in for the filter of a file that has none.
var passAll = fileFilter(binary.LittleEndian.AppendUint64(nil, math.MaxUint64))

func (f fileFilter) word(hash uint64) *[8]byte { return (*[8]byte)(f[8*filterWord(hash, len(f)/8):]) }

func (f fileFilter) mayHave(hash uint64) bool { return passes(f.word(hash), hash) }

func passes(word *[8]byte, hash uint64) bool {
	mask := filterMask(hash)
	return binary.LittleEndian.Uint64(word[:])&mask == mask
}

// filterPolicy has Pebble write and read fileFilters.
type filterPolicy struct{}

func (filterPolicy) Name() string { return "ledgerline.word" }

func (filterPolicy) MayContain(_ pebble.FilterType, filter, key []byte) bool {
	return fileFilter(filter).mayHave(xxh3.Hash(key))
}

func (filterPolicy) NewWriter(pebble.FilterType) pebble.FilterWriter { return &filterWriter{} }

type filterWriter struct {
	hasher keyHasher
	hashes []uint64
}

func (w *filterWriter) AddKey(key []byte) { w.hashes = w.hasher.append(w.hashes, key) }

func (w *filterWriter) Finish(dst []byte) []byte {
	f := make(fileFilter, 8*(len(w.hashes)*filterBitsPerKey/64+1))
	for _, hash := range w.hashes {
		word := f.word(hash)[:]
		binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|filterMask(hash))
	}
	*w = filterWriter{hashes: w.hashes[:0]}
	return append(dst, f...)
}
