package sqlite

import (
	"slices"

	"ledgerline/meta"
)

// The bits of a mode.
const (
	maySearch   = 0o1
	mayWrite    = 0o2
	mayRead     = 0o4
	groupSearch = 0o10
	sticky      = 0o1000
	setgid      = 0o2000
	setuid      = 0o4000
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

// permissions are what decide who may use an inode.
type permissions struct{ mode, uid, gid uint32 }

func (d *decoder) permissions() permissions {
	return permissions{uint32(d.uint()), uint32(d.uint()), uint32(d.uint())}
}

func (e encoder) permissions(p permissions) encoder {
	return e.uint(uint64(p.mode)).uint(uint64(p.uid)).uint(uint64(p.gid))
}

func isSuperuser(c *meta.Caller) bool { return c.UID == 0 }

func inGroup(c *meta.Caller, gid uint32) bool { return c.GID == gid || slices.Contains(c.Groups, gid) }

func (p permissions) ownedBy(c *meta.Caller) bool { return isSuperuser(c) || c.UID == p.uid }

// allow reports whether the caller may do all that is wanted.
func (p permissions) allow(c *meta.Caller, wanted uint32) bool {
	switch {
	case isSuperuser(c):
		return true
	case c.UID == p.uid:
		return p.mode>>6&wanted == wanted
	case inGroup(c, p.gid):
		return p.mode>>3&wanted == wanted
	}
	return p.mode&wanted == wanted
}

// node is an inode record with only its head decoded, which is all that walking
// a path or answering a Stat needs. The zero node is an inode that does not exist.
type node struct {
	number uint64
	kind   meta.Type
	permissions
	record []byte
}

func decodeNode(number uint64, record []byte) node {
	d := decoder(record)
	return node{number, meta.Type(d.byte()), d.permissions(), record}
}

func (n *node) exists() bool      { return n.number != 0 }
func (n *node) isDirectory() bool { return n.kind == meta.TypeDirectory }

// inode is a whole inode record, decoded. Its record is as last read or put.
type inode struct {
	node
	nlink, size, parent, version uint64
	ctime, mtime, atime          int64

	digest         meta.Digest
	locator, text  []byte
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
	d := decoder(n.record[1:])
	in.node, _ = *n, d.permissions()
	in.nlink, in.size, in.parent, in.version = d.uint(), d.uint(), d.uint(), n.number+d.uint()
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
		in.retention = retention{meta.RetainMode(d.byte()), d.int(), meta.RetainMode(d.byte()), d.uint()}
	}
	if extras&hasHolds != 0 {
		for range d.uint() {
			in.holds = append(in.holds, string(d.bytes()))
		}
	}
	in.watched = extras&isWatched != 0
	return in
}

func (e encoder) inode(in *inode) encoder {
	e = e.byte(byte(in.kind)).permissions(in.permissions).uint(in.nlink).uint(in.size).uint(in.parent)
	e = e.uint(in.version - in.number).int(in.ctime).int(in.mtime - in.ctime).int(in.atime - in.ctime).byte(0)
	extrasAt := len(e) - 1
	var extras byte
	if in.digest != (meta.Digest{}) {
		e, extras = append(e, in.digest[:]...), extras|hasDigest
	}
	if len(in.locator) > 0 {
		e, extras = e.bytes(in.locator), extras|hasLocator
	}
	if len(in.text) > 0 {
		e, extras = e.bytes(in.text), extras|hasText
	}
	if in.device != 0 {
		e, extras = e.uint(in.device), extras|hasDevice
	}
	if in.xattrs != 0 {
		e, extras = e.uint(in.xattrs), extras|hasXattrs
	}
	if r := in.retention; r != (retention{}) {
		e, extras = e.byte(byte(r.mode)).int(r.until).byte(byte(r.defaultMode)).uint(r.periodSeconds), extras|hasRetention
	}
	if len(in.holds) > 0 {
		e, extras = e.uint(uint64(len(in.holds))), extras|hasHolds
		for _, name := range in.holds {
			e = e.string(name)
		}
	}
	if in.watched {
		extras |= isWatched
	}
	e[extrasAt] = extras
	return e
}

// guard checks a request's conditions on the inode.
func (in *inode) guard(r *meta.Request) meta.Code {
	if r.IfInode != 0 && r.IfInode != in.number || r.IfVersion != 0 && r.IfVersion != in.version {
		return meta.VersionMismatch
	}
	return meta.OK
}
