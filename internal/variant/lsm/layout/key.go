// Package layout reads and writes the keys and values of spec/SPEC.md §2.
//
// Throughout this variant a value is a byte slice that nobody changes once it is made, and nil means that there is no record.
package layout

import (
	"cmp"
	"encoding/binary"
	"math"
	"strings"
	"unsafe"

	"ledgerline/meta"
)

// Table is the first byte of a key.
type Table byte

// The tables of the specification.
const (
	Accounts     Table = 'a'
	Gauges       Table = 'b'
	Events       Table = 'c'
	Directories  Table = 'd'
	Entries      Table = 'e'
	AuditPages   Table = 'f'
	Globals      Table = 'g'
	Handles      Table = 'h'
	Audit        Table = 'i'
	Jobs         Table = 'j'
	CacheRecords Table = 'k'
	Leases       Table = 'l'
	Moves        Table = 'm'
	SharedFiles  Table = 'n'
	Orphans      Table = 'o'
	Backlinks    Table = 'p'
	Parents      Table = 'q'
	Retries      Table = 'r'
	Sessions     Table = 's'
	Trash        Table = 't'
	Shares       Table = 'u'
	Arrivals     Table = 'v'
	Watches      Table = 'w'
	Xattrs       Table = 'x'
	XattrValues  Table = 'y'
	EndedFeeds   Table = 'z'
)

// Derived tables sum up other records, so that a read of an old round can ask about them. They are never stored or reported.
const (
	// Writers has an empty record for a file that some handle may write.
	Writers Table = 'W'
	// Holders chains the sessions that have a handle on an inode, ascending. Under the inode and 0 or one of them is the
	// next of them, if there is one, as a uint. It may be read only for an orphan, since the history has no other changes of it.
	Holders Table = 'H'
	// Locks has the numbers of an inode's locks, ascending, each as a be64.
	Locks Table = 'L'
	// AnyJob has one empty record while there is any job.
	AnyJob Table = 'J'
)

// format says which fields the keys of a table have, and how the table is used.
type format struct {
	major      bool
	minorBytes int
	live       bool
	scanned    bool
}

var formats = [256]format{
	Accounts:     {major: true, live: true},
	Gauges:       {major: true, minorBytes: 8, live: true},
	Events:       {major: true, minorBytes: 8, scanned: true},
	Directories:  {major: true, scanned: true},
	Entries:      {major: true, scanned: true},
	AuditPages:   {minorBytes: 8},
	Globals:      {live: true},
	Handles:      {major: true, minorBytes: 8, live: true},
	Audit:        {live: true},
	Jobs:         {major: true, live: true},
	CacheRecords: {major: true, live: true},
	Leases:       {major: true, live: true},
	Moves:        {major: true, live: true},
	SharedFiles:  {major: true},
	Orphans:      {major: true, live: true},
	Backlinks:    {major: true, minorBytes: 8, scanned: true},
	Parents:      {major: true},
	Retries:      {major: true, minorBytes: 2, live: true},
	Sessions:     {major: true, live: true},
	Trash:        {minorBytes: 8, scanned: true},
	Shares:       {live: true},
	Arrivals:     {major: true, live: true},
	Watches:      {major: true, minorBytes: 1, live: true},
	Xattrs:       {major: true, scanned: true},
	XattrValues:  {major: true},
	EndedFeeds:   {major: true, live: true},
	Writers:      {major: true, live: true},
	Holders:      {major: true, minorBytes: 8, live: true},
	AnyJob:       {live: true},
	Locks:        {major: true, live: true},
}

// IsLive reports whether all the table's keys are kept in memory.
func (t Table) IsLive() bool { return formats[t].live }

// IsScanned reports whether the rules read ranges of the table from the store.
func (t Table) IsScanned() bool { return formats[t].scanned }

// HasMinor reports whether the table's keys have a second number.
func (t Table) HasMinor() bool { return formats[t].minorBytes > 0 }

// IsDerived reports whether the table is this variant's own.
func (t Table) IsDerived() bool { return t == Writers || t == Holders || t == Locks || t == AnyJob }

// Key is a key taken apart, so that making one allocates nothing. Fields that its table lacks are zero.
// The keys that share a table and a major number are a family, and no scan leaves its family.
//
// It is four words, which is the most that the compiler keeps in registers. A fifth would send every key through the
// stack, where copying it waits for all earlier stores. So the name is not a string, and Equal takes the place of ==.
type Key struct {
	keyShape
	Major uint64
	Minor uint64
	name  *byte
}

