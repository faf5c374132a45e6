package store

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"sync"

	"ledgerline/internal/variant/btree/varint"
)

// A leaf is a frame of one block, or of more if its first record needs them. Neighbours in a directory
// have mostly the same owner and mode, and were made at about the same time, so each record is written
// as it differs from the one before:
//
//	uint    a mask of the fields that differ
//	uint    each of those fields, or for a drifting one the zigzag of its difference
//	suffix  the key, without what it shares with the one before
//	tail    the value, without the numbers with which a node begins
//
// Before the first record every field is 0.
type fields [fieldCount]uint64

// The seven fields that differ most often come first, so that most masks take one byte.
const (
	sharedField = iota
	suffixField
	inodeField
	sizeField
	ctimeField
	tailField
	versionField
	mtimeField
	atimeField
	partsField
	modeField
	uidField
	gidField
	formField
	fieldCount

	driftingFields = 1<<inodeField | 1<<ctimeField
)

// nodeFields are those after a node's type, in the order of spec/SPEC.md §2.
var nodeFields = [...]uint8{partsField, inodeField, versionField, modeField, uidField, gidField, sizeField, ctimeField, mtimeField, atimeField}

// The form of a node is its type. These are the forms of other records, whose tail is the whole value.
const (
	plainForm = 0
	// echoForm leaves out of the suffix a second number that the key before has too, as the backlinks of a deposit do.
	echoForm = 8
	// deletedForm has no value, and hides the record of its key in the layers below.
	deletedForm = 9

	echoStart, echoEnd = 9, 17
)

// A row is a record, whose value may have been taken apart.
type row struct {
	key, tail []byte
	fields    fields
	scratch   []byte
	// encoded is the record as its leaf has it, and following the rest of that leaf. Either is empty if it is not known.
	encoded, following []byte
}

// rows lends out rows whose memory has grown already.
var rows = sync.Pool{New: func() any { return new(row) }}

func (r *row) release() {
	r.tail, r.encoded, r.following = nil, nil, nil
	rows.Put(r)
}

func (r *row) isNode() bool {
	return r.fields[formField] != plainForm && r.fields[formField] < echoForm
}

func (r *row) isDeleted() bool { return r.fields[formField] == deletedForm }

// value is valid until the row changes.
func (r *row) value() []byte {
	if !r.isNode() {
		return r.tail
	}
	value := append(r.scratch[:0], byte(r.fields[formField]))
	// In a loop over nodeFields, one branch would have to guess the widths of all.
	f := &r.fields
	value = varint.Append(value, f[partsField])
	value = varint.Append(value, f[inodeField])
	value = varint.Append(value, f[versionField])
	value = varint.Append(value, f[modeField])
	value = varint.Append(value, f[uidField])
	value = varint.Append(value, f[gidField])
	value = varint.Append(value, f[sizeField])
	value = varint.Append(value, f[ctimeField])
	value = varint.Append(value, f[mtimeField])
	value = varint.Append(value, f[atimeField])
	r.scratch = append(value, r.tail...)
	return r.scratch
}

// takeApart sets the fields of a node and returns its tail, provided that value would give the same bytes back. Otherwise it returns the value.
func (f *fields) takeApart(value []byte) (tail []byte) {
	if len(value) == 0 || value[0] == plainForm || value[0] >= echoForm {
		return value
	}
	parsed := *f
	parsed[formField] = uint64(value[0])
	tail = value[1:]
	for _, field := range nodeFields {
		number, width := varint.Read(tail)
		if width <= 0 || width > 1 && tail[width-1] == 0 {
			return value
		}
		parsed[field] = number
		tail = tail[width:]
	}
	*f = parsed
	return tail
}

func holdsNodes(key []byte) bool { return key[0] == directoryTable || key[0] == 'e' || key[0] == 'n' }

