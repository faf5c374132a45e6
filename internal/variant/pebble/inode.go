package pebble

import (
	"encoding/binary"
	"slices"

	"ledgerline/meta"
)

// Permission and mode bits.
const (
	maySearch = 1
	mayWrite  = 2
	mayRead   = 4

	groupSearch = 0o0010
	sticky      = 0o1000
	setgid      = 0o2000
	setuid      = 0o4000
)

// The extras of an inode record (§2).
const (
	extraDigest = 1 << iota
	extraLocator
	extraText
	extraDevice
	extraXattrs
	extraRetention
	extraHolds
	extraWatched
)

// ownership is what permission checks look at (§5).
type ownership struct{ mode, uid, gid uint32 }

func (d *decoder) ownership() ownership { return ownership{d.uint32(), d.uint32(), d.uint32()} }

func (o ownership) append(b []byte) []byte {
	return appendUints(b, uint64(o.mode), uint64(o.uid), uint64(o.gid))
}

func (o ownership) allows(c *meta.Caller, want uint32) bool {
	switch {
	case isSuperuser(c):
		return true
	case c.UID == o.uid:
		return o.mode>>6&want == want
	case inGroup(c, o.gid):
		return o.mode>>3&want == want
	}
	return o.mode&want == want
}

func (o ownership) ownedBy(c *meta.Caller) bool { return c.UID == o.uid || isSuperuser(c) }

func isSuperuser(c *meta.Caller) bool { return c.UID == 0 }

func inGroup(c *meta.Caller, gid uint32) bool { return c.GID == gid || slices.Contains(c.Groups, gid) }

// node is an inode record, decoded only as far as walking a path needs.
type node struct {
	number uint64
	record string
	kind   meta.Type
	ownership
}

func nodeOf(number uint64, record string) node {
	d := decoder{record}
	return node{number, record, meta.Type(d.byte()), d.ownership()}
}

func (n *node) isDirectory() bool { return n.kind == meta.TypeDirectory }

// inode is a fully decoded record. The embedded record is the one that was last
// read or put, and lags behind changes to the fields.
type inode struct {
	node
	nlink, size, parent, version uint64
	ctime, mtime, atime          int64

	digest         meta.Digest
	locator, text  string
	device, xattrs uint64
	retention      retention
	holds          []string
	watched        bool
}

type retention struct {
	mode          meta.RetainMode
	until         int64
	defaultMode   meta.RetainMode
	periodSeconds uint64
}

func (n *node) decode() (in inode) {
	d := decoder{n.record}
	d.byte()
	d.ownership()
	in.node = *n
	in.nlink, in.size, in.parent, in.version = d.uint(), d.uint(), d.uint(), n.number+d.uint()
	in.ctime = d.int()
	in.mtime, in.atime = in.ctime+d.int(), in.ctime+d.int()
	in.decodeExtras(&d)
	return in
}

func (in *inode) decodeExtras(d *decoder) {
	extras := d.byte()
	if extras&extraDigest != 0 {
		copy(in.digest[:], d.take(uint64(len(in.digest))))
	}
	if extras&extraLocator != 0 {
		in.locator = d.bytes()
	}
	if extras&extraText != 0 {
		in.text = d.bytes()
	}
	if extras&extraDevice != 0 {
		in.device = d.uint()
	}
	if extras&extraXattrs != 0 {
		in.xattrs = d.uint()
	}
	if extras&extraRetention != 0 {
		in.retention = retention{meta.RetainMode(d.byte()), d.int(), meta.RetainMode(d.byte()), d.uint()}
	}
	if extras&extraHolds != 0 {
		for range d.uint() {
			in.holds = append(in.holds, d.bytes())
		}
	}
	in.watched = extras&extraWatched != 0
}

func (in *inode) append(b []byte) []byte {
	b = in.ownership.append(append(b, byte(in.kind)))
	b = appendUints(b, in.nlink, in.size, in.parent, in.version-in.number)
	b = binary.AppendVarint(b, in.ctime)
	b = binary.AppendVarint(b, in.mtime-in.ctime)
	b = binary.AppendVarint(b, in.atime-in.ctime)
	return in.appendExtras(b)
}

func (in *inode) appendExtras(b []byte) []byte {
	extras := len(b)
	b = append(b, 0)
	if in.digest != (meta.Digest{}) {
		b[extras] |= extraDigest
		b = append(b, in.digest[:]...)
	}
	if in.locator != "" {
		b[extras] |= extraLocator
		b = appendBytes(b, in.locator)
	}
	if in.text != "" {
		b[extras] |= extraText
		b = appendBytes(b, in.text)
	}
	if in.device != 0 {
		b[extras] |= extraDevice
		b = appendUints(b, in.device)
	}
	if in.xattrs != 0 {
		b[extras] |= extraXattrs
		b = appendUints(b, in.xattrs)
	}
	if r := in.retention; r != (retention{}) {
		b[extras] |= extraRetention
		b = binary.AppendVarint(append(b, byte(r.mode)), r.until)
		b = appendUints(append(b, byte(r.defaultMode)), r.periodSeconds)
	}
	if len(in.holds) > 0 {
		b[extras] |= extraHolds
		b = appendUints(b, uint64(len(in.holds)))
		for _, name := range in.holds {
			b = appendBytes(b, name)
		}
	}
	if in.watched {
		b[extras] |= extraWatched
	}
	return b
}

func appendAttr(b []byte, n *node) []byte {
	return appendBytes(appendUints(append(b, tagAttr), n.number), n.record)
}
