package bolt

import (
	"encoding/binary"
	"math"
	"slices"

	"ledgerline/internal/core/record"
)

const (
	// A lookup waits for one block and checks it. A block ends with the change that
	// takes it to this size, which for inodes is mostly the second.
	nameBlockBytes  = 640
	inodeBlockBytes = 100

	segmentBytes       = 512 << 10 // large enough that bbolt's padding to a page is noise
	minInodesBeforeGap = 256
	filterBitsPerKey   = 12 // about 1% false positives
)

// segmentBuilder packs ascending changes into one segment after another.
type segmentBuilder struct {
	tally
	first, last                []byte
	blocks, fences, separators []byte
	blockStart                 int
	hashes                     []uint64
}

func (b *segmentBuilder) empty() bool { return b.changes == 0 }

// accepts reports whether key can be the next in the present segment.
func (b *segmentBuilder) accepts(key []byte) bool {
	switch {
	case b.empty():
		return true
	case len(b.blocks) >= segmentBytes || isInodeKey(key) != isInodeKey(b.first):
		return false
	case !isInodeKey(key):
		return true
	}
	// A segment that spanned a wide gap would be asked about every inode in it.
	span, gap := keyNumber(b.last)-keyNumber(b.first), keyNumber(key)-keyNumber(b.last)
	return span+gap <= math.MaxUint32 && (gap <= span || b.changes < minInodesBeforeGap)
}

func (b *segmentBuilder) put(c *record.Change) {
	if b.empty() {
		b.first = slices.Clone(c.Key)
	}
	if isInodeKey(c.Key) {
		b.putInodeKey(c.Key)
	} else {
		b.putKey(c.Key)
	}
	b.blocks = appendValue(b.blocks, c.Value, c.Deleted)
	if b.changes++; c.Deleted {
		b.deletions++
	}
}

func (b *segmentBuilder) putInodeKey(key []byte) {
	number, step := keyNumber(key), uint64(0)
	if b.empty() || len(b.blocks)-b.blockStart >= inodeBlockBytes {
		b.addFence(int(number - keyNumber(b.first)))
	} else {
		step = number - keyNumber(b.last)
	}
	b.blocks = binary.AppendUvarint(b.blocks, step)
	b.last, b.hashes = append(b.last[:0], key...), append(b.hashes, scatter(number))
}

func (b *segmentBuilder) putKey(key []byte) {
	shared := commonPrefix(b.last, key)
	if !isLive(key) { // nobody looks those up
		b.hashes = append(b.hashes, hashKey(key))
		if shared < prefixBytes && len(key) > prefixBytes {
			b.hashes = append(b.hashes, hashKey(key[:prefixBytes]))
		}
	}
	b.last = append(b.last[:shared], key[shared:]...)
	if b.empty() {
		b.addFence(0)
	} else if len(b.blocks)-b.blockStart >= nameBlockBytes {
		b.addFence(len(b.separators))
		b.separators, shared = append(b.separators, key[:shared+1]...), 0
	}
	b.blocks = appendBytes(binary.AppendUvarint(b.blocks, uint64(shared)), key[shared:])
}

// addFence ends the present block, if there is one.
func (b *segmentBuilder) addFence(mark int) {
	if !b.empty() {
		b.blocks = binary.LittleEndian.AppendUint32(b.blocks, checksum(b.blocks[b.blockStart:]))
	}
	b.blockStart = len(b.blocks)
	b.fences = binary.LittleEndian.AppendUint64(b.fences, uint64(len(b.blocks))|uint64(mark)<<32)
}

// finish returns the segment, in memory, and leaves the builder empty.
func (b *segmentBuilder) finish() *segment {
	b.addFence(len(b.separators))
	filter := b.buildFilter()
	index := make([]byte, 0, len(filter)+len(b.fences)+len(b.separators)+3*binary.MaxVarintLen32)
	index = withChecksum(append(appendBytes(appendBytes(index, filter), b.fences), b.separators...))

	s := &segment{first: b.first, last: b.last, tally: b.tally}
	s.bytes = len(b.blocks) + len(index)
	body, _ := s.parseIndex(len(b.blocks), index)
	body.blocks = slices.Clone(b.blocks)
	s.body.Store(body)
	*b = segmentBuilder{blocks: b.blocks[:0], fences: b.fences[:0], separators: b.separators[:0], hashes: b.hashes[:0]}
	return s
}

// isDense reports whether the segment is inodes with so few gaps in their
// numbers that a filter would rule out next to nothing.
func (b *segmentBuilder) isDense() bool {
	return isInodeKey(b.first) && keyNumber(b.last)-keyNumber(b.first) < uint64(b.changes+b.changes/4)
}

func (b *segmentBuilder) buildFilter() []byte {
	if b.isDense() {
		return nil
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