// appendRow appends a row to a leaf whose last record has the given key and fields, and makes those the row's.
func appendRow(leaf, lastKey []byte, last *fields, r *row) []byte {
	next := r.fields
	tail := r.tail
	isNode := r.isNode()
	if !isNode {
		next = *last
		next[formField] = plainForm
	}
	if !isNode && holdsNodes(r.key) {
		tail = next.takeApart(tail)
	}
	shared := sharedBytes(lastKey, r.key)
	suffix := r.key[shared:]
	var afterEcho []byte
	if r.isDeleted() {
		next[formField] = deletedForm
	}
	mayEcho := next[formField] == plainForm && shared < echoStart && min(len(lastKey), len(r.key)) >= echoEnd
	if mayEcho && bytes.Equal(lastKey[echoStart:echoEnd], r.key[echoStart:echoEnd]) {
		next[formField] = echoForm
		suffix = r.key[shared:echoStart]
		afterEcho = r.key[echoEnd:]
	}
	next[sharedField] = uint64(shared)
	next[suffixField] = uint64(len(suffix) + len(afterEcho))
	next[tailField] = uint64(len(tail))
	leaf = last.appendDifference(leaf, &next)
	*last = next
	return append(append(append(leaf, suffix...), afterEcho...), tail...)
}

func (f *fields) appendDifference(leaf []byte, next *fields) []byte {
	var mask uint64
	for field := range fieldCount {
		differing := f[field] ^ next[field]
		mask |= (differing | -differing) >> 63 << field
	}
	leaf = varint.Append(leaf, mask)
	for ; mask != 0; mask &= mask - 1 {
		field := bits.TrailingZeros64(mask)
		if driftingFields>>field&1 != 0 {
			drift := int64(next[field] - f[field])
			leaf = varint.Append(leaf, uint64(drift<<1^drift>>63))
		} else {
			leaf = varint.Append(leaf, next[field])
		}
	}
	return leaf
}

// read takes the fields from those of the record before to those of the first in what is left of a leaf.
// It returns that record's suffix and all that follows. The leaf's checksum has been checked.
//
// The first five fields come and go at random, so they are read without a branch for the processor to guess wrong.
func (f *fields) read(leaf []byte) []byte {
	mask, at := uint64(leaf[0]), uint64(1)
	if mask >= 0x80 {
		mask, at = mask&0x7f|uint64(leaf[1])<<7, 2
	}
	if len(leaf) < 40 {
		return f.readEach(mask, leaf[at:])
	}
	front := (*[40]byte)(leaf)
	// has gives all ones for a field that is there, and otherwise 0.
	has := func(field int) uint64 { return -(mask >> field & 1) }
	word := func(at uint64) uint64 { return binary.LittleEndian.Uint64(front[at&31:]) }
	shared := uint64(front[at]) & has(sharedField)
	suffixAt := at + 1&has(sharedField)
	suffix := uint64(front[suffixAt]) & has(suffixField)
	inodeAt := suffixAt + 1&has(suffixField)
	inode := word(inodeAt) & has(inodeField)
	sizeAt := inodeAt + varint.Width(inode)&has(inodeField)
	size := word(sizeAt) & has(sizeField)
	ctimeAt := sizeAt + varint.Width(size)&has(sizeField)
	ctime := word(ctimeAt) & has(ctimeField)
	end := ctimeAt + varint.Width(ctime)&has(ctimeField)
	if shared|suffix >= 0x80 || sizeAt-inodeAt > 8 || ctimeAt-sizeAt > 8 || end-ctimeAt > 8 {
		return f.readEach(mask, leaf[at:])
	}
	f[sharedField] = f[sharedField]&^has(sharedField) | shared
	f[suffixField] = f[suffixField]&^has(suffixField) | suffix
	f[inodeField] += drift(varint.First(inode))
	f[sizeField] = f[sizeField]&^has(sizeField) | varint.First(size)
	f[ctimeField] += drift(varint.First(ctime))
	if mask < 1<<tailField {
		return leaf[end:]
	}
	return f.readEach(mask>>tailField<<tailField, leaf[end:])
}

