package sqlite

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"sort"

	"ledgerline/meta"
)

// block is a row of a run: some sorted changes, and an index that leads to any one
// of them without reading the others.
//
//	le16      the number of changes
//	byte      the length of the prefix
//	byte      the length of the pattern
//	byte      for each change: the low 8 bits of its key's tag
//	le16      for each change: its offset, below the high 4 bits of the tag
//	          the prefix, with which every key begins
//	          the pattern, which is the first value less its last digestBytes
//
// A change is then a uint, which is its form plus forms times the length of the rest
// of its key; the rest of its key; and up to the next change its value in that form.
type block []byte

// The forms of a value.
const (
	formDeleted = iota
	formPlain
	// formPatched leaves out the start of the pattern, where a value starts alike, and
	// its end, where that comes before the value's last digestBytes. It is those two
	// lengths, a byte each, and the rest.
	// Inodes that were made together differ in little but size and digest.
	formPatched
	forms
)

const (
	pageBytes = 4096
	// blockBytes leaves room for the checksum and for SQLite's headers, so that
	// a block is one page and one read. Only a block of one change is longer.
	blockBytes    = pageBytes - 48
	checksumBytes = 4

	blockHeaderBytes    = 4
	indexBytesPerChange = 3
	offsetBits          = 12
	digestBytes         = len(meta.Digest{})
	// usualIndexBytes reaches the end of the pattern in a block of inodes.
	usualIndexBytes = 340
)

func (b block) count() int { return int(binary.LittleEndian.Uint16(b)) }

func (b block) prefix() []byte {
	return b[blockHeaderBytes+indexBytesPerChange*b.count():][:b[2]]
}

func (b block) pattern() []byte {
	return b[blockHeaderBytes+indexBytesPerChange*b.count()+int(b[2]):][:b[3]]
}

func (b block) slot(i int) uint16 {
	return binary.LittleEndian.Uint16(b[blockHeaderBytes+b.count()+2*i:])
}

// encoded returns the bytes of a change, which it does not read.
func (b block) encoded(i int) []byte {
	const mask = 1<<offsetBits - 1
	if i+1 == b.count() {
		return b[b.slot(i)&mask:]
	}
	return b[b.slot(i)&mask : b.slot(i+1)&mask]
}

func (b block) change(i int) (keyRest []byte, form int, value []byte) {
	d := decoder(b.encoded(i))
	header := int(d.uint())
	return d[:header/forms], header % forms, d[header/forms:]
}

// appendValue appends a value of a form as it was put.
func (b block) appendValue(dst []byte, form int, value []byte) []byte {
	if form != formPatched {
		return append(dst, value...)
	}
	pattern, start, end, digest := b.pattern(), int(value[0]), int(value[1]), len(value)-digestBytes
	dst = append(append(dst, pattern[:start]...), value[2:digest]...)
	return append(append(dst, pattern[len(pattern)-end:]...), value[digest:]...)
}

// candidate returns the first change from some index on whose tag is h's, or -1.
func (b block) candidate(from int, h keyHash) int {
	tags, tag := b[blockHeaderBytes:][:b.count()], h.tag()
	for i := from; ; i++ {
		skipped := bytes.IndexByte(tags[i:], byte(tag))
		if skipped < 0 {
			return -1
		}
		if i += skipped; b.slot(i)>>offsetBits == tag>>8 {
			return i
		}
	}
}

// find appends the value of key, starting the search at its first candidate. Known
// says that the block has a change to the key.
func (b block) find(dst, key []byte, h keyHash, first int) (_ []byte, exists, known bool) {
	rest, ok := bytes.CutPrefix(key, b.prefix())
	for i := first; ok && i >= 0; i = b.candidate(i+1, h) {
		if other, form, value := b.change(i); bytes.Equal(other, rest) {
			return b.appendValue(dst, form, value), form != formDeleted, true
		}
	}
	return dst, false, false
}

// seek returns the index of the first change at or after key.
func (b block) seek(key []byte) int {
	rest, ok := bytes.CutPrefix(key, b.prefix())
	switch {
	case ok:
		return sort.Search(b.count(), func(i int) bool {
			other, _, _ := b.change(i)
			return bytes.Compare(other, rest) >= 0
		})
	case bytes.Compare(key, b.prefix()) < 0:
		return 0
	}
	return b.count()
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checksum covers a block's place too, for SQLite has no checksums and a damaged
// interior page can lead to the wrong row.
func checksum(run uint64, row int64, data []byte) uint32 {
	return crc32.Update(uint32(run)<<20^uint32(row), castagnoli, data)
}

func appendChecksum(run uint64, row int64, data []byte) []byte {
	return binary.BigEndian.AppendUint32(data, checksum(run, row, data))
}

// stripChecksum undoes appendChecksum, and reports whether the data is whole.
func stripChecksum(run uint64, row int64, data []byte) ([]byte, bool) {
	n := len(data) - checksumBytes
	if n < 0 {
		return nil, false
	}
	return data[:n], binary.BigEndian.Uint32(data[n:]) == checksum(run, row, data[:n])
}
