package sow

import (
	"encoding/binary"
	"time"

	"ledgerline/meta"
)

// The parts of a node (spec/SPEC.md §2).
const (
	partDigest      = 0x0001
	partLocator     = 0x0002
	partSmallXattrs = 0x0004
	partPrefix      = 0x0008
	partSubdirs     = 0x0020
	partTarget      = 0x0080
	partLargeXattrs = 0x0200
)

const (
	// The times are those of a deposit that began in 2025, and made so many inodes in each round.
	beganNanos     = 1_750_000_000 * int64(time.Second)
	roundNanos     = 1_700_013
	inodesPerRound = 256
)

// An encoder appends the fields of spec/SPEC.md §1.
type encoder []byte

func (e encoder) uint(numbers ...uint64) encoder {
	for _, n := range numbers {
		e = binary.AppendUvarint(e, n)
	}
	return e
}

func (e encoder) int(n int64) encoder       { return binary.AppendVarint(e, n) }
func (e encoder) be64(n uint64) encoder     { return binary.BigEndian.AppendUint64(e, n) }
func (e encoder) rest(text string) encoder  { return append(e, text...) }
func (e encoder) bytes(text string) encoder { return e.uint(uint64(len(text))).rest(text) }

// key begins a key anew, in e's memory.
func (e encoder) key(table byte, number uint64) encoder { return append(e[:0], table).be64(number) }

// A node is an inode of the superuser's that has not changed since it was made.
type node struct {
	kind            meta.Type
	number          uint64
	mode, size      uint64
	digest, locator string
	small, large    []meta.Xattr
	prefix, subdirs uint64
	target          string
}

// encode writes n over a buffer.
func (n *node) encode(buffer encoder) encoder {
	parts := partIf(n.digest != "", partDigest) | partIf(n.locator != "", partLocator) | partIf(n.small != nil, partSmallXattrs) |
		partIf(n.prefix != 0, partPrefix) | partIf(n.subdirs != 0, partSubdirs) | partIf(n.target != "", partTarget) |
		partIf(n.large != nil, partLargeXattrs)
	e := append(buffer[:0], byte(n.kind)).uint(parts, n.number, 0, n.mode, 0, 0, n.size)
	e = e.int(beganNanos + int64(n.number/inodesPerRound)*roundNanos).int(0).int(0).rest(n.digest)
	if parts&partLocator != 0 {
		e = e.bytes(n.locator)
	}
	if parts&partSmallXattrs != 0 {
		e = e.uint(uint64(len(n.small)))
	}
	for _, x := range n.small {
		e = e.bytes(x.Name).bytes(x.Value)
	}
	if parts&partPrefix != 0 {
		e = e.uint(n.prefix)
	}
	if parts&partSubdirs != 0 {
		e = e.uint(n.subdirs)
	}
	if parts&partTarget != 0 {
		e = e.bytes(n.target)
	}
	if parts&partLargeXattrs != 0 {
		e = e.uint(uint64(len(n.large)), lengthOf(n.large))
	}
	return e
}

func partIf(present bool, part uint64) uint64 {
	if present {
		return part
	}
	return 0
}

// setXattr places an attribute as SetXattr would. They must come in order of name.
func (n *node) setXattr(name, value string) {
	x := meta.Xattr{Name: name, Value: value}
	if lengthOf(n.small)+uint64(len(name)+len(value)) <= meta.SmallXattrBytes {
		n.small = append(n.small, x)
	} else {
		n.large = append(n.large, x)
	}
}

func lengthOf(xattrs []meta.Xattr) (length uint64) {
	for _, x := range xattrs {
		length += uint64(len(x.Name) + len(x.Value))
	}
	return length
}
