package load

import (
	"encoding/binary"

	"ledgerline/internal/lab/workload"
	"ledgerline/meta"
)

// A name is a directory entry's name before it is spelled: whose it is, and how
// often that owner has been renamed.
type name uint64

// nameKind says what a name's owner is.
type nameKind uint8

const (
	fileName nameKind = iota
	dirName
	linkName    // a further name of a file
	missingName // never created
)

const (
	turnBits = 13
	maxTurn  = 1<<turnBits - 1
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

func makeName(kind nameKind, owner uint32, turn uint16) name {
	return name(kind)<<(32+turnBits) | name(owner)<<turnBits | name(turn&maxTurn)
}

func (n name) kind() nameKind { return nameKind(n >> (32 + turnBits)) }
func (n name) owner() uint32  { return uint32(n >> turnBits) }
func (n name) turn() uint16   { return uint16(n & maxTurn) }

// next is the name that the owner takes when it is renamed.
func (n name) next() name { return makeName(n.kind(), n.owner(), n.turn()+1) }

// A speller derives names, contents and attribute values from a key.
type speller struct {
	key     uint64
	nameLen workload.Range
}

// appendName spells n. Its stem is a permutation of n, so names are distinct
// and can be read back, yet neighbours in a directory share no prefix.
func (s speller) appendName(dst []byte, n name) []byte {
	stem := (uint64(n) ^ s.key) * scrambler & nameMask
	stem ^= stem >> 24
	const pair = base * base
	low, high := stem%(pair*pair), stem/(pair*pair)
	letters := uint64(stemPairs[low%pair]) | uint64(stemPairs[low/pair])<<16 |
		uint64(stemPairs[high%pair])<<32 | uint64(stemPairs[high/pair])<<48
	return s.appendTail(binary.LittleEndian.AppendUint64(dst, letters), stem)
}

// appendTail spells the letters after a stem, twelve from each hash.
func (s speller) appendTail(dst []byte, stem uint64) []byte {
	noise := hash(stem)
	length := s.nameLen.Min() + int(noise%uint64(s.nameLen.Max()-s.nameLen.Min()+1))
	end := len(dst) + max(length-stemLen, 0)
	for len(dst) < end {
		noise = hash(noise)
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

func (s speller) spell(n name) string {
	var buffer [meta.MaxName]byte
	return string(s.appendName(buffer[:0], n))
}

// parseName undoes appendName. It fails for anything that s did not spell.
func (s speller) parseName(text string) (name, bool) {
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
	return name(((stem^stem>>24)*unscrambler ^ s.key) & nameMask), genuine
}

// content returns the size and digest that a file's nth write gives it. The
// digest looks random, but names that write to whoever knows the key.
func (s speller) content(id fileID, write uint32) (size uint64, digest meta.Digest) {
	word := s.salt(id) ^ uint64(write)
	for i := 0; i < len(digest); i += 8 {
		binary.LittleEndian.PutUint64(digest[i:], word)
		word = hash(word)
	}
	return sizeFrom(word), digest
}

// sizeFrom spreads sizes evenly over the powers of two from a kilobyte to 32 GB.
func sizeFrom(word uint64) uint64 { return word >> (29 + hash(word)%26) }

// contentWrite returns the write that gave a file these contents, if any did.
func (s speller) contentWrite(id fileID, attr *meta.Attr) (uint32, bool) {
	word := binary.LittleEndian.Uint64(attr.Digest[:])
	write := word ^ s.salt(id)
	wrong := write >> 32
	for i := 8; i < len(attr.Digest); i += 8 {
		word = hash(word)
		wrong |= word ^ binary.LittleEndian.Uint64(attr.Digest[i:])
	}
	return uint32(write), wrong == 0 && attr.Size == sizeFrom(hash(word))
}

// xattrName is the one extended attribute that the generator uses.
const xattrName = "user.provenance"

// xattr returns the value of a file's nth SetXattr.
func (s speller) xattr(id fileID, write uint32) string {
	_, digest := s.content(^id, write)
	return string(digest[:])
}

// xattrWrite returns the write that gave a file this value, if any did.
func (s speller) xattrWrite(id fileID, value string) (uint32, bool) {
	if len(value) != len(meta.Digest{}) {
		return 0, false
	}
	write := uint32(binary.LittleEndian.Uint64([]byte(value)) ^ s.salt(^id))
	return write, value == s.xattr(id, write)
}

func (s speller) salt(id fileID) uint64 { return hash(s.key + uint64(id)) }

// hash is one step of SplitMix64.
func hash(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
