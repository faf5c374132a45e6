package bolt

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync/atomic"

	"ledgerline/internal/record"
)

const (
	blockBytes       = 1280      // a lookup checks and walks one block
	segmentBytes     = 512 << 10 // large enough that bbolt's padding to a page is noise
	signpostBlocks   = 16
	fenceBytes       = 8
	filterBitsPerKey = 12 // about 1% false positives
)

// A segment is an immutable, non-empty, sorted sequence of changes, in memory
// or in a file.
type segment struct {
	first, last []byte // its least and greatest key
	tally

	file   *file                       // nil in memory
	number uint32                      // within the file
	extent atomic.Pointer[extent]      // nil until it is first loaded from the file
	body   atomic.Pointer[segmentBody] // nil unless it is resident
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
// A block is a sequence of changes and a checksum. A change is three uints (the
// length of the longest prefix shared with the key before it in the block, the
// length of the rest of the key, and the value's length plus one, or 0 for a
// deletion), the rest of the key, and the value.
//
// The index is the three parts below, the first two led by their length, and a
// checksum.
type segmentBody struct {
	index []byte
	// The blocks of a segment in a file lie there from an offset on. They are
	// also in bbolt's mapping, which may be touched only while mapped is set.
	blocks []byte
	file   *file // nil in memory
	offset int64
	mapped atomic.Bool

	// filter is a Bloom filter of the keys and of their prefixes.
	filter []byte
	// fences holds the offsets at which each block and its separator begin, as
	// 32-bit little-endian numbers, and a last pair for where they end.
	fences []byte
	// separators holds for each block a short key that is at most its first,
	// and above all keys of the block before. That of the first block is empty.
	separators []byte
	// signposts is not stored. It holds the head of the separator that follows
	// each signpostBlocks blocks, so that a search waits for memory less often.
	signposts []head
}

// parseIndex returns a body that lacks only its blocks.
func parseIndex(blocksLen int, index []byte) (*segmentBody, bool) {
	parts, ok := checked(index)
	if !ok || len(parts) == 0 {
		return nil, false
	}
	d := decoder{data: parts}
	b := &segmentBody{index: index, filter: d.bytes(), fences: d.bytes(), separators: d.rest()}
	b.signposts = make([]head, (b.blockCount()-1)/signpostBlocks)
	for i := range b.signposts {
		b.signposts[i] = headOf(b.separator((i + 1) * signpostBlocks))
	}
	return b, b.blockStart(b.blockCount()) == blocksLen
}

func (b *segmentBody) blockCount() int { return len(b.fences)/fenceBytes - 1 }

func (b *segmentBody) fence(i int) (block, separator uint32) {
	pair := binary.LittleEndian.Uint64(b.fences[i*fenceBytes:])
	return uint32(pair), uint32(pair >> 32)
}

// mayHold reports whether the segment may have a key or prefix with this hash.
func (b *segmentBody) mayHold(hash uint64) bool {
	word, mask := filterBits(hash, len(b.filter)/8)
	return binary.LittleEndian.Uint64(b.filter[word*8:])&mask == mask
}

// blockRange is the blocks from low up to but not including high.
type blockRange struct{ low, high int }

func (b *segmentBody) separator(block int) []byte {
	_, from := b.fence(block)
	_, to := b.fence(block + 1)
	return b.separators[from:to]
}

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

func (b *segmentBody) findBlock(key []byte) int { return b.findBlockIn(b.blocksNear(headOf(key)), key) }

// blockStart returns the offset of block i among the blocks.
func (b *segmentBody) blockStart(i int) int {
	start, _ := b.fence(i)
	return int(start)
}

// presence is what one layer of the state knows about a key.
type presence uint8

const (
	unknown presence = iota // ask the next layer
	absent
	present
)

// findInBlock looks a key up in a block. It rebuilds no keys, but tracks how much of
// the wanted key the one before matched.
func findInBlock(d decoder, key []byte) ([]byte, presence) {
	for matched := 0; d.more(); {
		shared, suffixLen, valueTag := int(d.uint()), int(d.uint()), int(d.uint())
		suffix, value := d.take(suffixLen), d.take(max(valueTag-1, 0))
		if shared > matched {
			continue
		}
		if shared < matched {
			break
		}
		n := commonPrefix(suffix, key[matched:])
		matched += n
		switch {
		case n == suffixLen && matched == len(key) && valueTag == 0:
			return nil, absent
		case n == suffixLen && matched == len(key):
			return value, present
		case n < suffixLen && (matched == len(key) || suffix[n] > key[matched]):
			return nil, unknown
		}
	}
	return nil, unknown
}

// segmentBuilder packs ascending changes into one segment after another.
type segmentBuilder struct {
	tally
	first, last                []byte
	blocks, fences, separators []byte
	blockStart                 int
	hashes                     []uint64
}

func (b *segmentBuilder) empty() bool { return b.changes == 0 }

func (b *segmentBuilder) full() bool { return len(b.blocks) >= segmentBytes }

func (b *segmentBuilder) put(c *record.Change) {
	shared := commonPrefix(b.last, c.Key)
	b.hashes = append(b.hashes, hashKey(c.Key))
	if shared < prefixBytes && len(c.Key) > prefixBytes {
		b.hashes = append(b.hashes, hashKey(c.Key[:prefixBytes]))
	}
	b.last = append(b.last[:shared], c.Key[shared:]...)

	if b.empty() {
		b.first, shared = slices.Clone(c.Key), 0
		b.addFence()
	} else if len(b.blocks)-b.blockStart >= blockBytes {
		b.endBlock()
		b.separators = append(b.separators, c.Key[:shared+1]...)
		shared = 0
	}
	b.changes++
	value, valueTag := c.Value, len(c.Value)+1
	if c.Deleted {
		value, valueTag = nil, 0
		b.deletions++
	}
	b.blocks = appendUints(b.blocks, uint64(shared), uint64(len(c.Key)-shared), uint64(valueTag))
	b.blocks = append(append(b.blocks, c.Key[shared:]...), value...)
}

func (b *segmentBuilder) addFence() {
	b.blockStart = len(b.blocks)
	b.fences = binary.LittleEndian.AppendUint64(b.fences, uint64(len(b.blocks))|uint64(len(b.separators))<<32)
}

func (b *segmentBuilder) endBlock() {
	b.blocks = binary.LittleEndian.AppendUint32(b.blocks, checksum(b.blocks[b.blockStart:]))
	b.addFence()
}

// finish returns the segment, in memory, and leaves the builder empty.
func (b *segmentBuilder) finish() *segment {
	b.endBlock()
	filter := b.buildFilter()
	index := make([]byte, 0, len(filter)+len(b.fences)+len(b.separators)+3*binary.MaxVarintLen32)
	index = withChecksum(append(appendBytes(appendBytes(index, filter), b.fences), b.separators...))
	body, _ := parseIndex(len(b.blocks), index)
	body.blocks = slices.Clone(b.blocks)

	s := &segment{first: b.first, last: b.last, tally: b.tally}
	s.bytes = len(b.blocks) + len(index)
	s.body.Store(body)
	*b = segmentBuilder{blocks: b.blocks[:0], fences: b.fences[:0], separators: b.separators[:0], hashes: b.hashes[:0]}
	return s
}

// isDense reports whether the segment is inodes with so few gaps in their
// numbers that a filter would rule out next to nothing.
func (b *segmentBuilder) isDense() bool {
	isInode := func(key []byte) bool { return key[0] == tableInode && len(key) == prefixBytes }
	return isInode(b.first) && isInode(b.last) && keyNumber(b.last)-keyNumber(b.first) < uint64(b.changes+b.changes/4)
}

func (b *segmentBuilder) buildFilter() []byte {
	if b.isDense() {
		return bytes.Repeat([]byte{0xff}, 8)
	}
	words := len(b.hashes)*filterBitsPerKey/64 + 1
	filter := make([]byte, words*8)
	for _, hash := range b.hashes {
		word, mask := filterBits(hash, words)
		at := filter[word*8:]
		binary.LittleEndian.PutUint64(at, binary.LittleEndian.Uint64(at)|mask)
	}
	return filter
}
