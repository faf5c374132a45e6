package sqlite

import (
	"hash/crc32"
	"sync/atomic"
)

// filter is a Bloom filter that keeps the four bits of a key in one word, and is
// wrong about once in a hundred times. It holds groups as well as keys, so that
// a listing can pass over a run too. The empty filter admits everything.
type filter []uint64

const filterBitsPerKey = 12

func newFilter(keys int) filter { return make(filter, keys*filterBitsPerKey/64+1) }

// keyHash is the same in every process, because filters and tags are stored.
type keyHash uint64

func hashKey(key []byte) keyHash {
	return keyHash(crc32.Checksum(key, castagnoli)) * 0x9e3779b97f4a7c15
}

// tag is twelve bits that tell a key from most others in its block.
func (h keyHash) tag() uint16 { return uint16(h >> 52) }

func (h keyHash) bits() uint64 {
	return 1<<(h>>8&63) | 1<<(h>>14&63) | 1<<(h>>20&63) | 1<<(h>>26&63)
}

func (f filter) word(h keyHash) *uint64 { return &f[uint64(h>>32)*uint64(len(f))>>32] }

func (f filter) admits(h keyHash) bool {
	return len(f) == 0 || h.bits()&^atomic.LoadUint64(f.word(h)) == 0
}

// add may run while the filter is read.
func (f filter) add(hashes []keyHash) {
	const ahead = 8
	for i, h := range hashes {
		expect(f.word(hashes[min(i+ahead, len(hashes)-1)]))
		if !f.admits(h) {
			atomic.OrUint64(f.word(h), h.bits())
		}
	}
}

// filterBuilder collects keys, which must come in order.
type filterBuilder struct {
	hashes []keyHash
	group  [groupBytes]byte
}

func (b *filterBuilder) add(key []byte, h keyHash) {
	b.hashes = append(b.hashes, h)
	if len(key) > groupBytes && b.group != [groupBytes]byte(key) {
		b.group = [groupBytes]byte(key)
		b.hashes = append(b.hashes, hashKey(key[:groupBytes]))
	}
}

func (b *filterBuilder) build() filter {
	f := newFilter(len(b.hashes))
	for _, h := range b.hashes {
		*f.word(h) |= h.bits()
	}
	return f
}
