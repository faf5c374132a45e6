package layout

import (
	"math/bits"
	"math/rand/v2"

	"github.com/zeebo/xxh3"
)

// secret keys every hash. No hash reaches the disk, so each process draws its own.
var secret = [...]uint64{rand.Uint64(), rand.Uint64() | 1, rand.Uint64(), rand.Uint64() | 1}

// stir mixes a number by two keyed multiplications, which cost a fraction of a call of xxh3.
func stir(n uint64) uint64 {
	high, low := bits.Mul64(n^secret[0], secret[1])
	high, low = bits.Mul64(high^low^secret[2], secret[3])
	return high ^ low
}

// Hash returns a hash of the whole key, which a client cannot predict.
func (k Key) Hash() uint64 {
	seed := k.FamilyHash() + k.Minor
	if k.Name() == "" {
		return stir(seed)
	}
	return xxh3.HashStringSeed(k.Name(), seed)
}

// FamilyHash returns a hash of the key's table and major number.
func (k Key) FamilyHash() uint64 { return stir(k.Major + uint64(k.Table)*secret[3]) }

// HashEncoded returns the Hash of an encoded key.
func HashEncoded(encoded []byte) uint64 {
	k, name := SplitKey(encoded)
	if len(name) == 0 {
		return k.Hash()
	}
	return xxh3.HashSeed(name, k.FamilyHash()+k.Minor)
}