func drift(zigzag uint64) uint64 { return zigzag>>1 ^ -(zigzag & 1) }

// readEach reads the fields of a mask one by one, and returns what follows them.
func (f *fields) readEach(mask uint64, rest []byte) []byte {
	at := 0
	for ; mask != 0; mask &= mask - 1 {
		field := bits.TrailingZeros64(mask)
		number, width := varint.Read(rest[at:])
		at += width
		drifts := -(uint64(driftingFields) >> field & 1)
		f[field] = (f[field]+drift(number))&drifts | number&^drifts
	}
	return rest[at:]
}

// next makes a row the first record of what is left of a leaf, and returns the rest. The row is the record before.
func (r *row) next(leaf []byte) (rest []byte, found bool) {
	if len(leaf) == 0 {
		return nil, false
	}
	whole := leaf
	leaf = r.fields.read(leaf)
	suffix := leaf[:r.fields[suffixField]]
	leaf = leaf[len(suffix):]
	r.takeSuffix(suffix)
	r.tail = leaf[:r.fields[tailField]]
	r.following = leaf[len(r.tail):]
	r.encoded = whole[:len(whole)-len(r.following)]
	return r.following, true
}

// takeSuffix turns the key of the record before into that of the one whose fields the row has.
func (r *row) takeSuffix(suffix []byte) {
	kept := int(r.fields[sharedField])
	if r.fields[formField] == echoForm {
		suffix = suffix[copy(r.key[kept:echoStart], suffix):]
		kept = echoEnd
	}
	// In two steps no pointer is written, which is slow while the collector runs.
	r.key = r.key[:kept]
	r.key = append(r.key, suffix...)
}

// seek is next, for the first record of a whole leaf whose key is not below a given one. It rebuilds no key on the way:
// a record that shares more with the one before than the wanted key did is below the wanted key too.
func (r *row) seek(leaf, key []byte) (rest []byte, found bool) {
	r.fields = fields{}
	r.encoded, r.following = nil, nil
	matched := 0
	for rest = leaf; len(rest) > 0; {
		rest = r.fields.read(rest)
		if r.fields[formField] == echoForm {
			return r.seekSlowly(leaf, key)
		}
		shared := int(r.fields[sharedField])
		suffix := rest[:r.fields[suffixField]]
		tail := rest[len(suffix):][:r.fields[tailField]]
		rest = rest[len(suffix)+len(tail):]
		if shared > matched {
			continue
		}
		same := sharedBytes(suffix, key[shared:])
		matched = shared + same
		if matched == len(key) || same < len(suffix) && suffix[same] > key[matched] {
			r.key = append(append(r.key[:0], key[:shared]...), suffix...)
			r.tail = tail
			return rest, true
		}
	}
	return nil, false
}

func (r *row) seekSlowly(leaf, key []byte) (rest []byte, found bool) {
	r.fields = fields{}
	rest, found = r.next(leaf)
	for found && bytes.Compare(r.key, key) < 0 {
		rest, found = r.next(rest)
	}
	return rest, found
}

// find says whether a leaf has a key, and returns its value, or nil if it is deleted. That is valid until the row changes.
func (r *row) find(leaf, key []byte) (value []byte, found bool) {
	_, found = r.seek(leaf, key)
	found = found && bytes.Equal(r.key, key)
	if !found || r.isDeleted() {
		return nil, found
	}
	return r.value(), true
}

func sharedBytes(a, b []byte) int {
	most := min(len(a), len(b))
	n := 0
	for n+8 <= most && binary.LittleEndian.Uint64(a[n:]) == binary.LittleEndian.Uint64(b[n:]) {
		n += 8
	}
	for n < most && a[n] == b[n] {
		n++
	}
	return n
}
