// Package naming derives the names, contents and attribute values of the lab's files from a key,
// so that whoever knows the key can make them or check them, and need remember none.
package naming

import (
	"encoding/binary"
	"fmt"

	"ledgerline/internal/lab/workload"
	"ledgerline/meta"
)

// A Name is a directory entry's name before it is spelled: whose it is, and how
// often that owner has been renamed.
type Name uint64

// FileID numbers the files of one key.
type FileID uint32

// What every file and directory is made with, whether it is filled or sown.
const (
	FileMode = 0o644
	DirMode  = 0o755
	// XattrEvery is the number of files among which the first has an extended attribute.
	XattrEvery = 16
	// BacklinkPrefix is how much of a name a backlink keeps, as in a bulk deposit of varied names.
	BacklinkPrefix = 4
)

// Kind says what a name's owner is.
type Kind uint8

// The kinds of name.
const (
	File Kind = iota
	Dir
	Link    // a further name of a file
	Missing // never created
)

const (
	turnBits = 13
	// MaxTurn is the last turn before an owner's names come round again.
	MaxTurn  = 1<<turnBits - 1
	nameBits = 2 + 32 + turnBits
	nameMask = 1<<nameBits - 1

	alphabet = "abcdefghijklmnopqrstuvwxyz0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ"
	base     = uint64(len(alphabet))
	// stemLen letters hold nameBits, so no name is shorter.
	stemLen = 8
	// tailAlphabet spells the rest of a name, five bits a letter.
	tailAlphabet = "abcdefghijklmnopqrstuvwxyz_-.012"

	// The two multiply to 1, so that scrambling can be undone.
	scrambler   = 0x9e3779b97f4a7c15
	unscrambler = 0xf1de83e19937733d
)

// Make returns the name that an owner has after so many renames.
func Make(kind Kind, owner uint32, turn uint16) Name {
	return Name(kind)<<(32+turnBits) | Name(owner)<<turnBits | Name(turn&MaxTurn)
}

// Kind is what the owner is.
func (n Name) Kind() Kind { return Kind(n >> (32 + turnBits)) }

// Owner is the number of the file or directory.
func (n Name) Owner() uint32 { return uint32(n >> turnBits) }

// Turn is how often the owner has been renamed.
func (n Name) Turn() uint16 { return uint16(n & MaxTurn) }

// Next is the name that the owner takes when it is renamed.
func (n Name) Next() Name { return Make(n.Kind(), n.Owner(), n.Turn()+1) }

// Volume returns the name of a top-level directory.
func Volume(prefix string, volume int) string { return fmt.Sprintf("%s-%d", prefix, volume) }

// A Speller derives names, contents and attribute values from a key.
type Speller struct {
	Key     uint64
	NameLen workload.Range
}

// AppendName spells n. Its stem is a permutation of n, so names are distinct
// and can be read back, yet neighbours in a directory share no prefix.
func (s Speller) AppendName(dst []byte, n Name) []byte {
	stem := (uint64(n) ^ s.Key) * scrambler & nameMask
	stem ^= stem >> 24
	const pair = base * base
	low, high := stem%(pair*pair), stem/(pair*pair)
	letters := uint64(stemPairs[low%pair]) | uint64(stemPairs[low/pair])<<16 |
		uint64(stemPairs[high%pair])<<32 | uint64(stemPairs[high/pair])<<48
	return s.appendTail(binary.LittleEndian.AppendUint64(dst, letters), stem)
}

// appendTail spells the letters after a stem, twelve from each hash.
func (s Speller) appendTail(dst []byte, stem uint64) []byte {
	noise := Hash(stem)
	length := s.NameLen.Min() + int(noise%uint64(s.NameLen.Max()-s.NameLen.Min()+1))
	end := len(dst) + max(length-stemLen, 0)
	for len(dst) < end {
		noise = Hash(noise)
		pair := func(i int) uint64 { return uint64(tailPairs[noise>>(10*i)%1024]) }
		dst = binary.LittleEndian.AppendUint64(dst, pair(0)|pair(1)<<16|pair(2)<<32|pair(3)<<48)
		dst = binary.LittleEndian.AppendUint32(dst, uint32(pair(4)|pair(5)<<16))
	}
	return dst[:end]
}

