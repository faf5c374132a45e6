package pebble

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// rankOf condenses a key's table and number into a word. A lower rank means a
// lower key, so most comparisons need not read the keys.
func rankOf(key []byte) uint64 {
	var prefix [keyPrefixBytes]byte
	copy(prefix[:], key)
	return uint64(prefix[0])<<56 | min(binary.BigEndian.Uint64(prefix[1:]), 1<<56-1)
}

// blocksPerGroup blocks are searched within four lines of the processor's cache.
const blocksPerGroup = 16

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

// find returns the first block whose separator is not below the key.
func (x *blockIndex) find(key []byte, rank uint64) (h block.Handle, ok bool) {
	i := x.firstFrom(rank)
	if i < len(x.blocks) && x.blocks[i].rank == rank { // as within a large directory
		first := i
		i += sort.Search(x.firstFrom(rank+1)-first, func(j int) bool {
			return bytes.Compare(x.separators[x.ends[first+j]:x.ends[first+j+1]], key) >= 0
		})
	}
	if i == len(x.blocks) {
		return h, false
	}
	return block.Handle{Offset: uint64(x.blocks[i].offset), Length: uint64(x.blocks[i].length)}, true
}

// firstFrom returns the position of the first block of at least a rank.
func (x *blockIndex) firstFrom(rank uint64) int {
	group, _ := slices.BinarySearch(x.groupRanks, rank)
	i := group * blocksPerGroup
	for i < len(x.blocks) && x.blocks[i].rank < rank {
		i++
	}
	return i
}
