package bolt

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"unsafe"

	"github.com/dchest/siphash"
)

// The first byte of a key names its table.
const (
	tableChange  = 'c'
	tableEntry   = 'd'
	tableGlobals = 'g'
	tableHandle  = 'h'
	tableInode   = 'i'
	tableLease   = 'l'
	tableRetry   = 'r'
	tableSession = 's'
	tableXattr   = 'x'
)

// prefixBytes is the length of a table's byte and the number that follows it.
// The entries of one directory share such a prefix, as do one inode's xattrs.
const prefixBytes = 9

// appendKey appends the key of a numbered record, or of a name beneath one.
func appendKey(dst []byte, table byte, number uint64, name string) []byte {
	return append(binary.BigEndian.AppendUint64(append(dst, table), number), name...)
}

// keyNumber returns the number that follows a key's table.
func keyNumber(key []byte) uint64 { return binary.BigEndian.Uint64(key[1:]) }

func isInodeKey(key []byte) bool { return len(key) == prefixBytes && key[0] == tableInode }

// A recordKey is a key of the namespace, in its parts.
type recordKey struct {
	table  byte
	number uint64
	name   string
}

func (k recordKey) append(dst []byte) []byte { return appendKey(dst, k.table, k.number, k.name) }

func (k recordKey) is(key []byte) bool {
	return keyNumber(key) == k.number && key[0] == k.table && string(key[prefixBytes:]) == k.name
}

// secret keeps clients from choosing keys that collide in the machine's tables.
var secret = [2]uint64{rand.Uint64(), rand.Uint64()}

// secretHash is the hash for the machine's tables. The low half of an inode's is
// its number, so that neighbours have their stamps side by side.
func (k recordKey) secretHash() uint64 {
	if k.table == tableInode {
		return scatter(k.number^secret[0])<<32 | k.number&(1<<32-1)
	}
	return siphash.Hash(secret[0]^k.number, secret[1]^uint64(k.table), bytesOf(k.name))
}

// bytesOf returns the bytes of s, which must not be changed.
func bytesOf(s string) []byte { return unsafe.Slice(unsafe.StringData(s), len(s)) }

// isLive reports whether a key belongs to one of the small, short-lived tables.
func isLive(key []byte) bool {
	switch key[0] {
	case tableGlobals, tableHandle, tableLease, tableRetry, tableSession:
		return true
	}
	return false
}

// A head is the first 16 bytes of a key, padded with zeros. Kept beside a
// pointer to the key, it settles most comparisons without following that.
type head struct{ high, low uint64 }

func headOf(key []byte) head { return head{leadingWord(key), leadingWord(key[min(8, len(key)):])} }

func leadingWord(b []byte) (word uint64) {
	if len(b) >= 8 {
		return binary.BigEndian.Uint64(b)
	}
	for i, c := range b {
		word |= uint64(c) << (56 - 8*i)
	}
	return word
}

func (h head) less(other head) bool {
	return h.high < other.high || h.high == other.high && h.low < other.low
}

// commonPrefix returns the number of leading bytes that a and b share.
func commonPrefix(a, b []byte) int {
	n, limit := 0, min(len(a), len(b))
	for ; n+8 <= limit; n += 8 {
		if diff := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); diff != 0 {
			return n + bits.TrailingZeros64(diff)/8
		}
	}
	for n < limit && a[n] == b[n] {
		n++
	}
	return n
}

// golden is an odd multiplier that mixes well.
const golden = 0x9e3779b97f4a7c15

// scatter gives each number a hash of its own, and none but 0 the hash 0.
func scatter(number uint64) uint64 {
	h := number * golden
	h = (h ^ h>>32) * golden
	return h ^ h>>32
}

// hashKey is FNV-1a taken eight bytes at a time, with folds so that high bits
// reach low ones. Filters on disk depend on it. It needs no secret, because a
// collision costs only a false positive in a filter or a miss in the cache.
func hashKey(key []byte) uint64 {
	const offset, prime = 14695981039346656037, 1099511628211
	h := offset ^ uint64(len(key))
	for ; len(key) >= 8; key = key[8:] {
		h = (h ^ binary.BigEndian.Uint64(key)) * prime
		h = (h ^ h>>32) * golden
	}
	for _, b := range key {
		h = (h ^ uint64(b)) * prime
	}
	h = (h ^ h>>32) * golden
	h = (h ^ h>>29) * golden
	return h ^ h>>32
}

// filterBits says which bits stand for a hash in a Bloom filter of so many
// 64-bit words. All lie in one word, so that a probe is one memory access.
func filterBits(hash uint64, words int) (word int, mask uint64) {
	mask = 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63) | 1<<(hash>>24&63)
	return int(hash >> 32 * uint64(words) >> 32), mask
}
