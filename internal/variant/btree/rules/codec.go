package rules

import (
	"encoding/binary"
	"errors"
	"fmt"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/btree/varint"
)

// The tables of the state (§2).
const (
	accountTable   = 'a'
	gaugeTable     = 'b'
	eventTable     = 'c'
	directoryTable = 'd'
	entryTable     = 'e'
	pageTable      = 'f'
	globalsTable   = 'g'
	handleTable    = 'h'
	auditTable     = 'i'
	jobTable       = 'j'
	cacheTable     = 'k'
	leaseTable     = 'l'
	moveTable      = 'm'
	sharedTable    = 'n'
	orphanTable    = 'o'
	backlinkTable  = 'p'
	parentTable    = 'q'
	retryTable     = 'r'
	sessionTable   = 's'
	trashTable     = 't'
	sharesTable    = 'u'
	arrivalTable   = 'v'
	watchTable     = 'w'
	xattrTable     = 'x'
	valueTable     = 'y'
	endedFeedTable = 'z'

	// stemBytes is the length of a table and a number, with which most keys begin.
	stemBytes = 9
)

// errInconsistent says that records break the specification's invariants.
var errInconsistent = fmt.Errorf("%w: the records do not fit together", variant.ErrCorrupt)

// A failure is the panic that ends a task which cannot go on. The rules would drown in
// checks if every lookup returned an error, and any error is fatal to the process anyway.
type failure struct{ err error }

func inconsistent(format string, arguments ...any) failure {
	return failure{fmt.Errorf("%w: %s", errInconsistent, fmt.Sprintf(format, arguments...))}
}

// catch, when deferred, turns a failure into an error.
func catch(err *error) {
	switch reason := recover().(type) {
	case nil:
	case failure:
		*err = errors.Join(*err, reason.err)
	default:
		panic(reason)
	}
}

// An encoder appends the primitives of §1.
type encoder []byte

func (e encoder) byte(b byte) encoder     { return append(e, b) }
func (e encoder) uint(v uint64) encoder   { return varint.Append(e, v) }
func (e encoder) id(v uint32) encoder     { return varint.Append(e, uint64(v)) }
func (e encoder) int(v int64) encoder     { return varint.Append(e, uint64(v<<1^v>>63)) }
func (e encoder) be16(v uint16) encoder   { return binary.BigEndian.AppendUint16(e, v) }
func (e encoder) be64(v uint64) encoder   { return binary.BigEndian.AppendUint64(e, v) }
func (e encoder) rest(s string) encoder   { return append(e, s...) }
func (e encoder) raw(b []byte) encoder    { return append(e, b...) }
func (e encoder) string(s string) encoder { return e.uint(uint64(len(s))).rest(s) }
func (e encoder) bytes(b []byte) encoder  { return e.uint(uint64(len(b))).raw(b) }

func (e encoder) stem(table byte, number uint64) encoder { return e.byte(table).be64(number) }

// A decoder takes those primitives off what remains of a key or a value. It fails if that is too short.
type decoder struct{ rest []byte }

var cutShort = inconsistent("a record is cut short")

func (d *decoder) take(length uint64) []byte {
	if length > uint64(len(d.rest)) {
		panic(cutShort)
	}
	taken := d.rest[:length:length]
	d.rest = d.rest[length:]
	return taken
}

func (d *decoder) uint() uint64 {
	v, width := varint.Read(d.rest)
	if width <= 0 {
		panic(cutShort)
	}
	d.rest = d.rest[width:]
	return v
}

// uints is uint for each of some numbers, without a call for a small one.
func (d *decoder) uints(numbers []uint64) {
	rest := d.rest
	at := 0
	for i := range numbers {
		if at < len(rest) && rest[at] < 0x80 {
			numbers[i] = uint64(rest[at])
			at++
			continue
		}
		number, width := varint.Read(rest[at:])
		if width <= 0 {
			panic(cutShort)
		}
		numbers[i] = number
		at += width
	}
	d.rest = rest[at:]
}

func signed(zigzag uint64) int64 { return int64(zigzag>>1) ^ -int64(zigzag&1) }

func (d *decoder) int() int64    { return signed(d.uint()) }
func (d *decoder) byte() byte    { return d.take(1)[0] }
func (d *decoder) id() uint32    { return uint32(d.uint()) }
func (d *decoder) be16() uint16  { return binary.BigEndian.Uint16(d.take(2)) }
func (d *decoder) be64() uint64  { return binary.BigEndian.Uint64(d.take(8)) }
func (d *decoder) bytes() []byte { return d.take(d.uint()) }

// An arena gives out short byte strings that are never changed or taken back, for one allocation in hundreds.
type arena struct{ free []byte }

// room returns memory to encode in. Nothing else may use the arena until that has been claimed.
func (a *arena) room() encoder {
	if cap(a.free) < 512 {
		a.free = make([]byte, 0, 16<<10)
	}
	return a.free
}

func (a *arena) claim(e encoder) []byte {
	// If it is longer, append has moved it elsewhere.
	if len(e) <= cap(a.free) {
		a.free = e[len(e):]
	}
	return e[:len(e):len(e)]
}

func (a *arena) key(table byte, number uint64, name string) []byte {
	return a.claim(a.room().stem(table, number).rest(name))
}

func (a *arena) backlinkKey(file, directory uint64, name string) []byte {
	return a.claim(a.room().stem(backlinkTable, file).be64(directory).rest(name))
}

func (a *arena) eventKey(feed, sequence uint64) []byte {
	return a.claim(a.room().stem(eventTable, feed).be64(sequence))
}

// successor returns the least key that is greater than a given one.
func (a *arena) successor(key []byte) []byte { return a.claim(a.room().raw(key).byte(0)) }

// isOneGroup says that a table is scanned across its numbers.
func isOneGroup(table byte) bool { return table == trashTable || table == pageTable }

// groupOf returns how the keys begin that can be scanned together with a given one.
func groupOf(key []byte) []byte {
	if isOneGroup(key[0]) {
		return key[:1]
	}
	return key[:stemBytes]
}

// groupEnd returns the least key above the group of a given one.
func (a *arena) groupEnd(key []byte) []byte {
	number := binary.BigEndian.Uint64(key[1:])
	if number+1 == 0 || isOneGroup(key[0]) {
		return []byte{key[0] + 1}
	}
	return a.key(key[0], number+1, "")
}
