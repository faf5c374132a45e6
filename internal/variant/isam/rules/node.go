package rules

import (
	"iter"

	"ledgerline/internal/variant/isam/field"
	"ledgerline/meta"
)

// The bits of a mode.
const (
	setuid      = 0o4000
	setgid      = 0o2000
	sticky      = 0o1000
	groupSearch = 0o0010
)

// node is the attributes of an inode (§2). Its slices point into the record that it came from, and are never written.
type node struct {
	kind           meta.Type
	inode, version uint64
	ownership
	size                uint64
	ctime, mtime, atime int64

	digest, locator []byte
	smallXattrs     list
	prefix          uint64
	subdirectories  uint64
	// links is 0 unless the file is shared.
	links  uint64
	target []byte
	device uint64

	largeXattrs, largeXattrBytes uint64

	isMember bool
	state    memberState
	// isStandIn marks a file that is still as GNU tar made it in place of a symlink, so that a mode finishes it (§8).
	isStandIn bool
	since     uint64

	retention  retention
	defaults   defaults
	holdNumber uint64
	holds      list
	pins       uint64

	isVault bool
	terms   vaultTerms
	// account is 0 unless the inode is an orphan.
	account uint64
	anchor  anchor
	// overwritten is the deadline of the trash record that has its earlier contents (§20).
	overwritten uint64
	// filled is the write that gave contents to an empty member under a hold, so that only later holds freeze it (§11).
	filled uint64
	// opened is when a directory may last have let more users in (§8).
	opened int64
	// due is the lease time at which the vault's period of a fixed file ends (§11).
	due uint64
	// touched is when a regular file was given its mtime, unless a save gave it (§8).
	touched int64
}

// anchor is what protects the paths of locks outside vaults (§11).
type anchor struct {
	governanceSecond, complianceSecond uint64
	// A held inode pins its parents from the first round to the last. Both are 0, or neither is.
	firstPinned, lastPinned uint64
	isDraft                 bool
}

func (a *anchor) pinsSeveral() bool { return a.lastPinned != a.firstPinned }

type memberState uint8

const (
	plain memberState = iota
	fixed
	abandoned
	closed
)

type retention struct {
	mode  meta.RetainMode
	until int64
}

type defaults struct {
	mode          meta.RetainMode
	periodSeconds uint64
}

type vaultTerms struct {
	mode          meta.RetainMode
	periodSeconds uint64
	settleMillis  uint64
}

// The parts of a node.
const (
	digestPart = 1 << iota
	locatorPart
	smallXattrsPart
	prefixPart
	memberPart
	subdirectoriesPart
	linksPart
	targetPart
	devicePart
	largeXattrsPart
	retentionPart
	holdsPart
	pinsPart
	vaultPart
	accountPart
	anchorPart
	lastPinnedPart
	overwrittenPart
	filledPart
	openedPart
	duePart
	standInPart
	touchedPart
)

func (n *node) isDirectory() bool { return n.kind == meta.TypeDirectory }

// charge is what the inode adds to its account's bytes.
func (n *node) charge() uint64 {
	if n.kind == meta.TypeFile {
		return n.largeXattrBytes + n.size
	}
	return n.largeXattrBytes
}

func (n *node) setDigest(digest *meta.Digest) {
	n.digest = nil
	if *digest != (meta.Digest{}) {
		n.digest = digest[:]
	}
}

func (n *node) decode(r field.Reader) {
	*n = node{}
	n.kind = meta.Type(r.Byte())
	parts := r.Uint()
	n.inode = r.Uint()
	n.version = n.inode + r.Uint()
	n.ownership = readOwnership(&r)
	n.size = r.Uint()
	n.ctime = r.Int()
	n.mtime = n.ctime + r.Int()
	n.atime = n.ctime + r.Int()
	for ; parts != 0; parts &= parts - 1 {
		n.decodePart(parts&-parts, &r)
	}
}

