package sqlite

import (
	"encoding/binary"
	"hash/crc32"
)

// filter is a Bloom filter that keeps the four bits of a key in one word, and is
// wrong about once in a hundred times. It holds groups as well as keys, so that
// a listing can pass over a run too. The empty filter admits everything.
type filter []byte

const filterBitsPerKey = 12

// keyHash is the same in every process, because filters are stored.
type keyHash uint32

func hashKey(key []byte) keyHash { return keyHash(crc32.Checksum(key, castagnoli)) }

func (f filter) locate(h keyHash) (word []byte, bits uint64) {
	mixed := uint64(h) * 0x9e3779b97f4a7c15
	index := (mixed >> 32) * uint64(len(f)/8) >> 32
	return f[index*8:], 1<<(mixed>>8&63) | 1<<(mixed>>14&63) | 1<<(mixed>>20&63) | 1<<(mixed>>26&63)
}

func (f filter) expect(h keyHash) {
	if len(f) > 0 {
		word, _ := f.locate(h)
		expect(&word[0])
	}
}

func (f filter) admits(h keyHash) bool {
	if len(f) == 0 {
		return true
	}
	word, bits := f.locate(h)
	return binary.LittleEndian.Uint64(word)&bits == bits
}

// filterBuilder collects keys, which must come in order.
type filterBuilder struct {
	hashes []keyHash
	group  [groupBytes]byte
}

func (b *filterBuilder) add(key []byte) {
	b.hashes = append(b.hashes, hashKey(key))
	if len(key) > groupBytes && b.group != [groupBytes]byte(key) {
		b.group = [groupBytes]byte(key)
		b.hashes = append(b.hashes, hashKey(key[:groupBytes]))
	}
}

func (b *filterBuilder) build() filter {
	f := make(filter, (len(b.hashes)*filterBitsPerKey/64+1)*8)
	for _, h := range b.hashes {
		word, bits := f.locate(h)
		binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|bits)
	}
	return f
}