// keyShape is the word that a key's table shares with the length of its name.
type keyShape struct {
	// This makes the compiler refuse ==, which would compare where the names lie.
	_         [0]func()
	nameBytes uint32
	Table     Table
}

// Name returns the part of the key that follows its numbers.
func (k Key) Name() string { return unsafe.String(k.name, k.nameBytes) }

// WithName returns the key that has the same numbers and another name.
func (k Key) WithName(name string) Key {
	k.name = unsafe.StringData(name)
	k.nameBytes = uint32(len(name))
	return k
}

// Clone returns an equal key that shares no memory with this one.
func (k Key) Clone() Key { return k.WithName(strings.Clone(k.Name())) }

// Equal reports whether two keys are the same.
func (k Key) Equal(other Key) bool {
	return k.Major == other.Major && k.Minor == other.Minor && k.Table == other.Table && k.Name() == other.Name()
}

// Encoded returns the key's encoding, by which a map can know it.
func (k Key) Encoded() string {
	var buffer [MaxKeyBytes]byte
	return string(k.Append(buffer[:0]))
}

// FamilyBytes is the length of the encoded table and major number.
const FamilyBytes = 9

// MaxKeyBytes is the length of the longest encoded key.
const MaxKeyBytes = meta.MaxTrashKey

// Record is a key with its value.
type Record struct {
	Key   Key
	Value []byte
}

// Of returns the key that has only a number, which is also the lowest of that family.
func (t Table) Of(major uint64) Key { return t.Pair(major, 0) }

// Pair returns the key that has two numbers.
func (t Table) Pair(major, minor uint64) Key {
	return Key{keyShape: keyShape{Table: t}, Major: major, Minor: minor}
}

// Named returns the key that has a number and a name.
func (t Table) Named(major uint64, name string) Key { return t.Of(major).WithName(name) }

// Backlink returns the key that leads from a file to a place.
func Backlink(inode uint64, at Place) Key {
	return Backlinks.Pair(inode, at.Directory).WithName(at.Name)
}

// Successor returns the lowest key above k.
func (k Key) Successor() Key { return k.WithName(k.Name() + "\x00") }

// SameFamily reports whether two keys share their table and major number.
func (k Key) SameFamily(other Key) bool { return k.Table == other.Table && k.Major == other.Major }

// NextFamily returns the lowest key above k's family. No number in use is the highest.
func (k Key) NextFamily() Key { return k.Table.Of(k.Major + 1) }

// FamilyEnd returns the lowest string above the encoding of every key in k's family.
func (k Key) FamilyEnd() []byte {
	if k.Major == math.MaxUint64 {
		return []byte{byte(k.Table) + 1}
	}
	return binary.BigEndian.AppendUint64([]byte{byte(k.Table)}, k.Major+1)
}

// Compare orders keys as their encodings are ordered.
func (k Key) Compare(other Key) int {
	switch {
	case k.Table != other.Table:
		return cmp.Compare(k.Table, other.Table)
	case k.Major != other.Major:
		return cmp.Compare(k.Major, other.Major)
	case k.Minor != other.Minor:
		return cmp.Compare(k.Minor, other.Minor)
	}
	return strings.Compare(k.Name(), other.Name())
}

// Append appends the key's encoding.
func (k Key) Append(dst []byte) []byte {
	format := &formats[k.Table]
	dst = append(dst, byte(k.Table))
	if format.major {
		dst = binary.BigEndian.AppendUint64(dst, k.Major)
	}
	for i := format.minorBytes - 1; i >= 0; i-- {
		dst = append(dst, byte(k.Minor>>(8*i)))
	}
	return append(dst, k.Name()...)
}

// ParseKey takes an encoded key apart. The result shares no memory with it.
func ParseKey(encoded []byte) Key {
	key, name := SplitKey(encoded)
	return key.WithName(string(name))
}

// SplitKey is ParseKey for a caller who will copy the name itself.
func SplitKey(encoded []byte) (key Key, name []byte) {
	in := Reader{encoded}
	key.Table = Table(in.Byte())
	format := &formats[key.Table]
	if format.major {
		key.Major = in.be64()
	}
	key.Minor = in.bigEndian(format.minorBytes)
	return key, in.Rest
}
