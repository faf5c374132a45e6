package lsm

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"

	"ledgerline/internal/variant/lsm/layout"
)

// A block is a header, records in the order of their keys, and zeros to the end of a page. The header is a checksum of
// all that follows it, and the length of the records. Each record is these fields, in the notation of spec/SPEC.md §1.
//
//	uint   head     8 × shared + 4 if the lengths are those of the record before + the step, or 3 if that is more
//	uint   the step less 3, if the head has 3
//	uint   the length of the rest of the key, and
//	uint   form     0 for a deletion, or else 1 + 2 × the value's length, and 1 more if it is packed; unless the head has 4
//	       the rest of the key, and the value
//
// The step is 0, or if the key's table is that of the key before, 1 plus the rise in its major number.
// With a step, shared is how many bytes after the major number are those of the key before.
//
// A packed value is a node, told as its differences from the anchor: the block's last value that is not packed.
const (
	headerBytes = 8

	longStep    = 3
	sameLengths = 4
	sharedUnit  = 8
)

// lengths are the two that a record may share with the one before. A block's first key is never empty, so its record has its own.
type lengths struct{ key, form uint64 }

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checksum covers where the bytes belong too, so that a write that went astray is noticed.
func checksum(table uint64, page uint32, data []byte) uint32 {
	return crc32.Update(uint32(table)<<16^page, castagnoli, data)
}

func majorOf(key []byte) uint64 { return binary.BigEndian.Uint64(key[1:]) }

func sharedBytes(a, b []byte) (count int) {
	limit := min(len(a), len(b))
	for ; count+8 <= limit; count += 8 {
		difference := binary.LittleEndian.Uint64(a[count:]) ^ binary.LittleEndian.Uint64(b[count:])
		if difference != 0 {
			return count + bits.TrailingZeros64(difference)/8
		}
	}
	for count < limit && a[count] == b[count] {
		count++
	}
	return count
}

// step returns the first field of a key that follows another.
func step(previous, key []byte) uint64 {
	if min(len(previous), len(key)) < layout.FamilyBytes || previous[0] != key[0] {
		return 0
	}
	return majorOf(key) - majorOf(previous) + 1
}

// encoder builds one block.
type encoder struct {
	block   []byte
	packs   bool
	lengths lengths
	// anchored says that the anchor is a node.
	anchored bool
	anchor   layout.Anchor
	packed   []byte
}

func (e *encoder) reset() {
	e.block = append(e.block[:0], make([]byte, headerBytes)...)
	e.anchored = false
	e.lengths = lengths{}
}

func (e *encoder) isEmpty() bool { return len(e.block) == headerBytes }

// add appends a record, where a nil value is a deletion. Previous is nil for the first, and packedBy unless the value is packed.
func (e *encoder) add(previous, key, value []byte, packedBy *layout.Anchor) {
	rise := step(previous, key)
	head := min(rise, longStep)
	if rise != 0 {
		shared := sharedBytes(previous[layout.FamilyBytes:], key[layout.FamilyBytes:])
		head += sharedUnit * uint64(shared)
		key = key[layout.FamilyBytes+shared:]
	}
	// Files of one directory are alike, and those of the next get an anchor of their own.
	e.anchored = e.anchored && rise == 1
	stored, form := e.pack(value, packedBy)
	own := lengths{uint64(len(key)), form}
	if own == e.lengths {
		head += sameLengths
	}
	out := layout.Writer(e.block).Uint(head)
	if rise >= longStep {
		out = out.Uint(rise - longStep)
	}
	if own != e.lengths {
		out = out.Uint(own.key).Uint(own.form)
	}
	e.lengths = own
	e.block = out.Raw(key).Raw(stored)
}

func (e *encoder) pack(value []byte, packedBy *layout.Anchor) (stored []byte, form uint64) {
	if value == nil {
		return nil, 0
	}
	var isPacked bool
	switch {
	case e.anchored && packedBy != nil:
		e.packed = e.anchor.Repack(e.packed[:0], value, packedBy)
		isPacked = true
	case e.anchored:
		e.packed, isPacked = e.anchor.Pack(e.packed[:0], value)
	case packedBy != nil:
		e.packed = packedBy.Unpack(e.packed[:0], value)
		value = e.packed
	}
	if isPacked {
		return e.packed, 2 + 2*uint64(len(e.packed))
	}
	e.anchored = e.packs && e.anchor.Set(value)
	return value, 1 + 2*uint64(len(value))
}

// seal pads the block and fills in its header.
func (e *encoder) seal(table uint64, page uint32) []byte {
	binary.LittleEndian.PutUint32(e.block[4:], uint32(len(e.block)-headerBytes))
	e.block = padded(e.block)
	binary.LittleEndian.PutUint32(e.block, checksum(table, page, e.block[4:]))
	return e.block
}

func pagesFor(bytes int) int { return (bytes + pageBytes - 1) / pageBytes }

