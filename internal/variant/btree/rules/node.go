package rules

import (
	"iter"

	"ledgerline/internal/variant/btree/varint"
	"ledgerline/meta"
)

// The parts of a node (§2).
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

	// plainParts lead to no other record, and protect nothing.
	plainParts = partDigest | partLocator | partSmallXattrs | partPrefix | partOverwritten | partTouched
)

const (
	setuid      = 0o4000
	setgid      = 0o2000
	sticky      = 0o1000
	groupSearch = 0o0010
)

// A node is the attributes of an inode. A part that is absent is all zeros, and no part that is
// present is. Its slices point into a record, and are replaced rather than changed.
type node struct {
	kind            meta.Type
	number, version uint64
	ownership
	size                uint64
	ctime, mtime, atime int64

	digest, locator, target []byte
	// small has each xattr as a name and a value, and holds each hold as a name.
	small, holds           packed
	holdNumber             uint64
	largeCount, largeBytes uint64
	prefix                 uint64
	subdirectories, links  uint64
	device, pins, account  uint64
	membership
	retention     retention
	defaultPeriod uint64
	defaultMode   meta.RetainMode
	isVault       bool
	vault         vaultTerms
	anchor
	// lastPinned ends the run of parents that begins at firstPinned. Unlike other parts, it equals that when absent.
	lastPinned uint64
	// overwritten is the long deadline of the latest overwrite (§20).
	overwritten uint64
	// filled is the write that last gave an empty member contents under a hold (§11).
	filled uint64
	// opened is when a directory may last have let more users in (§8).
	opened int64
	// touched is when a regular file was given its mtime, if no save gave it (§8).
	touched int64
}

// An anchor is the part that protects paths outside vaults (§11).
type anchor struct {
	// A directory cannot move before these seconds, for the sake of a retention of that mode beneath it.
	governanceSecond, complianceSecond uint64
	// firstPinned is the first of the parents in which the inode's holds count as a pin.
	firstPinned uint64
	isDraft     bool
}

type ownership struct{ mode, uid, gid uint32 }

type memberState byte

const (
	plain memberState = iota
	fixed
	abandoned
	closed
)

type membership struct {
	isMember bool
	state    memberState
	// isStandIn says that the file is still as GNU tar makes one in place of a symlink (§8).
	isStandIn bool
	since     uint64
	// due is the lease time at which the vault's period of a fixed file ends (§11).
	due uint64
}

type retention struct {
	mode  meta.RetainMode
	until int64
}

type vaultTerms struct {
	mode                        meta.RetainMode
	periodSeconds, settleMillis uint64
}

// packed is a list that is still encoded.
type packed struct {
	count uint64
	items []byte
}

func (d *decoder) packed(stringsPerItem uint64) packed {
	count := d.uint()
	start := d.rest
	for range count * stringsPerItem {
		d.bytes()
	}
	return packed{count, start[:len(start)-len(d.rest)]}
}

func (e encoder) packed(p packed) encoder { return e.uint(p.count).raw(p.items) }

func (p packed) names() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		d := decoder{p.items}
		for range p.count {
			if !yield(d.bytes()) {
				return
			}
		}
	}
}

func (p packed) pairs() iter.Seq2[[]byte, []byte] {
	return func(yield func(name, value []byte) bool) {
		d := decoder{p.items}
		for range p.count {
			name := d.bytes()
			if !yield(name, d.bytes()) {
				return
			}
		}
	}
}

// with returns the list with its item of some name replaced by an encoded one, or by none if that is nil.
func (p packed) with(name string, item []byte, stringsPerItem int) packed {
	var result packed
	add := func(encoded []byte) {
		if encoded != nil {
			result.count++
			result.items = append(result.items, encoded...)
		}
	}
	d := decoder{p.items}
	for range p.count {
		start := d.rest
		other := d.bytes()
		for range stringsPerItem - 1 {
			d.bytes()
		}
		if string(other) > name {
			add(item)
			item = nil
		}
		if string(other) != name {
			add(start[:len(start)-len(d.rest)])
		}
	}
	add(item)
	return result
}

func (n *node) isDirectory() bool { return n.kind == meta.TypeDirectory }

