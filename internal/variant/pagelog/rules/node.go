package rules

import (
	"slices"

	"ledgerline/internal/variant/pagelog/text"
	"ledgerline/meta"
)

// The bits of a node's parts (§2).
const (
	partDigest = 1 << iota
	partLocator
	partSmallXattrs
	partPrefix
	partMember
	partSubdirectories
	partLinks
	partTarget
	partDevice
	partLargeXattrs
	partRetention
	partHolds
	partPins
	partVault
	partAccount
	partAnchor
	partLastPinned
	partOverwritten
	partFilled
	partOpened
	partDue
	partStandIn
	partTouched
)

const (
	setUID = 0o4000
	setGID = 0o2000
	sticky = 0o1000

	mayRead   = 4
	mayWrite  = 2
	maySearch = 1
)

// permissions say who may do what with an inode.
type permissions struct{ mode, uid, gid uint32 }

func readPermissions(f *text.Fields) permissions {
	return permissions{uint32(f.Uint()), uint32(f.Uint()), uint32(f.Uint())}
}

func (p permissions) ownedBy(u *meta.User) bool { return u.UID == 0 || u.UID == p.uid }

// allow reports whether a user has all of some rights.
func (p permissions) allow(u *meta.User, rights uint32) bool {
	switch {
	case u.UID == 0:
		return true
	case u.UID == p.uid:
		return p.mode>>6&rights == rights
	case inGroup(u, p.gid):
		return p.mode>>3&rights == rights
	}
	return p.mode&rights == rights
}

// mayAdmitMoreThan reports whether some user may have gained a right by a change of permissions.
func (p permissions) mayAdmitMoreThan(former permissions) bool {
	return p.uid != former.uid || p.gid != former.gid || p.mode&^former.mode&0o077 != 0
}

// showContentsTo reports whether a caller sees an inode's digest and locator without a handle, and whoever owns it (§6).
func (p permissions) showContentsTo(c *meta.Caller) bool {
	return c.Admin || p.allow(&c.User, mayRead) || p.allow(&c.User, maySearch)
}

func inGroup(u *meta.User, gid uint32) bool { return u.GID == gid || slices.Contains(u.Groups, gid) }

func isOperator(c *meta.Caller) bool { return c.Admin && c.UID == 0 }

type retention struct {
	mode  meta.RetainMode
	until int64
}

// term is a default retention, or a vault's.
type term struct {
	mode          meta.RetainMode
	periodSeconds uint64
}

// vault is zero for a directory that is none: a settling time never is.
type vault struct {
	term
	settleMillis uint64
}

// membership is how an inode stands in its vault. On record it is one less.
type membership byte

const (
	outside membership = iota
	plain
	fixed
	abandoned
	closed
)

// node is the attributes of an inode. A part is absent if its fields are zero, and kind is 0 if there is no inode.
type node struct {
	kind       meta.Type
	membership membership
	standIn    bool
	permissions
	inode, version, size uint64
	ctime, mtime, atime  int64
	opened, touched      int64

	digest, locator, target string
	smallXattrs, holds      list

	prefix, since, due, subdirectories, links, device uint64
	largeXattrs, largeXattrBytes                      uint64
	holdNumber, pins, account, overwritten, filled    uint64

	retention retention
	inherited term
	vault     vault
	anchor    anchor
}

func (n *node) isDirectory() bool { return n.kind == meta.TypeDirectory }

func (n *node) isVault() bool { return n.vault.settleMillis != 0 }

func (n *node) isOrphan() bool { return n.account != 0 }

func (n *node) isShared() bool { return n.links != 0 }

func (n *node) nlink() uint64 {
	switch {
	case n.isOrphan():
		return 0
	case n.isDirectory():
		return 2 + n.subdirectories
	}
	return max(n.links, 1)
}

func (n *node) xattrs() uint64 { return n.smallXattrs.count() + n.largeXattrs }

// charge is what the inode adds to its account's bytes.
func (n *node) charge() uint64 {
	if n.kind == meta.TypeFile {
		return n.largeXattrBytes + n.size
	}
	return n.largeXattrBytes
}

func (n *node) read(value string) {
	f := text.Fields(value)
	*n = node{}
	n.kind = meta.Type(f.Byte())
	parts := f.Uint()
	n.inode = f.Uint()
	n.version = n.inode + f.Uint()
	n.permissions = readPermissions(&f)
	n.size = f.Uint()
	n.ctime = f.Int()
	n.mtime = n.ctime + f.Int()
	n.atime = n.ctime + f.Int()
	for ; parts != 0; parts &= parts - 1 {
		n.readPart(parts&-parts, &f)
	}
}

func (n *node) readPart(part uint64, f *text.Fields) {
	switch part {
	case partDigest:
		n.digest = f.Take(uint64(len(meta.Digest{})))
	case partLocator:
		n.locator = f.Text()
	case partSmallXattrs:
		n.smallXattrs = takeList(f, xattrWidth)
	case partPrefix:
		n.prefix = f.Uint()
	case partMember:
		n.since = f.Uint()
		n.membership = plain + membership(f.Byte())
	case partSubdirectories:
		n.subdirectories = f.Uint()
	case partLinks:
		n.links = f.Uint()
	case partTarget:
		n.target = f.Text()
	case partDevice:
		n.device = f.Uint()
	case partLargeXattrs:
		n.largeXattrs = f.Uint()
		n.largeXattrBytes = f.Uint()
	case partRetention:
		n.retention = retention{meta.RetainMode(f.Byte()), f.Int()}
		n.inherited = term{meta.RetainMode(f.Byte()), f.Uint()}
	case partHolds:
		n.holdNumber = f.Uint()
		n.holds = takeList(f, holdWidth)
	case partPins:
		n.pins = f.Uint()
	case partVault:
		n.vault = vault{term{meta.RetainMode(f.Byte()), f.Uint()}, f.Uint()}
	case partAccount:
		n.account = f.Uint()
	case partAnchor:
		n.anchor = anchor{governance: f.Uint(), compliance: f.Uint(), firstPinned: f.Uint(), draft: f.Byte() != 0}
		n.anchor.lastPinned = n.anchor.firstPinned
	case partLastPinned:
		n.anchor.lastPinned = f.Uint()
	case partOverwritten:
		n.overwritten = f.Uint()
	case partFilled:
		n.filled = f.Uint()
	case partOpened:
		n.opened = f.Int()
	case partDue:
		n.due = f.Uint()
	case partStandIn:
		n.standIn = true
	case partTouched:
		n.touched = f.Int()
	}
}

