package sqlite

import "encoding/binary"

// The tables of the abstract state (spec §2).
const (
	tableChange  = 'c'
	tableEntry   = 'd'
	tableGlobals = 'g'
	tableHandle  = 'h'
	tableInode   = 'i'
	tableLease   = 'l'
	tableRetry   = 'r'
	tableSession = 's'
	tableXattr   = 'x'
)

// The tags of a reply's sections (spec §4).
const (
	tagAttr = iota + 1
	tagEntry
	tagMore
	tagSession
	tagHandle
	tagLease
	tagValue
	tagName
	tagEvent
	tagCursor
	tagRange
)

// groupBytes is the length of a table's letter and the number that follows it.
// Keys that share these bytes form a group: a directory's entries, or an
// inode's xattrs.
const groupBytes = 9

// encoder builds a value in the notation of spec §1.
type encoder []byte

func (e encoder) byte(b byte) encoder     { return append(e, b) }
func (e encoder) uint(n uint64) encoder   { return binary.AppendUvarint(e, n) }
func (e encoder) int(n int64) encoder     { return binary.AppendVarint(e, n) }
func (e encoder) be16(n uint16) encoder   { return binary.BigEndian.AppendUint16(e, n) }
func (e encoder) be64(n uint64) encoder   { return binary.BigEndian.AppendUint64(e, n) }
func (e encoder) bytes(b []byte) encoder  { return append(e.uint(uint64(len(b))), b...) }
func (e encoder) string(s string) encoder { return append(e.uint(uint64(len(s))), s...) }

// key appends the key of a record. Name is empty in most tables.
func (e encoder) key(table byte, number uint64, name string) encoder {
	return append(e.byte(table).be64(number), name...)
}

// keyNumber returns the number that follows the table's letter.
func keyNumber(key []byte) uint64 { return binary.BigEndian.Uint64(key[1:]) }

// decoder consumes what an encoder built. It is given only bytes that were
// certified or have passed a checksum, and panics if they end too soon.
type decoder []byte

func (d *decoder) take(n int) []byte {
	b := (*d)[:n:n]
	*d = (*d)[n:]
	return b
}

func (d *decoder) byte() byte    { return d.take(1)[0] }
func (d *decoder) bytes() []byte { return d.take(int(d.uint())) }

func (d *decoder) uint() (n uint64) {
	b := *d
	for i := 0; ; i++ {
		n |= uint64(b[i]&0x7f) << (7 * i & 63)
		if b[i] < 0x80 {
			*d = b[i+1:]
			return n
		}
	}
}

func (d *decoder) int() int64 {
	n := d.uint()
	return int64(n>>1) ^ -int64(n&1)
}