// Names are spelled two letters at a time, and read back by the letters' values.
var (
	stemPairs = [base * base]uint16(pairsOf(alphabet))
	tailPairs = [1024]uint16(pairsOf(tailAlphabet))
	// digits holds 1 more than each letter's place in the alphabet, or 0.
	digits = func() (d [256]uint8) {
		for i := range len(alphabet) {
			d[alphabet[i]] = uint8(i + 1)
		}
		return d
	}()
)

func pairsOf(letters string) (pairs []uint16) {
	for _, second := range letters {
		for _, first := range letters {
			pairs = append(pairs, uint16(second)<<8|uint16(first))
		}
	}
	return pairs
}

// Spell returns the text of n.
func (s Speller) Spell(n Name) string {
	var buffer [meta.MaxName]byte
	return string(s.AppendName(buffer[:0], n))
}

// ParseName undoes AppendName. It fails for anything that s did not spell.
func (s Speller) ParseName(text string) (Name, bool) {
	if len(text) < stemLen {
		return 0, false
	}
	var stem uint64
	for i := stemLen - 1; i >= 0; i-- {
		digit := digits[text[i]]
		if digit == 0 {
			return 0, false
		}
		stem = stem*base + uint64(digit-1)
	}
	var buffer [48]byte
	genuine := stem <= nameMask && string(s.appendTail(buffer[:0], stem)) == text[stemLen:]
	return Name(((stem^stem>>24)*unscrambler ^ s.Key) & nameMask), genuine
}

// Content returns the size and digest that a file's nth write gives it. The
// digest looks random, but names that write to whoever knows the key.
func (s Speller) Content(id FileID, write uint32) (size uint64, digest meta.Digest) {
	word := s.salt(id) ^ uint64(write)
	for i := 0; i < len(digest); i += 8 {
		binary.LittleEndian.PutUint64(digest[i:], word)
		word = Hash(word)
	}
	return sizeFrom(word), digest
}

// sizeFrom spreads sizes evenly over the powers of two from a kilobyte to 32 GB.
func sizeFrom(word uint64) uint64 { return word >> (29 + Hash(word)%26) }

// ContentWrite returns the write that gave a file these contents, if any did.
func (s Speller) ContentWrite(id FileID, attr *meta.Attr) (uint32, bool) {
	word := binary.LittleEndian.Uint64(attr.Digest[:])
	write := word ^ s.salt(id)
	wrong := write >> 32
	for i := 8; i < len(attr.Digest); i += 8 {
		word = Hash(word)
		wrong |= word ^ binary.LittleEndian.Uint64(attr.Digest[i:])
	}
	return uint32(write), wrong == 0 && attr.Size == sizeFrom(Hash(word))
}

// XattrName is the one extended attribute that the generator uses.
const XattrName = "user.provenance"

// Xattr returns the value of a file's nth SetXattr.
func (s Speller) Xattr(id FileID, write uint32) string {
	_, digest := s.Content(^id, write)
	return string(digest[:])
}

// XattrWrite returns the write that gave a file this value, if any did.
func (s Speller) XattrWrite(id FileID, value string) (uint32, bool) {
	if len(value) != len(meta.Digest{}) {
		return 0, false
	}
	write := uint32(binary.LittleEndian.Uint64([]byte(value)) ^ s.salt(^id))
	return write, value == s.Xattr(id, write)
}

func (s Speller) salt(id FileID) uint64 { return Hash(s.Key + uint64(id)) }

// Hash is one step of SplitMix64.
func Hash(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