func (n *node) isRegular() bool { return n.kind == meta.TypeFile }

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

// charge is what the inode counts for in its account's bytes (§10).
func (n *node) charge() uint64 {
	if n.isRegular() {
		return n.largeBytes + n.size
	}
	return n.largeBytes
}

func (n *node) hasContents() bool { return len(n.digest) > 0 || len(n.locator) > 0 }

// fullDigest is all zeros if the node has none.
func (n *node) fullDigest() (digest meta.Digest) {
	copy(digest[:], n.digest)
	return digest
}

func (n *node) setContent(r *meta.Request) {
	n.size = r.Size
	n.locator = []byte(r.Value)
	n.digest = nil
	if r.Digest != (meta.Digest{}) {
		n.digest = r.Digest[:]
	}
}

// nodeNumbers is how many numbers come before a node's parts.
const nodeNumbers = 11

func (n *node) decode(value []byte) {
	d := decoder{value}
	var numbers [nodeNumbers]uint64
	d.uints(numbers[:])
	*n = node{}
	n.kind = meta.Type(numbers[0])
	parts := numbers[1]
	n.number = numbers[2]
	n.version = n.number + numbers[3]
	n.ownership = ownership{mode: uint32(numbers[4]), uid: uint32(numbers[5]), gid: uint32(numbers[6])}
	n.size = numbers[7]
	n.ctime = signed(numbers[8])
	n.mtime = n.ctime + signed(numbers[9])
	n.atime = n.ctime + signed(numbers[10])
	for ; parts != 0; parts &= parts - 1 {
		n.decodePart(parts&-parts, &d)
	}
}

func (n *node) decodePart(part uint64, d *decoder) {
	switch part {
	case partDigest:
		n.digest = d.take(uint64(len(meta.Digest{})))
	case partLocator:
		n.locator = d.bytes()
	case partSmallXattrs:
		n.small = d.packed(2)
	case partPrefix:
		n.prefix = d.uint()
	case partMember:
		n.isMember = true
		n.since = d.uint()
		n.state = memberState(d.byte())
	case partSubdirectories:
		n.subdirectories = d.uint()
	case partLinks:
		n.links = d.uint()
	case partTarget:
		n.target = d.bytes()
	case partDevice:
		n.device = d.uint()
	case partLargeXattrs:
		n.largeCount = d.uint()
		n.largeBytes = d.uint()
	case partRetention:
		n.retention.mode = meta.RetainMode(d.byte())
		n.retention.until = d.int()
		n.defaultMode = meta.RetainMode(d.byte())
		n.defaultPeriod = d.uint()
	case partHolds:
		n.holdNumber = d.uint()
		n.holds = d.packed(1)
	case partPins:
		n.pins = d.uint()
	case partVault:
		n.isVault = true
		n.vault.mode = meta.RetainMode(d.byte())
		n.vault.periodSeconds = d.uint()
		n.vault.settleMillis = d.uint()
	case partAccount:
		n.account = d.uint()
	case partAnchor:
		n.anchor = anchor{d.uint(), d.uint(), d.uint(), d.byte() != 0}
		n.lastPinned = n.firstPinned
	case partLastPinned:
		n.lastPinned = d.uint()
	case partOverwritten:
		n.overwritten = d.uint()
	case partFilled:
		n.filled = d.uint()
	case partOpened:
		n.opened = d.int()
	case partDue:
		n.due = d.uint()
	case partStandIn:
		n.isStandIn = true
	case partTouched:
		n.touched = d.int()
	default:
		panic(inconsistent("inode %d has the unknown part %#x", n.number, part))
	}
}

// bit returns a bit if a condition holds, and otherwise 0.
func bit(value uint64, condition bool) uint64 {
	if condition {
		return value
	}
	return 0
}

