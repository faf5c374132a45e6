package pebble

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"sort"

	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// rankOf condenses a key's table and number into a word. A lower rank means a
// lower key, so most comparisons need not read the keys.
func rankOf(key []byte) uint64 {
	if len(key) < keyPrefixBytes {
		var padded [keyPrefixBytes]byte
		copy(padded[:], key)
		key = padded[:]
	}
	return uint64(key[0])<<56 | min(binary.BigEndian.Uint64(key[1:]), 1<<56-1)
}

// bound is a key with its rank.
type bound struct {
	rank uint64
	key  []byte
}

func boundOf(key []byte) bound { return bound{rankOf(key), key} }

func (a bound) below(b bound) bool {
	return a.rank < b.rank || a.rank == b.rank && bytes.Compare(a.key, b.key) < 0
}

// countBelow is a binary search of ascending ranks, with no branch to mispredict.
func countBelow(ranks []uint64, rank uint64) (count int) {
	for n := len(ranks); n > 0; n /= 2 {
		_, below := bits.Sub64(ranks[count+(n-1)/2], rank, 0)
		count += (n + 1) / 2 & -int(below)
	}
	return count
}

// blocksPerGroup blocks are searched within two lines of the processor's cache.
const blocksPerGroup = 8

// blockIndex finds the one data block of a file that may hold a key. It is
// Pebble's index, laid out so that a search reads little memory.
type blockIndex struct {
	groupRanks []uint64 // of the last block of each full group
	blocks     []indexedBlock
	// Block i holds no key above separators[ends[i]:ends[i+1]], and the next only such.
	separators []byte
	ends       []uint32
}

type indexedBlock struct {
	rank           uint64 // of its separator
	offset, length uint32
}

func newBlockIndex(blocks int) blockIndex {
	return blockIndex{blocks: make([]indexedBlock, 0, blocks), ends: make([]uint32, 1, blocks+1)}
}

func (x *blockIndex) add(separator []byte, h block.Handle) {
	x.blocks = append(x.blocks, indexedBlock{rankOf(separator), uint32(h.Offset), uint32(h.Length)})
	x.separators = append(x.separators, separator...)
	x.ends = append(x.ends, uint32(len(x.separators)))
	if len(x.blocks)%blocksPerGroup == 0 {
		x.groupRanks = append(x.groupRanks, rankOf(separator))
	}
}

// find returns the first block whose separator is not below a key, or the number of
// blocks if there is none.
func (x *blockIndex) find(b bound) int { return x.findFrom(x.groupStart(b.rank), b) }

// findFrom is the second half of find.
func (x *blockIndex) findFrom(groupStart int, b bound) int {
	first := x.skipBelow(groupStart, b.rank)
	if first == len(x.blocks) || x.blocks[first].rank != b.rank {
		return first
	}
	// Ranks tie within a large directory.
	return first + sort.Search(x.skipBelow(x.groupStart(b.rank+1), b.rank+1)-first, func(j int) bool {
		return bytes.Compare(x.separators[x.ends[first+j]:x.ends[first+j+1]], b.key) >= 0
	})
}

// groupStart returns the first block of the first group that reaches a rank.
func (x *blockIndex) groupStart(rank uint64) int {
	return countBelow(x.groupRanks, rank) * blocksPerGroup
}

func (x *blockIndex) skipBelow(i int, rank uint64) int {
	for i < len(x.blocks) && x.blocks[i].rank < rank {
		i++
	}
	return i
}
