package lsm

import (
	"bytes"
	"math/bits"
)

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
		p := f.locate(hash)
		for range bitsForHash {
			p.line[p.positions%lineBits/8] |= 1 << (p.positions % 8)
			p.positions /= lineBits
		}
	}
	return f
}

// probe is where a filter has the bits of a hash.
type probe struct {
	line      *[lineBytes]byte
	positions uint64
}

var fullLine = [lineBytes]byte(bytes.Repeat([]byte{0xff}, lineBytes))

// locate chooses the line by the high half of a product, and the bits by the low half.
func (f filter) locate(hash uint64) probe {
	if len(f) == 0 {
		return probe{line: &fullLine}
	}
	number, rest := bits.Mul64(hash, uint64(len(f)/lineBytes))
	return probe{(*[lineBytes]byte)(f[number*lineBytes:]), rest ^ hash>>32}
}

// passes reports whether the filter may have the hash. The first half of the bits rules out nearly all.
func (p probe) passes() bool {
	return p.bit(0)&p.bit(1)&p.bit(2) != 0 && p.bit(3)&p.bit(4)&p.bit(5) != 0
}

func (p probe) bit(number uint) byte {
	const positionBits = 9
	position := p.positions >> (number * positionBits) % lineBits
	return p.line[position/8] >> (position % 8) & 1
}
