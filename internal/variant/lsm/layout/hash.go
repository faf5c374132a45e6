package layout

import (
	"crypto/rand"
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// secret seeds every hash. No hash reaches the disk, so each process draws its own.
var secret = func() uint64 {
	var drawn [8]byte
	rand.Read(drawn[:])
	return binary.LittleEndian.Uint64(drawn[:])
}()

// Hash returns a hash of the whole key, which a client cannot predict.
func (k Key) Hash() uint64 {
	return xxh3.HashStringSeed(k.Name, k.FamilyHash()+k.Minor)
}

// FamilyHash returns a hash of the key's table and major number.
func (k Key) FamilyHash() uint64 {
	var major [8]byte
	binary.LittleEndian.PutUint64(major[:], k.Major)
	return xxh3.HashSeed(major[:], secret+uint64(k.Table))
}

// HashEncoded returns the Hash of an encoded key.
func HashEncoded(encoded []byte) uint64 {
	k, name := SplitKey(encoded)
	return xxh3.HashSeed(name, k.FamilyHash()+k.Minor)
}