func (n *node) parts() uint64 {
	return bit(partDigest, len(n.digest) > 0) |
		bit(partLocator, len(n.locator) > 0) |
		bit(partSmallXattrs, n.small.count > 0) |
		bit(partPrefix, n.prefix != 0) |
		bit(partMember, n.isMember) |
		bit(partSubdirectories, n.subdirectories != 0) |
		bit(partLinks, n.isShared()) |
		bit(partTarget, n.kind == meta.TypeSymlink) |
		bit(partDevice, n.device != 0) |
		bit(partLargeXattrs, n.largeCount > 0) |
		bit(partRetention, n.retention != retention{} || n.hasDefault()) |
		bit(partHolds, n.holds.count > 0) |
		bit(partPins, n.pins != 0) |
		bit(partVault, n.isVault) |
		bit(partAccount, n.isOrphan()) |
		bit(partAnchor, n.anchor != anchor{}) |
		bit(partLastPinned, n.lastPinned != n.firstPinned) |
		bit(partOverwritten, n.overwritten != 0) |
		bit(partFilled, n.filled != 0) |
		bit(partOpened, n.opened != 0) |
		bit(partDue, n.due != 0) |
		bit(partStandIn, n.isStandIn) |
		bit(partTouched, n.touched != 0)
}

func (n *node) hasDefault() bool { return n.defaultMode != 0 || n.defaultPeriod != 0 }

func (e encoder) node(n *node) encoder {
	parts := n.parts()
	e = e.byte(byte(n.kind)).uint(parts).uint(n.number).uint(n.version - n.number)
	e = e.id(n.mode).id(n.uid).id(n.gid).uint(n.size).times(n)
	for ; parts != 0; parts &= parts - 1 {
		e = e.part(parts&-parts, n)
	}
	return e
}

func (e encoder) times(n *node) encoder {
	return e.int(n.ctime).int(n.mtime - n.ctime).int(n.atime - n.ctime)
}

func (e encoder) retention(r retention, defaultMode meta.RetainMode, defaultPeriod uint64) encoder {
	return e.byte(byte(r.mode)).int(r.until).byte(byte(defaultMode)).uint(defaultPeriod)
}

func (e encoder) vaultTerms(v vaultTerms) encoder {
	return e.byte(byte(v.mode)).uint(v.periodSeconds).uint(v.settleMillis)
}

func (e encoder) part(part uint64, n *node) encoder {
	switch part {
	case partDigest:
		return e.raw(n.digest)
	case partLocator:
		return e.bytes(n.locator)
	case partSmallXattrs:
		return e.packed(n.small)
	case partPrefix:
		return e.uint(n.prefix)
	case partMember:
		return e.uint(n.since).byte(byte(n.state))
	case partSubdirectories:
		return e.uint(n.subdirectories)
	case partLinks:
		return e.uint(n.links)
	case partTarget:
		return e.bytes(n.target)
	case partDevice:
		return e.uint(n.device)
	case partLargeXattrs:
		return e.uint(n.largeCount).uint(n.largeBytes)
	case partRetention:
		return e.retention(n.retention, n.defaultMode, n.defaultPeriod)
	case partHolds:
		return e.uint(n.holdNumber).packed(n.holds)
	case partPins:
		return e.uint(n.pins)
	case partVault:
		return e.vaultTerms(n.vault)
	case partAnchor:
		return e.uint(n.governanceSecond).uint(n.complianceSecond).uint(n.firstPinned).byte(byte(bit(1, n.isDraft)))
	case partLastPinned:
		return e.uint(n.lastPinned)
	case partOverwritten:
		return e.uint(n.overwritten)
	case partFilled:
		return e.uint(n.filled)
	case partOpened:
		return e.int(n.opened)
	case partDue:
		return e.uint(n.due)
	case partStandIn:
		return e
	case partTouched:
		return e.int(n.touched)
	}
	return e.uint(n.account)
}

func isStub(value []byte) bool { return len(value) > 0 && value[0] == 0 }

// stubOf returns the file that an entry's value stands for, or 0 if the value is a node.
func stubOf(value []byte) uint64 {
	d := decoder{value}
	if d.byte() != 0 {
		return 0
	}
	return d.uint()
}

// partsAndNumberOf returns those of a node, or 0 where it is cut short.
func partsAndNumberOf(value []byte) (parts, number uint64) {
	parts, width := varint.Read(value[1:])
	number, _ = varint.Read(value[1+max(width, 0):])
	return parts, number
}
