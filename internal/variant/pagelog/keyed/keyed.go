// Package keyed holds this variant's hashing and randomness, all of which come from keyed BLAKE3.
package keyed

import (
	"crypto/rand"
	"encoding/binary"
	"io"
	"math/bits"

	"github.com/zeebo/blake3"

	"ledgerline/internal/variant/pagelog/text"
)

// Key is a secret.
type Key [32]byte

// NewKey draws a key from the kernel.
func NewKey() (key Key) {
	rand.Read(key[:])
	return key
}

// Hasher hashes strings under one key. It serves one goroutine at a time.
type Hasher struct {
	state *blake3.Hasher
	sum   [32]byte
}

// NewHasher returns a hasher for the key.
func NewHasher(key Key) *Hasher {
	state, _ := blake3.NewKeyed(key[:]) // it refuses only keys of another length
	return &Hasher{state: state}
}

// Sum returns the first 64 bits of the hash of s.
func (h *Hasher) Sum(s string) uint64 {
	h.state.Reset()
	h.state.WriteString(s)
	return binary.LittleEndian.Uint64(h.state.Sum(h.sum[:0]))
}

// NewStream returns the endless output of BLAKE3 under a new key. Reading it never fails.
func NewStream() io.Reader { return NewHasher(NewKey()).state.Digest() }

// Mixer hashes for tables in which a collision costs one miss and no more. It multiplies its input with
// a pad of BLAKE3's output, as UMAC's NH does, since running BLAKE3 itself at every step of a path would
// make a deep path cost several times a shallow one.
type Mixer struct{ pad [64]uint64 }

// NewMixer returns a mixer with a new pad.
func NewMixer() *Mixer {
	m := new(Mixer)
	_ = binary.Read(NewStream(), binary.LittleEndian, &m.pad)
	return m
}

// Number hashes a number.
func (m *Mixer) Number(n uint64) uint64 { return fold(fold(n+m.pad[0], m.pad[1])+m.pad[2], m.pad[3]) }

// Name hashes a number together with a name.
func (m *Mixer) Name(n uint64, name string) uint64 {
	sum := fold(n+m.pad[4], uint64(len(name))+m.pad[5])
	at := 6
	for ; len(name) > 16; name = name[16:] {
		sum += fold(text.Number(name)+m.pad[at&63], text.Number(name[8:])+m.pad[(at+1)&63])
		at += 2
	}
	first, second := tail(name)
	sum += fold(first+m.pad[at&63], second+m.pad[(at+1)&63])
	return fold(sum, m.pad[3])
}

// Key hashes a record's key. It reads the table's byte apart from the numbers that follow, as they were written,
// since a load that spans two recent stores waits for every store before them.
func (m *Mixer) Key(key string) uint64 { return m.Name(uint64(key[0]), key[1:]) }

// tail returns two numbers that tell apart all strings of one length, up to 16 bytes.
func tail(s string) (first, second uint64) {
	if len(s) >= 8 {
		return text.Number(s), text.Number(s[len(s)-8:])
	}
	for i := range len(s) {
		first = first<<8 | uint64(s[i])
	}
	return first, 0
}

func fold(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	return high ^ low
}
