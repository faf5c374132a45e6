package bolt

import (
	"bytes"
	"encoding/binary"
	"sync/atomic"
)

const (
	signpostBlocks = 16
	fenceBytes     = 8
)

// A segment is an immutable, non-empty, sorted sequence of changes, in memory
// or in a file. Either all of them are to inodes, or none is.
type segment struct {
	body   atomic.Pointer[segmentBody] // nil unless it is resident
	extent atomic.Pointer[extent]      // nil until it is first loaded from the file
	file   *file                       // nil in memory
	number uint32                      // within the file

	first, last []byte // its least and greatest key
	tally
}

// tally measures a segment or a run.
type tally struct{ bytes, changes, deletions int }

func (t *tally) add(other tally) {
	t.bytes += other.bytes
	t.changes += other.changes
	t.deletions += other.deletions
}

// segmentBody is a segment's bytes: its blocks and their index.
//
// A block is a sequence of changes and a checksum. A change is its key, and then
// what appendValue writes. The key of an inode is a uint: how far its number is
// beyond the one before it in the block. Any other key is the length of the longest
// prefix that it shares with the one before, and the rest of it, led by its length.
//
// The index is the filter and the fences, each led by its length, the separators,
// and a checksum.
type segmentBody struct {
	// filter is a Bloom filter of the keys and of their prefixes. If it is empty,
	// it rules out nothing.
	filter []byte
	// fences holds two 32-bit little-endian numbers for each block, and a last pair
	// for the end. The first is the block's offset. The second is that of its
	// separator, or how far its first inode is beyond firstInode.
	fences []byte

	firstInode     uint64
	blocksPerInode float32 // on average, over the span of their numbers
	ofInodes       bool

	// The blocks of a segment in a file lie there from an offset on. They are
	// also in bbolt's mapping, which may be touched only while mapped is set.
	mapped atomic.Bool
	blocks []byte
	file   *file // nil in memory
	offset int64

	// separators holds for each block a short key that is at most its first,
	// and above all keys of the block before. That of the first block is empty.
	separators []byte
	// signposts is not stored. It holds the head of the separator that follows
	// each signpostBlocks blocks, so that a search waits for memory less often.
	signposts []head
	index     []byte
}

// parseIndex returns a body that lacks only its blocks.
func (s *segment) parseIndex(blocksLen int, index []byte) (*segmentBody, bool) {
	parts, ok := checked(index)
	if !ok || len(parts) == 0 {
		return nil, false
	}
	d := decoder{data: parts}
	b := &segmentBody{index: index, filter: d.bytes(), fences: d.bytes(), separators: d.rest(), ofInodes: isInodeKey(s.first)}
	if b.ofInodes {
		b.firstInode = keyNumber(s.first)
		b.blocksPerInode = float32(b.blockCount()) / float32(keyNumber(s.last)-b.firstInode+1)
	} else {
		b.signposts = make([]head, (b.blockCount()-1)/signpostBlocks)
		for i := range b.signposts {
			b.signposts[i] = headOf(b.separator((i + 1) * signpostBlocks))
		}
	}
	return b, b.blockStart(b.blockCount()) == blocksLen
}

func (b *segmentBody) blockCount() int { return len(b.fences)/fenceBytes - 1 }

// blockStart returns the offset of block i among the blocks.
func (b *segmentBody) blockStart(i int) int {
	return int(binary.LittleEndian.Uint32(b.fences[i*fenceBytes:]))
}

func (b *segmentBody) fenceMark(i int) uint32 {
	return binary.LittleEndian.Uint32(b.fences[i*fenceBytes+4:])
}

func (b *segmentBody) blockInode(i int) uint64 { return b.firstInode + uint64(b.fenceMark(i)) }

func (b *segmentBody) separator(i int) []byte { return b.separators[b.fenceMark(i):b.fenceMark(i+1)] }

// mayHold reports whether the segment may have a key or prefix with this hash.
func (b *segmentBody) mayHold(hash uint64) bool {
	word, mask := filterBits(hash, len(b.filter)/8)
	return len(b.filter) == 0 || binary.LittleEndian.Uint64(b.filter[word*8:])&mask == mask
}

