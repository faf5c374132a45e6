package badger

import (
	"slices"

	"ledgerline/meta"
)

// The bits of a mode.
const (
	setUID      = 0o4000
	setGID      = 0o2000
	sticky      = 0o1000
	groupSearch = 0o0010

	mayRead   = 4
	mayWrite  = 2
	maySearch = 1
)

// The extras of an inode record.
const (
	withDigest = 1 << iota
	withLocator
	withText
	withDevice
	withXattrs
	withRetention
	withHolds
	withWatch
)

// permissions are what decides who may use an inode.
type permissions struct{ mode, uid, gid uint32 }

// inode is a decoded inode record. Its slices share the record's memory, and
// are replaced rather than written to.
type inode struct {
	number uint64
	record []byte // as last read or put
	kind   meta.Type
	permissions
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
	mode, defaultMode    meta.RetainMode
	until                int64
	defaultPeriodSeconds uint64
}

func (n *inode) isDirectory() bool { return n.kind == meta.TypeDirectory }

// decodeHead reads as much of a record as a walk needs to pass through it.
func (n *inode) decodeHead(number uint64, record []byte) decoder {
	d := decoder(record)
	n.number, n.record, n.kind = number, record, meta.Type(d.byte())
	n.permissions = permissions{uint32(d.uint()), uint32(d.uint()), uint32(d.uint())}
	n.nlink, n.size, n.parent = d.uint(), d.uint(), d.uint()
	return d
}

func (n *inode) decode(number uint64, record []byte) {
	*n = inode{}
	d := n.decodeHead(number, record)
	n.version, n.ctime = number+d.uint(), d.int()
	n.mtime, n.atime = n.ctime+d.int(), n.ctime+d.int()
	extras := d.byte()
	if extras&withDigest != 0 {
		n.digest = meta.Digest(d.take(len(n.digest)))
	}
	if extras&withLocator != 0 {
		n.locator = d.bytes()
	}
	if extras&withText != 0 {
		n.text = d.bytes()
	}
	if extras&withDevice != 0 {
		n.device = d.uint()
	}
	if extras&withXattrs != 0 {
		n.xattrs = d.uint()
	}
	if extras&withRetention != 0 {
		r := &n.retention
		r.mode, r.until = meta.RetainMode(d.byte()), d.int()
		r.defaultMode, r.defaultPeriodSeconds = meta.RetainMode(d.byte()), d.uint()
	}
	if extras&withHolds != 0 {
		for range d.uint() {
			n.holds = append(n.holds, string(d.bytes()))
		}
	}
	n.watched = extras&withWatch != 0
}

func (n *inode) encode(e encoder) encoder {
	e = e.byte(byte(n.kind)).uint(uint64(n.mode)).uint(uint64(n.uid)).uint(uint64(n.gid)).
		uint(n.nlink).uint(n.size).uint(n.parent).uint(n.version - n.number).
		int(n.ctime).int(n.mtime - n.ctime).int(n.atime - n.ctime)
	extrasAt, extras := len(e), byte(0)
	e = e.byte(0)
	if n.digest != (meta.Digest{}) {
		e, extras = append(e, n.digest[:]...), extras|withDigest
	}
	if len(n.locator) > 0 {
		e, extras = e.bytes(n.locator), extras|withLocator
	}
	if len(n.text) > 0 {
		e, extras = e.bytes(n.text), extras|withText
	}
	if n.device != 0 {
		e, extras = e.uint(n.device), extras|withDevice
	}
	if n.xattrs != 0 {
		e, extras = e.uint(n.xattrs), extras|withXattrs
	}
	if r := n.retention; r != (retention{}) {
		e = e.byte(byte(r.mode)).int(r.until).byte(byte(r.defaultMode)).uint(r.defaultPeriodSeconds)
		extras |= withRetention
	}
	if len(n.holds) > 0 {
		e, extras = e.uint(uint64(len(n.holds))), extras|withHolds
		for _, hold := range n.holds {
			e = e.string(hold)
		}
	}
	if n.watched {
		extras |= withWatch
	}
	e[extrasAt] = extras
	return e
}

func isSuperuser(c *meta.Caller) bool { return c.UID == 0 }

func isInGroup(c *meta.Caller, gid uint32) bool {
	return c.GID == gid || slices.Contains(c.Groups, gid)
}

func (p permissions) ownedBy(c *meta.Caller) bool { return isSuperuser(c) || c.UID == p.uid }

// allow reports whether the caller may do all that wanted names.
func (p permissions) allow(c *meta.Caller, wanted uint32) bool {
	switch {
	case isSuperuser(c):
		return true
	case c.UID == p.uid:
		wanted <<= 6
	case isInGroup(c, p.gid):
		wanted <<= 3
	}
	return p.mode&wanted == wanted
}

// dropForeignSetGID clears setgid unless the caller may give it for this group.
func (p *permissions) dropForeignSetGID(c *meta.Caller) {
	if !isSuperuser(c) && !isInGroup(c, p.gid) {
		p.mode &^= setGID
	}
}

// passesGuard reports whether the call's conditions hold for n.
func (n *inode) passesGuard(c *meta.Call) bool {
	return (c.IfInode == 0 || c.IfInode == n.number) && (c.IfVersion == 0 || c.IfVersion == n.version)
}
