package badger

import (
	"crypto/rand"
	"encoding/binary"
	"math/bits"

	"github.com/zeebo/blake3"
)

// generator is the variant's source of randomness: the output stream of BLAKE3
// over a seed from the kernel.
type generator struct{ stream *blake3.Digest }

func newGenerator() generator {
	seeded := blake3.NewDeriveKey("ledgerline badger variant generator")
	_, _ = seeded.WriteString(rand.Text()) // a hash never fails
	return generator{seeded.Digest()}
}

func (g generator) fill(p []byte) { _, _ = g.stream.Read(p) }

func (g generator) word() uint64 {
	var word [8]byte
	g.fill(word[:])
	return binary.LittleEndian.Uint64(word[:])
}

// oddMultiplier spreads a number over the high bits of a word.
const oddMultiplier = 0x9e3779b97f4a7c15

// hasher hashes keys for the cache and the overlay. A request hashes a dozen,
// too many for BLAKE3 itself, which only supplies the secrets.
type hasher struct{ start, left, right uint64 }

var keyHasher = newHasher()

func newHasher() hasher {
	g := newGenerator()
	return hasher{g.word(), g.word(), g.word()}
}

func (h *hasher) hash(key []byte) uint64 {
	state := h.start + uint64(len(key))
	for ; len(key) > 16; key = key[16:] {
		state = h.mix(state, binary.LittleEndian.Uint64(key), binary.LittleEndian.Uint64(key[8:]))
	}
	var first, last uint64
	if len(key) >= 8 {
		first, last = binary.LittleEndian.Uint64(key), binary.BigEndian.Uint64(key[len(key)-8:])
	} else {
		for _, b := range key {
			first = first<<8 | uint64(b)
		}
	}
	return h.mix(h.mix(state, first, last), 0, 0)
}

func (h *hasher) mix(state, a, b uint64) uint64 {
	high, low := bits.Mul64(a^h.left^state, b^h.right)
	return high ^ low
}