func padded(data []byte) []byte {
	return append(data, make([]byte, pagesFor(len(data))*pageBytes-len(data))...)
}

func isIntact(table uint64, page uint32, block []byte) bool {
	return binary.LittleEndian.Uint32(block) == checksum(table, page, block[4:])
}

func recordsOf(block []byte) []byte {
	return block[headerBytes:][:binary.LittleEndian.Uint32(block[4:])]
}

// decoder reads the records of a block that is known to be intact.
type decoder struct {
	rest    []byte
	key     []byte
	lengths lengths
	// keptBytes is how many of the key's first bytes are known to be those of the one before. It is 0, or covers the family.
	keptBytes int
	// stored is the current value as the block has it, or nil for a deletion.
	stored   []byte
	isPacked bool
	// unparsed is the anchor's value, or nil once anchor has it.
	unparsed []byte
	anchor   layout.Anchor
	unpacked []byte
}

// readHead reads a record's fields up to its key.
func readHead(in []byte, at int, before lengths) (head, rise uint64, own lengths, key int) {
	head, at = layout.UintAt(in, at)
	rise = head & longStep
	if rise == longStep {
		rise, at = layout.UintAt(in, at)
		rise += longStep
	}
	own = before
	if head&sameLengths == 0 {
		own.key, at = layout.UintAt(in, at)
		own.form, at = layout.UintAt(in, at)
	}
	return head, rise, own, at
}

// decode moves to the next record, which must exist.
func (d *decoder) decode() {
	in := d.rest
	key := d.key[:0]
	head, rise, own, at := readHead(in, 0, d.lengths)
	d.lengths = own
	if rise != 0 {
		key = d.key[:layout.FamilyBytes+head/sharedUnit]
	}
	d.keptBytes = len(key)
	if rise > 1 {
		d.keptBytes = 0
		binary.BigEndian.PutUint64(key[1:], majorOf(key)+rise-1)
	}
	d.key = append(key, in[at:at+int(d.lengths.key)]...)
	at += int(d.lengths.key)
	form := d.lengths.form
	if form == 0 {
		d.stored = nil
		d.isPacked = false
		d.rest = in[at:]
		return
	}
	end := at + int((form-1)/2)
	d.stored = in[at:end:end]
	d.isPacked = form%2 == 0
	d.rest = in[end:]
	if !d.isPacked {
		d.unparsed = d.stored
	}
}

// value returns the current value, or nil for a deletion. It is valid until the next record.
func (d *decoder) value() []byte {
	if !d.isPacked {
		return d.stored
	}
	d.unpacked = d.packedBy().Unpack(d.unpacked[:0], d.stored)
	return d.unpacked
}

// packedBy returns the anchor of the current value, or nil if that is not packed.
func (d *decoder) packedBy() *layout.Anchor {
	if !d.isPacked {
		return nil
	}
	if d.unparsed != nil {
		d.anchor.Set(d.unparsed)
		d.unparsed = nil
	}
	return &d.anchor
}

// skipBelow passes records that are below a key, as the current one is. It stops before the first that is not, and may stop sooner.
// The current record then has no value. Of each key it keeps only what the next shares, and compares only what may decide.
func (d *decoder) skipBelow(from []byte) {
	if min(len(from), len(d.key)) < layout.FamilyBytes || from[0] != d.key[0] {
		return
	}
	name := from[layout.FamilyBytes:]
	// distance is the major numbers that are left to pass. Once it is 0, the current key has the first matched bytes of the name.
	distance := majorOf(from) - majorOf(d.key)
	matched := sharedBytes(d.key[layout.FamilyBytes:], name)
	// The current key is kept, and then the block's bytes from tail to tailEnd.
	kept := d.key
	var next, tail, tailEnd, anchor, anchorEnd int
	in := d.rest
	for next < len(in) {
		head, rise, own, at := readHead(in, next, d.lengths)
		shared := int(head / sharedUnit)
		keyEnd := at + int(own.key)
		if rise == 0 || rise > 1 && rise-1 >= distance {
			break
		}
		if distance == 0 && shared <= matched {
			matched = shared + sharedBytes(in[at:keyEnd], name[shared:])
			differing := at + matched - shared
			if matched == len(name) || differing < keyEnd && in[differing] > name[matched] {
				break
			}
		}
		for ; len(kept) < layout.FamilyBytes+shared; tail++ {
			kept = append(kept, in[tail])
		}
		kept = kept[:layout.FamilyBytes+shared]
		tail, tailEnd = at, keyEnd
		distance -= rise - 1
		d.lengths = own
		next = keyEnd + int((max(own.form, 1)-1)/2)
		if own.form%2 == 1 {
			anchor, anchorEnd = keyEnd, next
		}
	}
	binary.BigEndian.PutUint64(kept[1:], majorOf(from)-distance)
	d.key = append(kept, in[tail:tailEnd]...)
	d.rest = in[next:]
	if anchorEnd != 0 {
		d.unparsed = in[anchor:anchorEnd]
	}
}
