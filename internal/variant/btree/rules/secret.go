package rules

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
)

// A generator is AES-256 in counter mode, keyed by the kernel.
type generator struct{ stream cipher.Stream }

func newGenerator() generator {
	var key [32]byte
	rand.Read(key[:])
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // It fails only for a key of the wrong length.
	}
	return generator{cipher.NewCTR(block, make([]byte, aes.BlockSize))}
}

func (g generator) fill(p []byte) {
	clear(p)
	g.stream.XORKeyStream(p, p)
}

func (g generator) word() uint64 {
	var word [8]byte
	g.fill(word[:])
	return binary.LittleEndian.Uint64(word[:])
}

// A scatterer is a keyed hash of numbers, for which SipHash would cost more than the lookup that it serves.
type scatterer struct{ first, second uint64 }

func (g generator) scatterer() scatterer { return scatterer{g.word() | 1, g.word() | 1} }

func (s scatterer) of(number uint64, bits int) uint64 {
	mixed := number * s.first
	return (mixed ^ mixed>>32) * s.second >> (64 - bits)
}
