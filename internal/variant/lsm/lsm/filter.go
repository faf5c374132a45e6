package lsm

import "math/bits"

const (
	lineBytes   = 64
	lineBits    = 8 * lineBytes
	bitsForHash = 6
)

// filter is a Bloom filter that has all the bits of a hash in one cache line. An empty one rules nothing out.
type filter []byte

func newFilter(hashes []uint64, bitsEach int) filter {
	f := make(filter, (len(hashes)*bitsEach+lineBits-1)/lineBits*lineBytes)
	for _, hash := range hashes {
		line, positions := f.locate(hash)
		for range bitsForHash {
			line[positions%lineBits/8] |= 1 << (positions % 8)
			positions /= lineBits
		}
	}
	return f
}

// locate chooses the line by the high half of a product, and the bits by the low half.
func (f filter) locate(hash uint64) (line *[lineBytes]byte, positions uint64) {
	number, rest := bits.Mul64(hash, uint64(len(f)/lineBytes))
	return (*[lineBytes]byte)(f[number*lineBytes:]), rest ^ hash>>32
}

func (f filter) mayHave(hash uint64) bool {
	if len(f) == 0 {
		return true
	}
	line, positions := f.locate(hash)
	all := byte(1)
	for range bitsForHash {
		all &= line[positions%lineBits/8] >> (positions % 8)
		positions /= lineBits
	}
	return all != 0
}

// glimpse loads a hash's line into the processor's cache. The result means nothing.
func (f filter) glimpse(hash uint64) byte {
	if len(f) == 0 {
		return 0
	}
	line, _ := f.locate(hash)
	return line[0]
}
