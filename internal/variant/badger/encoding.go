package badger

import (
	"encoding/binary"

	"ledgerline/internal/core/record"
)

// The tables of §2.
const (
	eventTable   = 'c'
	entryTable   = 'd'
	globalsTable = 'g'
	handleTable  = 'h'
	inodeTable   = 'i'
	leaseTable   = 'l'
	retryTable   = 'r'
	sessionTable = 's'
	xattrTable   = 'x'
)

// The sections of a reply (§4).
const (
	attrTag = iota + 1
	entryTag
	moreTag
	sessionTag
	handleTag
	leaseTag
	valueTag
	nameTag
	eventTag
	cursorTag
	rangeTag
)

// numberKeyBytes is the table and the number that every key but the globals' begins with.
const numberKeyBytes = 9

func keyNumber(key []byte) uint64 { return binary.BigEndian.Uint64(key[1:]) }

// encoder appends the forms of §1.
type encoder []byte

func (e encoder) byte(b byte) encoder     { return append(e, b) }
func (e encoder) uint(n uint64) encoder   { return binary.AppendUvarint(e, n) }
func (e encoder) int(n int64) encoder     { return binary.AppendVarint(e, n) }
func (e encoder) be16(n uint16) encoder   { return binary.BigEndian.AppendUint16(e, n) }
func (e encoder) be64(n uint64) encoder   { return binary.BigEndian.AppendUint64(e, n) }
func (e encoder) bytes(b []byte) encoder  { return append(e.uint(uint64(len(b))), b...) }
func (e encoder) string(s string) encoder { return append(e.uint(uint64(len(s))), s...) }

// decoder takes those forms from the front of a record. Records are certified
// and checksummed, so a malformed one is worth no more than a panic.
type decoder []byte

func (d *decoder) take(n int) []byte {
	taken := (*d)[:n:n]
	*d = (*d)[n:]
	return taken
}

func (d *decoder) byte() byte { return d.take(1)[0] }

func (d *decoder) be64() uint64 { return binary.BigEndian.Uint64(d.take(8)) }

func (d *decoder) uint() (n uint64) {
	for i, rest := 0, *d; ; i++ {
		if n |= uint64(rest[i]&0x7f) << (7 * i & 63); rest[i] < 0x80 {
			*d = rest[i+1:]
			return n
		}
	}
}

func (d *decoder) int() int64 {
	n := d.uint()
	return int64(n>>1) ^ -int64(n&1)
}

func (d *decoder) bytes() []byte { return d.take(int(d.uint())) }

// globals is the record of that name. Its counter is 0 before genesis.
type globals struct{ counter, purgeCursor, watches, firstEvent, nextEvent uint64 }

func (g globals) encode(e encoder) encoder {
	return e.uint(g.counter).uint(g.purgeCursor).uint(g.watches).uint(g.firstEvent).uint(g.nextEvent)
}

func decodeGlobals(d decoder) globals {
	return globals{d.uint(), d.uint(), d.uint(), d.uint(), d.uint()}
}

// takeChange is Batch.Next for a batch that is not empty. It fills in c, since in
// the store's loops the copying of a result would cost more than the decoding.
func takeChange(c *record.Change, b record.Batch) (rest record.Batch) {
	if b[0]|b[1] >= 0x80 {
		*c, rest, _ = b.Next()
		return rest
	}
	keyEnd := 2 + int(b[0])
	end := keyEnd + max(int(b[1])-1, 0)
	c.Key, c.Value, c.Deleted = b[2:keyEnd], b[keyEnd:end], b[1] == 0
	return b[end:]
}
