package meta

import "encoding/binary"

// WithNumbersInCell is Reply.Globalize for a reply's bytes, which it does not change.
func WithNumbersInCell(cell int, reply []byte) []byte {
	if cell == 0 || len(reply) == 0 || Code(reply[0]).Refused() {
		return reply
	}
	n := newRenumbering(cell, string(reply))
	for n.byte(); n.rest != ""; {
		n.section()
	}
	if n.failed {
		return reply // the client reports one that is malformed
	}
	return n.result()
}

// renumbering copies what it reads, but for the fields that it replaces.
type renumbering struct {
	reader
	cell     int
	out      []byte
	uncopied string
}

func newRenumbering(cell int, src string) *renumbering {
	return &renumbering{reader: reader{rest: src}, cell: cell, uncopied: src}
}

func (n *renumbering) result() []byte { return append(n.out, n.uncopied...) }

// replace puts what a function returns in the place of what it reads.
func (n *renumbering) replace(with func() []byte) {
	n.out = append(n.out, n.uncopied[:len(n.uncopied)-len(n.rest)]...)
	n.out = append(n.out, with()...)
	n.uncopied = n.rest
}

// number returns the cell's own.
func (n *renumbering) number() (own uint64) {
	n.replace(func() []byte {
		own = n.u64()
		return appendNumbers(nil, InCell(n.cell, own))
	})
	return own
}

// fixedNumber is number for one in a key.
func (n *renumbering) fixedNumber() {
	n.replace(func() []byte {
		var own [8]byte
		copy(own[:], n.take(8))
		return binary.BigEndian.AppendUint64(nil, InCell(n.cell, binary.BigEndian.Uint64(own[:])))
	})
}

// record edits the fields within a string.
func (n *renumbering) record(edit func(*renumbering)) {
	n.replace(func() []byte {
		inner := newRenumbering(n.cell, n.str())
		if edit(inner); inner.failed {
			n.fail()
		}
		return appendTexts(nil, string(inner.result()))
	})
}

func (n *renumbering) attr() {
	inode := n.number()
	n.record(func(a *renumbering) {
		a.byte()
		a.skipNumbers(5)
		a.number()
		// A version is given as its distance from the inode's number, and the root's number has no index.
		a.replace(func() []byte { return appendNumbers(nil, InCell(n.cell, inode+a.u64())-InCell(n.cell, inode)) })
	})
}

func (n *renumbering) trashed() {
	n.record(func(key *renumbering) {
		key.take(1 + 8)
		key.fixedNumber()
		key.take(uint64(max(len(key.rest)-8, 0))) // the version at the end is a position, and goes back as it is
	})
	n.record(func(value *renumbering) {
		value.byte()
		value.number()
		value.skipNumbers(2)
		value.str()
		value.byte()
		value.u64()
		value.number()
	})
}

// section follows Reply.Decode.
func (n *renumbering) section() {
	switch n.byte() {
	case tagMore:
	case tagAttr:
		n.attr()
	case tagEntry:
		n.str()
		n.attr()
		n.xattrs()
	case tagSession:
		n.number()
	case tagHandle:
		n.take(8)
	case tagLease:
		n.number()
		n.number()
		n.byte()
		n.u64()
	case tagValue, tagName, tagPage:
		n.str()
	case tagEvent:
		n.u64()
		n.byte()
		n.int()
		n.str()
		n.u32()
		n.number()
		n.str()
	case tagDetail:
		n.byte()
		n.skipNumbers(3)
		n.str()
		n.number()
	case tagCursor:
		n.u64()
	case tagRange:
		n.skipNumbers(2)
	case tagUsage:
		n.number()
		n.skipNumbers(4)
	case tagVault:
		n.number()
		n.byte()
		n.skipNumbers(2)
	case tagPlace:
		n.number()
		n.str()
	case tagMoves:
		n.skipNumbers(2)
		for range n.uint(MaxList) {
			n.number()
		}
	case tagArrivals:
		n.skipNumbers(2)
		for range 2 * n.uint(MaxList) {
			n.number()
		}
	case tagTouched:
		n.int()
	case tagHistory:
		n.skipNumbers(3)
	case tagAudit:
		n.u64()
		n.str()
	case tagTrash:
		n.trashed()
	case tagGauges:
		n.gauges()
	case tagCache:
		n.number()
		n.attr()
	default:
		n.fail()
	}
}
