// Package field reads and writes the fields of records and replies (spec/SPEC.md §1), and names the tables (§2).
package field

import "encoding/binary"

// The first byte of a key.
const (
	Accounts    = 'a'
	Gauges      = 'b'
	Events      = 'c'
	Directories = 'd'
	Entries     = 'e'
	AuditPages  = 'f'
	Globals     = 'g'
	Handles     = 'h'
	Audit       = 'i'
	Jobs        = 'j'
	Caches      = 'k'
	Leases      = 'l'
	Moves       = 'm'
	Shared      = 'n'
	Orphans     = 'o'
	Backlinks   = 'p'
	Parents     = 'q'
	Retries     = 'r'
	Sessions    = 's'
	Trash       = 't'
	Shares      = 'u'
	Arrivals    = 'v'
	Watches     = 'w'
	LargeXattrs = 'x'
	LargeValues = 'y'
	EndedFeeds  = 'z'
)

// OwnerBytes is the length of a key's table and first number.
const OwnerBytes = 9

// OwnerOf returns what the keys of one scan have in common: the table and, unless that is gone through whole, the first number.
func OwnerOf(key []byte) []byte {
	if key[0] == Jobs || key[0] == Trash || key[0] == AuditPages {
		return key[:1]
	}
	return key[:OwnerBytes]
}

// Writer appends fields to itself.
type Writer []byte

// Byte appends one byte.
func (w *Writer) Byte(b byte) { *w = append(*w, b) }

// Be64 appends a number of fixed width.
func (w *Writer) Be64(n uint64) { *w = binary.BigEndian.AppendUint64(*w, n) }

// Raw appends bytes without their length.
func (w *Writer) Raw(b []byte) { *w = append(*w, b...) }

// Short is Raw for what is seldom more than a few numbers. It saves a call by copying spare
// capacity too, from b and into the writer, so nobody else may be using either.
func (w *Writer) Short(b []byte) {
	const atOnce = 16
	room := (*w)[len(*w):cap(*w)]
	if len(b) > atOnce || min(cap(b), len(room)) < atOnce {
		*w = append(*w, b...)
		return
	}
	*(*[atOnce]byte)(room) = [atOnce]byte(b[:atOnce])
	*w = (*w)[:len(*w)+len(b)]
}

// Rest appends a string without its length.
func (w *Writer) Rest(s string) { *w = append(*w, s...) }

// Bytes appends a length and the bytes.
func (w *Writer) Bytes(b []byte) {
	w.Uint(uint64(len(b)))
	w.Raw(b)
}

// String appends a length and the string.
func (w *Writer) String(s string) {
	w.Uint(uint64(len(s)))
	w.Rest(s)
}

// Reader takes fields from its own front. Fields beyond its end are zero.
type Reader []byte

// Byte takes one byte.
func (r *Reader) Byte() byte {
	if len(*r) == 0 {
		return 0
	}
	b := (*r)[0]
	*r = (*r)[1:]
	return b
}

// Be64 takes a number of fixed width.
func (r *Reader) Be64() uint64 {
	var fixed [8]byte
	copy(fixed[:], r.Raw(8))
	return binary.BigEndian.Uint64(fixed[:])
}

// Raw takes so many bytes.
func (r *Reader) Raw(length uint64) []byte {
	length = min(length, uint64(len(*r)))
	taken := (*r)[:length:length]
	*r = (*r)[length:]
	return taken
}

// Bytes takes a length, and so many bytes.
func (r *Reader) Bytes() []byte { return r.Raw(r.Uint()) }

// Rest takes all that is left, as a copy.
func (r *Reader) Rest() string { return string(r.Raw(uint64(len(*r)))) }
