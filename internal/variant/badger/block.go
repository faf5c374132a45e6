package badger

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"

	"ledgerline/internal/core/record"
)

// A block is what one lookup reads. It ends at either of these sizes, the second
// being that of its keys, which a lookup goes through.
const (
	blockBytes     = 1 << 10
	blockKeysBytes = 5 * lineBytes
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// seal appends the checksum of e from start on.
func (e encoder) seal(start int) encoder {
	return binary.LittleEndian.AppendUint32(e, crc32.Checksum(e[start:], castagnoli))
}

func isIntact(sealed []byte) bool {
	end := len(sealed) - crc32.Size
	return end >= 0 && crc32.Checksum(sealed[:end], castagnoli) == binary.LittleEndian.Uint32(sealed[end:])
}

// block is what remains of a few dozen ascending changes. Their keys lie apart
// from their values, so that a search passes through little memory.
//
// Each key is the length that it shares with the one before, the length of the
// rest, the length of the packed value (0 for a deletion), and the rest. Encoded,
// a block is the length of the keys, the keys, the values and a checksum.
type block struct {
	keys, values decoder
	template     []byte
}

func decodeBlock(d decoder) block {
	b := block{keys: d.bytes(), values: d}
	first := b
	_, _, valueBytes := first.next()
	b.template = b.values[min(1, valueBytes):valueBytes]
	return b
}

// next takes a change. Its key is the first shared bytes of the last, then suffix.
func (b *block) next() (shared int, suffix []byte, valueBytes int) {
	var suffixBytes int
	if k := b.keys; k[0]|k[1]|k[2] < 0x80 { // nearly always
		shared, suffixBytes, valueBytes, b.keys = int(k[0]), int(k[1]), int(k[2]), k[3:]
	} else {
		shared, suffixBytes, valueBytes = int(b.keys.uint()), int(b.keys.uint()), int(b.keys.uint())
	}
	return shared, b.keys.take(suffixBytes), valueBytes
}

// finding is what a search for a key comes to.
type finding byte

const (
	unmentioned finding = iota
	beyond              // unmentioned, and above every key that was searched
	deleted
	present
)

func (f finding) isConclusive() bool { return f >= deleted }

// search needs no whole key: a key that shares more with the one before than the
// wanted key does is still too low, and one that shares less is too high.
func (b block) search(key []byte) (value storedValue, f finding) {
	for matched, offset := 0, 0; len(b.keys) > 0; {
		shared, suffix, valueBytes := b.next()
		if shared < matched {
			return value, unmentioned
		}
		if shared == matched {
			n := commonPrefix(suffix, key[matched:])
			switch matched += n; {
			case n < len(suffix) && (matched == len(key) || suffix[n] > key[matched]):
				return value, unmentioned
			case matched == len(key) && valueBytes == 0:
				return value, deleted
			case matched == len(key):
				return storedValue{b.values[offset:][:valueBytes], b.template}, present
			}
		}
		offset += valueBytes
	}
	return value, beyond
}

func commonPrefix(a, b []byte) (n int) {
	limit := min(len(a), len(b))
	for ; n+8 <= limit; n += 8 {
		if differing := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); differing != 0 {
			return n + bits.TrailingZeros64(differing)/8
		}
	}
	for n < limit && a[n] == b[n] {
		n++
	}
	return n
}

// blockBuilder makes blocks of ascending changes, which must stay valid.
type blockBuilder struct {
	keys, values   encoder
	last, template []byte
}

func (b *blockBuilder) add(c *record.Change) {
	shared, start := commonPrefix(b.last, c.Key), len(b.values)
	if !c.Deleted {
		b.values = pack(b.values, c.Value, b.template)
	}
	if len(b.keys) == 0 {
		b.template = c.Value
	}
	b.keys = b.keys.uint(uint64(shared)).uint(uint64(len(c.Key) - shared)).uint(uint64(len(b.values) - start))
	b.keys, b.last = append(b.keys, c.Key[shared:]...), c.Key
}

func (b *blockBuilder) isFull() bool {
	return len(b.keys) >= blockKeysBytes || len(b.keys)+len(b.values) >= blockBytes
}

// finish appends the block to dst, and starts the next.
func (b *blockBuilder) finish(dst encoder) encoder {
	dst = append(dst.bytes(b.keys), b.values...).seal(len(dst))
	*b = blockBuilder{keys: b.keys[:0], values: b.values[:0]}
	return dst
}