func (n *node) decodePart(part uint64, r *field.Reader) {
	switch part {
	case digestPart:
		n.digest = r.Raw(uint64(len(meta.Digest{})))
	case locatorPart:
		n.locator = r.Bytes()
	case smallXattrsPart:
		n.smallXattrs = readList(r, withValues)
	case prefixPart:
		n.prefix = r.Uint()
	case memberPart:
		n.isMember = true
		n.since = r.Uint()
		n.state = memberState(r.Byte())
	case subdirectoriesPart:
		n.subdirectories = r.Uint()
	case linksPart:
		n.links = r.Uint()
	case targetPart:
		n.target = r.Bytes()
	case devicePart:
		n.device = r.Uint()
	case largeXattrsPart:
		n.largeXattrs = r.Uint()
		n.largeXattrBytes = r.Uint()
	case retentionPart:
		n.retention = retention{meta.RetainMode(r.Byte()), r.Int()}
		n.defaults = defaults{meta.RetainMode(r.Byte()), r.Uint()}
	case holdsPart:
		n.holdNumber = r.Uint()
		n.holds = readList(r, namesOnly)
	case pinsPart:
		n.pins = r.Uint()
	case vaultPart:
		n.isVault = true
		n.terms = vaultTerms{meta.RetainMode(r.Byte()), r.Uint(), r.Uint()}
	case accountPart:
		n.account = r.Uint()
	case anchorPart:
		n.anchor = anchor{governanceSecond: r.Uint(), complianceSecond: r.Uint(), firstPinned: r.Uint(), isDraft: r.Byte() != 0}
		n.anchor.lastPinned = n.anchor.firstPinned
	case lastPinnedPart:
		n.anchor.lastPinned = r.Uint()
	case overwrittenPart:
		n.overwritten = r.Uint()
	case filledPart:
		n.filled = r.Uint()
	case openedPart:
		n.opened = r.Int()
	case duePart:
		n.due = r.Uint()
	case standInPart:
		n.isStandIn = true
	case touchedPart:
		n.touched = r.Int()
	}
}

func bit(mask uint64, present bool) uint64 {
	if present {
		return mask
	}
	return 0
}

func (n *node) parts() uint64 {
	return bit(digestPart, len(n.digest) > 0) |
		bit(locatorPart, len(n.locator) > 0) |
		bit(smallXattrsPart, n.smallXattrs.count > 0) |
		bit(prefixPart, n.prefix != 0) |
		bit(memberPart, n.isMember) |
		bit(subdirectoriesPart, n.subdirectories != 0) |
		bit(linksPart, n.links != 0) |
		bit(targetPart, n.kind == meta.TypeSymlink) |
		bit(devicePart, n.device != 0) |
		bit(largeXattrsPart, n.largeXattrs > 0) |
		bit(retentionPart, n.retention != retention{} || n.defaults != defaults{}) |
		bit(holdsPart, n.holds.count > 0) |
		bit(pinsPart, n.pins != 0) |
		bit(vaultPart, n.isVault) |
		bit(accountPart, n.account != 0) |
		bit(anchorPart, n.anchor != anchor{}) |
		bit(lastPinnedPart, n.anchor.pinsSeveral()) |
		bit(overwrittenPart, n.overwritten != 0) |
		bit(filledPart, n.filled != 0) |
		bit(openedPart, n.opened != 0) |
		bit(duePart, n.due != 0) |
		bit(standInPart, n.isStandIn) |
		bit(touchedPart, n.touched != 0)
}

func (n *node) encode(w *field.Writer) {
	parts := n.parts()
	w.Byte(byte(n.kind))
	w.Uint(parts)
	w.Uint(n.inode)
	w.Uint(n.version - n.inode)
	n.ownership.encode(w)
	w.Uint(n.size)
	n.encodeTimes(w)
	for ; parts != 0; parts &= parts - 1 {
		n.encodePart(parts&-parts, w)
	}
}

func (n *node) encodeTimes(w *field.Writer) {
	w.Int(n.ctime)
	w.Int(n.mtime - n.ctime)
	w.Int(n.atime - n.ctime)
}

