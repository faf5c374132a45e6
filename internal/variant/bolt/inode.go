package bolt

import (
	"encoding/binary"

	"ledgerline/meta"
)

// Bits of a mode.
const (
	modeSetuid      = 0o4000
	modeSetgid      = 0o2000
	modeSticky      = 0o1000
	modeGroupSearch = 0o0010
)

// The extras of an inode record.
const (
	hasDigest = 1 << iota
	hasLocator
	hasText
	hasDevice
	hasXattrs
	hasRetention
	hasHolds
	isWatched
)

// A node is an inode record of which only the start is decoded: all that most
// steps of a path need. The zero node is no inode.
type node struct {
	number uint64
	record []byte
	permissions
	kind meta.Type
}

func (n *node) parse(number uint64, record []byte) {
	d := decoder{data: record}
	n.number, n.record, n.kind = number, record, meta.Type(d.byte())
	n.mode, n.uid, n.gid = uint32(d.uint()), uint32(d.uint()), uint32(d.uint())
}

func (n *node) exists() bool { return n.number != 0 }

func (n *node) isDirectory() bool { return n.kind == meta.TypeDirectory }

func (n *node) links() uint64 {
	d := decoder{data: n.record, at: 1}
	_, _, _ = d.uint(), d.uint(), d.uint() // the permissions
	return d.uint()
}

// An inode is a record decoded in full. Its node's record is as it was read or
// last put, and its slices point into that.
type inode struct {
	node
	nlink, size, parent, version uint64
	ctime, mtime, atime          int64

	digest        meta.Digest
	locator, text []byte
	device        uint64
	xattrs        uint64
	retention     retention
	holds         []string // ascending
	watched       bool
}

type retention struct {
	mode, defaultMode    meta.RetainMode
	until                int64
	defaultPeriodSeconds uint64
}

func (n *node) decode() (in inode) {
	in.node = *n
	d := decoder{data: n.record, at: 1}
	_, _, _ = d.uint(), d.uint(), d.uint() // the permissions
	in.nlink, in.size, in.parent, in.version = d.uint(), d.uint(), d.uint(), d.uint()+n.number
	in.ctime = d.int()
	in.mtime, in.atime = in.ctime+d.int(), in.ctime+d.int()
	extras := d.byte()
	if extras&hasDigest != 0 {
		in.digest = meta.Digest(d.take(len(in.digest)))
	}
	if extras&hasLocator != 0 {
		in.locator = d.bytes()
	}
	if extras&hasText != 0 {
		in.text = d.bytes()
	}
	if extras&hasDevice != 0 {
		in.device = d.uint()
	}
	if extras&hasXattrs != 0 {
		in.xattrs = d.uint()
	}
	if extras&hasRetention != 0 {
		in.retention.mode, in.retention.until = meta.RetainMode(d.byte()), d.int()
		in.retention.defaultMode, in.retention.defaultPeriodSeconds = meta.RetainMode(d.byte()), d.uint()
	}
	if extras&hasHolds != 0 {
		for range d.uint() {
			in.holds = append(in.holds, string(d.bytes()))
		}
	}
	in.watched = extras&isWatched != 0
	return in
}

func (in *inode) appendRecord(dst []byte) []byte {
	dst = appendUints(append(dst, byte(in.kind)), uint64(in.mode), uint64(in.uid), uint64(in.gid),
		in.nlink, in.size, in.parent, in.version-in.number)
	dst = binary.AppendVarint(dst, in.ctime)
	dst = binary.AppendVarint(dst, in.mtime-in.ctime)
	dst = binary.AppendVarint(dst, in.atime-in.ctime)
	at := len(dst)
	dst, extras := in.appendExtras(append(dst, 0))
	dst[at] = extras
	return dst
}

func (in *inode) appendExtras(dst []byte) (_ []byte, extras byte) {
	if in.digest != (meta.Digest{}) {
		dst, extras = append(dst, in.digest[:]...), extras|hasDigest
	}
	if len(in.locator) > 0 {
		dst, extras = appendBytes(dst, in.locator), extras|hasLocator
	}
	if len(in.text) > 0 {
		dst, extras = appendBytes(dst, in.text), extras|hasText
	}
	if in.device != 0 {
		dst, extras = appendUints(dst, in.device), extras|hasDevice
	}
	if in.xattrs != 0 {
		dst, extras = appendUints(dst, in.xattrs), extras|hasXattrs
	}
	if r := in.retention; r != (retention{}) {
		dst = binary.AppendVarint(append(dst, byte(r.mode)), r.until)
		dst, extras = appendUints(append(dst, byte(r.defaultMode)), r.defaultPeriodSeconds), extras|hasRetention
	}
	if len(in.holds) > 0 {
		dst, extras = appendUints(dst, uint64(len(in.holds))), extras|hasHolds
		for _, hold := range in.holds {
			dst = appendBytes(dst, hold)
		}
	}
	if in.watched {
		extras |= isWatched
	}
	return dst, extras
}

// countEntry accounts in a directory for an entry that is added (1) or removed (-1).
func (in *inode) countEntry(child *node, change int) {
	in.size += uint64(change)
	if child.isDirectory() {
		in.nlink += uint64(change)
	}
}
