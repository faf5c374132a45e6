package store

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"
	"sync/atomic"
)

// An extent is a run of blocks that holds leaves and then their index. It is written once.
type extent struct {
	run
	// serial is a number that no other extent of the tree has.
	serial     uint64
	leafBlocks int
	// indexOffset is where the frame of the index begins, in bytes from the extent's start. That may be within the last leaf's block.
	indexOffset int
	// records counts deletions too, which only a patch has.
	records, deletions int
	// coveredBlocks is how many have been written for patches above this extent. The tree's lock guards it.
	coveredBlocks int64
	index         index
	// filter is the end of the index, and is kept here to spare two cache misses.
	filter fixedFilter
	// lastKey is its highest key, or nil if that is not known.
	lastKey []byte
	// reclaimed is set before the blocks may be written again. Readers pin nothing:
	// they look at this after a read, and start again if it is set.
	reclaimed atomic.Bool
}

func (e *extent) setIndex(x index) {
	e.index = x
	e.filter = x.filter()
}

// memory is about what an extent keeps alive together with its branch, but for the buffer.
func (e *extent) memory() int64 {
	const structBytes = 480
	return int64(structBytes + cap(e.index))
}

func (e *extent) salt(block int) uint32 { return uint32(e.serial)<<8 + uint32(block) }

// read describes the read of the leaves from first up to but not including end, but for its memory.
func (e *extent) read(first, end int) (offset int64, blocks int) {
	from := e.index.block(first)
	return (e.start + int64(from)) * blockBytes, e.index.block(end) - from
}

// leaf returns the records of leaf i, from a read that began at leaf first.
func (e *extent) leaf(read []byte, first, i int) ([]byte, error) {
	block := e.index.block(i)
	offset := (block - e.index.block(first)) * blockBytes
	records, intact := openFrame(read[min(offset, len(read)):], e.salt(block))
	if !intact {
		return nil, corrupt("the leaf in block %d fails its checksum", e.start+int64(block))
	}
	return records, nil
}

// An index finds the leaf of a key, and rules out most keys that no leaf has. It is the same bytes
// in memory as on disk:
//
//	uint16  the number of leaves
//	uint16  the length of the stem, with which every fence begins
//	slots   for each leaf and one more: uint16 its first block, uint32 where its fence begins
//	stem
//	fences  without the stem; a leaf's keys are at or above its fence, and the first has none
//	filter  64-bit words
type index []byte

const (
	indexHeaderBytes = 4
	slotBytes        = 6
)

func (x index) leaves() int { return int(binary.LittleEndian.Uint16(x)) }

func (x index) block(leaf int) int {
	return int(binary.LittleEndian.Uint16(x[indexHeaderBytes+slotBytes*leaf:]))
}

func (x index) fenceStart(leaf int) int {
	return int(binary.LittleEndian.Uint32(x[indexHeaderBytes+slotBytes*leaf+2:]))
}

func (x index) stem() []byte {
	end := x.fenceStart(0)
	return x[end-int(binary.LittleEndian.Uint16(x[2:])) : end]
}

func (x index) fenceTail(leaf int) []byte { return x[x.fenceStart(leaf):x.fenceStart(leaf+1)] }

func (x index) fence(leaf int) []byte { return slices.Concat(x.stem(), x.fenceTail(leaf)) }

// find returns the only leaf that could hold a key.
func (x index) find(key []byte) int {
	tail, hasStem := bytes.CutPrefix(key, x.stem())
	if hasStem {
		return sort.Search(x.leaves()-1, func(i int) bool { return bytes.Compare(x.fenceTail(i+1), tail) > 0 })
	}
	if bytes.Compare(key, x.stem()) < 0 {
		return 0
	}
	return x.leaves() - 1
}

func (x index) filter() fixedFilter { return fixedFilter(x[x.fenceStart(x.leaves()):]) }

func newIndex(leaves []*draft, keysPerWord int) index {
	var stem []byte
	if len(leaves) > 1 {
		stem = leaves[1].fence[:sharedBytes(leaves[1].fence, leaves[len(leaves)-1].fence)]
	}
	x := binary.LittleEndian.AppendUint16(nil, uint16(len(leaves)))
	x = binary.LittleEndian.AppendUint16(x, uint16(len(stem)))
	firstFence := indexHeaderBytes + slotBytes*(len(leaves)+1) + len(stem)
	var fences []byte
	var block, keys int
	appendSlot := func() {
		x = binary.LittleEndian.AppendUint16(x, uint16(block))
		x = binary.LittleEndian.AppendUint32(x, uint32(firstFence+len(fences)))
	}
	for i, leaf := range leaves {
		appendSlot()
		if i > 0 {
			fences = append(fences, leaf.fence[len(stem):]...)
		}
		block += leaf.blocks()
		keys += len(leaf.hashes)
	}
	appendSlot()
	built := index(slices.Concat(x, stem, fences, make([]byte, 8*(keys/keysPerWord+1))))
	filter := built.filter()
	for _, leaf := range leaves {
		for _, hash := range leaf.hashes {
			filter.add(hash)
		}
	}
	return built
}
