package store

import (
	"crypto/rand"
	"encoding/binary"
	"math/bits"
)

const (
	filterBitsPerRow = 10
	filterProbes     = 6
	// filterLineBytes is one line of the processor's cache, which holds all of a key's bits.
	filterLineBytes = 64

	prime = 1<<61 - 1
)

// secret keys the filters' hash. Filters are kept on disk and a seed of maphash cannot be, so a
// key is read as a polynomial, and evaluated at this point, which the kernel drew for the store.
type secret uint64

func newSecret() secret {
	var drawn [8]byte
	rand.Read(drawn[:])
	return secret(binary.LittleEndian.Uint64(drawn[:]) % prime)
}

func (s secret) hash(key []byte) uint64 {
	whole := key
	sum := uint64(len(key))
	for ; len(key) >= 8; key = key[7:] {
		sum = s.times(sum) + binary.LittleEndian.Uint64(key)&(1<<56-1)
	}
	last := whole[max(len(whole)-8, 0):]
	tail := firstBytes(last, len(last)) >> (8 * uint(len(last)-len(key)))
	sum = s.times(s.times(sum) + tail)
	// Keys that count upwards would otherwise give evenly spaced sums.
	high, low := bits.Mul64(sum, sum^0x9e3779b97f4a7c15)
	return high ^ low
}

// times multiplies modulo the prime, but may leave a result that is a little above it.
func (s secret) times(x uint64) uint64 {
	high, low := bits.Mul64(x, uint64(s))
	folded := low&prime + (high<<3 | low>>61)
	return folded&prime + folded>>61
}

// filter is a Bloom filter that admits about one absent key in a hundred. An empty one admits all.
type filter []byte

func newFilter(hashes []uint64) filter {
	const lineBits = 8 * filterLineBytes
	lines := (len(hashes)*filterBitsPerRow + lineBits - 1) / lineBits
	f := make(filter, lines*filterLineBytes)
	for _, hash := range hashes {
		line, probes := f.line(hash)
		for range filterProbes {
			line[probes>>3%filterLineBytes] |= 1 << (probes % 8)
			probes >>= 9
		}
	}
	return f
}

func (f filter) admits(hash uint64) bool {
	if len(f) == 0 {
		return true
	}
	line, probes := f.line(hash)
	for range filterProbes {
		if line[probes>>3%filterLineBytes]&(1<<(probes%8)) == 0 {
			return false
		}
		probes >>= 9
	}
	return true
}

func (f filter) line(hash uint64) (line *[filterLineBytes]byte, probes uint64) {
	index, _ := bits.Mul64(hash, uint64(len(f)/filterLineBytes))
	return (*[filterLineBytes]byte)(f[index*filterLineBytes:]), hash * 0xd6e8feb86659fd93 >> 10
}