// bit returns a bit if it is present, and otherwise 0.
func bit(value uint64, present bool) uint64 {
	if present {
		return value
	}
	return 0
}

func (n *node) parts() uint64 {
	return bit(partDigest, n.digest != "") |
		bit(partLocator, n.locator != "") |
		bit(partSmallXattrs, n.smallXattrs != "") |
		bit(partPrefix, n.prefix != 0) |
		bit(partMember, n.membership != outside) |
		bit(partSubdirectories, n.subdirectories != 0) |
		bit(partLinks, n.isShared()) |
		bit(partTarget, n.kind == meta.TypeSymlink) |
		bit(partDevice, n.device != 0) |
		bit(partLargeXattrs, n.largeXattrs != 0) |
		bit(partRetention, n.retention != retention{} || n.inherited != term{}) |
		bit(partHolds, n.holds != "") |
		bit(partPins, n.pins != 0) |
		bit(partVault, n.isVault()) |
		bit(partAccount, n.isOrphan()) |
		bit(partAnchor, n.anchor != anchor{}) |
		bit(partLastPinned, n.anchor.lastPinned != n.anchor.firstPinned) |
		bit(partOverwritten, n.overwritten != 0) |
		bit(partFilled, n.filled != 0) |
		bit(partOpened, n.opened != 0) |
		bit(partDue, n.due != 0) |
		bit(partStandIn, n.standIn) |
		bit(partTouched, n.touched != 0)
}

func (s *scribe) encodeNode(n *node) string {
	parts := n.parts()
	dst := append(s.Begin(), byte(n.kind))
	dst = appendUints(dst, parts, n.inode, n.version-n.inode, uint64(n.mode), uint64(n.uid), uint64(n.gid), n.size)
	dst = n.appendTimes(dst)
	for ; parts != 0; parts &= parts - 1 {
		dst = n.appendPart(dst, parts&-parts)
	}
	return s.End(dst)
}

func (n *node) appendTimes(dst []byte) []byte {
	dst = text.AppendInt(dst, n.ctime)
	dst = text.AppendInt(dst, n.mtime-n.ctime)
	return text.AppendInt(dst, n.atime-n.ctime)
}

func (n *node) appendPart(dst []byte, part uint64) []byte {
	switch part {
	case partDigest:
		return append(dst, n.digest...)
	case partLocator:
		return text.AppendString(dst, n.locator)
	case partSmallXattrs:
		return append(dst, n.smallXattrs...)
	case partPrefix:
		return text.AppendUint(dst, n.prefix)
	case partMember:
		return append(text.AppendUint(dst, n.since), byte(n.membership-plain))
	case partSubdirectories:
		return text.AppendUint(dst, n.subdirectories)
	case partLinks:
		return text.AppendUint(dst, n.links)
	case partTarget:
		return text.AppendString(dst, n.target)
	case partDevice:
		return text.AppendUint(dst, n.device)
	case partLargeXattrs:
		return appendUints(dst, n.largeXattrs, n.largeXattrBytes)
	case partRetention:
		return n.inherited.appendTo(n.retention.appendTo(dst))
	case partHolds:
		return append(text.AppendUint(dst, n.holdNumber), n.holds...)
	case partPins:
		return text.AppendUint(dst, n.pins)
	case partVault:
		return n.vault.appendTo(dst)
	case partAnchor:
		return n.anchor.appendTo(dst)
	case partLastPinned:
		return text.AppendUint(dst, n.anchor.lastPinned)
	case partOverwritten:
		return text.AppendUint(dst, n.overwritten)
	case partFilled:
		return text.AppendUint(dst, n.filled)
	case partOpened:
		return text.AppendInt(dst, n.opened)
	case partDue:
		return text.AppendUint(dst, n.due)
	case partStandIn:
		return dst
	case partTouched:
		return text.AppendInt(dst, n.touched)
	}
	return text.AppendUint(dst, n.account)
}

func (r retention) appendTo(dst []byte) []byte {
	return text.AppendInt(append(dst, byte(r.mode)), r.until)
}

func (t term) appendTo(dst []byte) []byte {
	return text.AppendUint(append(dst, byte(t.mode)), t.periodSeconds)
}

func (v vault) appendTo(dst []byte) []byte {
	return text.AppendUint(v.term.appendTo(dst), v.settleMillis)
}

// stubbed returns the inode that an entry names, if the entry is a stub.
func stubbed(entry string) (inode uint64, ok bool) {
	if entry[0] != 0 {
		return 0, false
	}
	f := text.Fields(entry[1:])
	return f.Uint(), true
}

func (s *scribe) stub(inode uint64) string {
	return s.End(text.AppendUint(append(s.Begin(), 0), inode))
}

// digestOf returns a digest as a node holds it.
func digestOf(d *meta.Digest) string {
	if *d == (meta.Digest{}) {
		return ""
	}
	return text.Of(d[:])
}