// blockRange is the blocks from low up to but not including high.
type blockRange struct{ low, high int }

// blocksNear returns a few blocks, among which is the one for any key with this head.
func (b *segmentBody) blocksNear(wanted head) blockRange {
	low := 0
	for low < len(b.signposts) && b.signposts[low].less(wanted) {
		low++
	}
	high := low
	for high < len(b.signposts) && b.signposts[high] == wanted {
		high++
	}
	return blockRange{low * signpostBlocks, min((high+1)*signpostBlocks, b.blockCount())}
}

// findBlockIn returns the only block that can hold key, which is within r.
func (b *segmentBody) findBlockIn(r blockRange, key []byte) int {
	for r.high-r.low > 1 {
		if middle := (r.low + r.high) >> 1; bytes.Compare(b.separator(middle), key) <= 0 {
			r.low = middle
		} else {
			r.high = middle
		}
	}
	return r.low
}

// guessBlock returns the block in which an inode would be if the numbers were
// evenly spread, reckoning from a block that begins with the given one.
func (b *segmentBody) guessBlock(inode uint64, block int, begins uint64) int {
	return min(max(block+int(float32(int64(inode-begins))*b.blocksPerInode), 0), b.blockCount()-1)
}

// findInodeBlock returns the only block that can hold an inode, given a guess.
func (b *segmentBody) findInodeBlock(inode uint64, guess int) int {
	low, high := guess, guess+1
	for step := 1; low > 0 && b.blockInode(low) > inode; step *= 2 {
		low, high = max(low-step, 0), low
	}
	for step := 1; high < b.blockCount() && b.blockInode(high) <= inode; step *= 2 {
		low, high = high, min(high+step, b.blockCount())
	}
	for high-low > 1 {
		if middle := (low + high) >> 1; b.blockInode(middle) <= inode {
			low = middle
		} else {
			high = middle
		}
	}
	return low
}

// findBlock returns a block from which on all keys lie that are at least start.
func (b *segmentBody) findBlock(start []byte) int {
	switch {
	case !b.ofInodes:
		return b.findBlockIn(b.blocksNear(headOf(start)), start)
	case len(start) >= prefixBytes && start[0] == tableInode:
		return b.findInodeBlock(keyNumber(start), 0)
	}
	return 0
}

// isInPlace reports whether a lookup may use the blocks where they are.
func (b *segmentBody) isInPlace() bool { return b.file == nil || b.mapped.Load() }

func (b *segmentBody) blockInPlace(i int) (decoder, error) {
	return checkBlock(b.blocks[b.blockStart(i):b.blockStart(i+1)])
}

// checkBlock returns the changes of a block.
func checkBlock(block []byte) (decoder, error) {
	data, ok := checked(block)
	if !ok || len(data) == 0 {
		return decoder{}, corrupt("a block fails its checksum")
	}
	return decoder{data: data}, nil
}

// presence is what one layer of the state knows about a key.
type presence uint8

const (
	unknown presence = iota // ask the next layer
	absent
	present
)

// findInode looks an inode up in a block that begins with number.
func findInode(d decoder, number, wanted uint64) ([]byte, presence) {
	for d.more() {
		number += d.uint()
		if value, found := d.value(); number == wanted {
			return value, found
		}
	}
	return nil, unknown
}

// findKey looks a key up in a block. It rebuilds no keys, but tracks how much of
// the wanted key the one before matched.
func findKey(d decoder, key []byte) ([]byte, presence) {
	for matched := 0; d.more(); {
		shared, suffix := int(d.uint()), d.bytes()
		value, found := d.value()
		if shared > matched {
			continue
		}
		if shared < matched {
			break
		}
		n := commonPrefix(suffix, key[matched:])
		matched += n
		if n == len(suffix) && matched == len(key) {
			return value, found
		}
		if n < len(suffix) && (matched == len(key) || suffix[n] > key[matched]) {
			break
		}
	}
	return nil, unknown
}