func (n *node) encodePart(part uint64, w *field.Writer) {
	switch part {
	case digestPart:
		w.Raw(n.digest)
	case locatorPart:
		w.Bytes(n.locator)
	case smallXattrsPart:
		n.smallXattrs.encode(w)
	case prefixPart:
		w.Uint(n.prefix)
	case memberPart:
		w.Uint(n.since)
		w.Byte(byte(n.state))
	case subdirectoriesPart:
		w.Uint(n.subdirectories)
	case linksPart:
		w.Uint(n.links)
	case targetPart:
		w.Bytes(n.target)
	case devicePart:
		w.Uint(n.device)
	case largeXattrsPart:
		w.Uint(n.largeXattrs)
		w.Uint(n.largeXattrBytes)
	case retentionPart:
		encodeRetention(w, n.retention, n.defaults)
	case holdsPart:
		w.Uint(n.holdNumber)
		n.holds.encode(w)
	case pinsPart:
		w.Uint(n.pins)
	case vaultPart:
		n.terms.encode(w)
	case accountPart:
		w.Uint(n.account)
	case anchorPart:
		w.Uint(n.anchor.governanceSecond)
		w.Uint(n.anchor.complianceSecond)
		w.Uint(n.anchor.firstPinned)
		w.Byte(byte(bit(1, n.anchor.isDraft)))
	case lastPinnedPart:
		w.Uint(n.anchor.lastPinned)
	case overwrittenPart:
		w.Uint(n.overwritten)
	case filledPart:
		w.Uint(n.filled)
	case openedPart:
		w.Int(n.opened)
	case duePart:
		w.Uint(n.due)
	case touchedPart:
		w.Int(n.touched)
	}
}

func encodeRetention(w *field.Writer, r retention, d defaults) {
	w.Byte(byte(r.mode))
	w.Int(r.until)
	w.Byte(byte(d.mode))
	w.Uint(d.periodSeconds)
}

func (t vaultTerms) encode(w *field.Writer) {
	w.Byte(byte(t.mode))
	w.Uint(t.periodSeconds)
	w.Uint(t.settleMillis)
}

// list is a node's small xattrs or its holds, still encoded, ascending by name.
type list struct {
	count uint64
	items []byte
}

// listForm says whether each name of a list is followed by a value.
type listForm bool

const (
	namesOnly  listForm = false
	withValues listForm = true
)

func (form listForm) item(r *field.Reader) (name, value []byte) {
	name = r.Bytes()
	if form == withValues {
		value = r.Bytes()
	}
	return name, value
}

func readList(r *field.Reader, form listForm) list {
	count := r.Uint()
	from := *r
	for range count {
		form.item(r)
	}
	return list{count, from[:len(from)-len(*r)]}
}

func (l list) encode(w *field.Writer) {
	w.Uint(l.count)
	w.Raw(l.items)
}

func (l list) all(form listForm) iter.Seq2[[]byte, []byte] {
	return func(yield func(name, value []byte) bool) {
		for r := field.Reader(l.items); len(r) > 0; {
			if !yield(form.item(&r)) {
				return
			}
		}
	}
}

// span returns where the item of a name is, or the empty span at which it would be.
func (l list) span(form listForm, name string) (from, to int) {
	for r := field.Reader(l.items); len(r) > 0; from = to {
		other, _ := form.item(&r)
		to = len(l.items) - len(r)
		if string(other) == name {
			return from, to
		}
		if string(other) > name {
			break
		}
	}
	return from, from
}

func (l list) find(form listForm, name string) (value []byte, found bool) {
	from, to := l.span(form, name)
	item := field.Reader(l.items[from:to])
	_, value = form.item(&item)
	return value, to > from
}

// without makes the new list at the end of an arena.
func (l list) without(arena *field.Writer, form listForm, name string) list {
	from, to := l.span(form, name)
	if from == to {
		return l
	}
	start := len(*arena)
	arena.Raw(l.items[:from])
	arena.Raw(l.items[to:])
	return list{l.count - 1, (*arena)[start:]}
}

// with adds a name that the list lacks, and makes the new list at the end of an arena.
func (l list) with(arena *field.Writer, form listForm, name, value string) list {
	at, _ := l.span(form, name)
	start := len(*arena)
	arena.Raw(l.items[:at])
	arena.String(name)
	if form == withValues {
		arena.String(value)
	}
	arena.Raw(l.items[at:])
	return list{l.count + 1, (*arena)[start:]}
}
