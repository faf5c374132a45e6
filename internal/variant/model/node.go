package model

import "ledgerline/meta"

// node holds the attributes of one inode (§2). A part that is absent is zero.
// Copies share the two slices, so those are cloned before they are changed.
type node struct {
	kind                  meta.Type
	number, version       uint64
	mode, uid, gid        uint32
	size                  uint64
	ctime, mtime, atime   int64
	digest                meta.Digest
	locator, target       string
	small                 []xattr
	prefix                uint64
	subdirectories, links uint64
	device                uint64
	largeCount            uint64
	largeBytes            uint64
	retention             retention
	inherited             defaultRetention
	holdNumber            uint64
	holds                 []string
	pins                  uint64
	account               uint64
	lastPinned            uint64 // equals firstPinned if its part is absent
	overwritten, filled   uint64
	opened, touched       int64
	due                   uint64
	isStandIn             bool
	membership
	vault
	anchor
}

type xattr struct{ name, value string }

func (x xattr) length() int { return len(x.name) + len(x.value) }

type retention struct {
	mode  meta.RetainMode
	until int64
}

type defaultRetention struct {
	mode          meta.RetainMode
	periodSeconds uint64
}

type membership struct {
	member bool
	since  uint64
	state  byte
}

// The states of a member.
const (
	plain = iota
	fixed
	abandoned
	closed
)

type vault struct {
	isVault       bool
	vaultMode     meta.RetainMode
	periodSeconds uint64
	settleMillis  uint64
}

// The parts of a node.
const (
	digestPart = 1 << iota
	locatorPart
	smallPart
	prefixPart
	memberPart
	subdirectoriesPart
	linksPart
	targetPart
	devicePart
	largePart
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

func (n *node) isDirectory() bool  { return n.kind == meta.TypeDirectory }
func (n *node) hasEntries() bool   { return n.isDirectory() && n.size > 0 }
func (n *node) xattrCount() uint64 { return uint64(len(n.small)) + n.largeCount }

func (n *node) smallBytes() (total int) {
	for _, x := range n.small {
		total += x.length()
	}
	return total
}

// charge is what an inode counts for in its account (§10).
func (n *node) charge() uint64 {
	if n.kind == meta.TypeFile {
		return n.largeBytes + n.size
	}
	return n.largeBytes
}

func (i *inode) nlink() uint64 {
	switch {
	case i.isOrphan():
		return 0
	case i.isDirectory():
		return 2 + i.subdirectories
	}
	return max(i.links, 1)
}

// optional gathers the parts of a node, or the extras of attributes.
type optional struct {
	bits    uint64
	content encoder
}

// add appends a part and sets its bit, if it is present.
func (o *optional) add(bit uint64, present bool, content func(encoder) encoder) {
	if present {
		o.bits |= bit
		o.content = content(o.content)
	}
}

func (o *optional) addNumber(bit, number uint64) {
	o.add(bit, number != 0, func(e encoder) encoder { return e.uint(number) })
}

func (o *optional) addBytes(bit uint64, text string) {
	o.add(bit, text != "", func(e encoder) encoder { return e.bytes(text) })
}

func (o *optional) addDigest(bit uint64, digest meta.Digest) {
	o.add(bit, digest != meta.Digest{}, func(e encoder) encoder { return append(e, digest[:]...) })
}

func (o *optional) addRetention(bit uint64, r retention, d defaultRetention) {
	o.add(bit, r != retention{} || d != defaultRetention{}, func(e encoder) encoder {
		return e.byte(byte(r.mode)).int(r.until).byte(byte(d.mode)).uint(d.periodSeconds)
	})
}

func (e encoder) names(names []string) encoder {
	e = e.count(len(names))
	for _, name := range names {
		e = e.bytes(name)
	}
	return e
}

func (e encoder) times(n *node) encoder {
	return e.int(n.ctime).int(n.mtime - n.ctime).int(n.atime - n.ctime)
}

func (e encoder) vault(v vault) encoder {
	return e.byte(byte(v.vaultMode)).uint(v.periodSeconds).uint(v.settleMillis)
}

func (n *node) encode() encoder {
	var parts optional
	parts.addDigest(digestPart, n.digest)
	parts.addBytes(locatorPart, n.locator)
	parts.add(smallPart, len(n.small) > 0, func(e encoder) encoder {
		e = e.count(len(n.small))
		for _, x := range n.small {
			e = e.bytes(x.name).bytes(x.value)
		}
		return e
	})
	parts.addNumber(prefixPart, n.prefix)
	parts.add(memberPart, n.member, func(e encoder) encoder { return e.uint(n.since).byte(n.state) })
	parts.addNumber(subdirectoriesPart, n.subdirectories)
	parts.addNumber(linksPart, n.links)
	parts.addBytes(targetPart, n.target)
	parts.addNumber(devicePart, n.device)
	parts.add(largePart, n.largeCount > 0, func(e encoder) encoder { return e.uint(n.largeCount).uint(n.largeBytes) })
	parts.addRetention(retentionPart, n.retention, n.inherited)
	parts.add(holdsPart, len(n.holds) > 0, func(e encoder) encoder { return e.uint(n.holdNumber).names(n.holds) })
	parts.addNumber(pinsPart, n.pins)
	parts.add(vaultPart, n.isVault, func(e encoder) encoder { return e.vault(n.vault) })
	parts.addNumber(accountPart, n.account)
	parts.add(anchorPart, n.anchor != anchor{}, func(e encoder) encoder { return e.anchor(n.anchor) })
	parts.add(lastPinnedPart, n.lastPinned != n.firstPinned, func(e encoder) encoder { return e.uint(n.lastPinned) })
	parts.addNumber(overwrittenPart, n.overwritten)
	parts.addNumber(filledPart, n.filled)
	parts.add(openedPart, n.opened != 0, func(e encoder) encoder { return e.int(n.opened) })
	parts.addNumber(duePart, n.due)
	parts.add(standInPart, n.isStandIn, func(e encoder) encoder { return e })
	parts.add(touchedPart, n.touched != 0, func(e encoder) encoder { return e.int(n.touched) })

	e := make(encoder, 0, 64).byte(byte(n.kind)).uint(parts.bits).uint(n.number).uint(n.version - n.number)
	e = e.id(n.mode).id(n.uid).id(n.gid).uint(n.size).times(n)
	return append(e, parts.content...)
}

func decodeNode(value string) (n node) {
	d := decoder(value)
	n.kind = meta.Type(d.byte())
	parts := d.uint()
	n.number = d.uint()
	n.version = n.number + d.uint()
	n.mode = d.id()
	n.uid = d.id()
	n.gid = d.id()
	n.size = d.uint()
	n.ctime = d.int()
	n.mtime = n.ctime + d.int()
	n.atime = n.ctime + d.int()
	for bit := uint64(1); bit <= parts; bit <<= 1 {
		n.decodePart(parts&bit, &d)
	}
	return n
}

func (n *node) decodePart(part uint64, d *decoder) {
	switch part {
	case digestPart:
		copy(n.digest[:], d.take(uint64(len(n.digest))))
	case locatorPart:
		n.locator = d.bytes()
	case smallPart:
		for range d.uint() {
			n.small = append(n.small, xattr{d.bytes(), d.bytes()})
		}
	case prefixPart:
		n.prefix = d.uint()
	case memberPart:
		n.membership = membership{true, d.uint(), d.byte()}
	case subdirectoriesPart:
		n.subdirectories = d.uint()
	case linksPart:
		n.links = d.uint()
	case targetPart:
		n.target = d.bytes()
	case devicePart:
		n.device = d.uint()
	case largePart:
		n.largeCount = d.uint()
		n.largeBytes = d.uint()
	case retentionPart:
		n.retention = retention{meta.RetainMode(d.byte()), d.int()}
		n.inherited = defaultRetention{meta.RetainMode(d.byte()), d.uint()}
	case holdsPart:
		n.holdNumber = d.uint()
		for range d.uint() {
			n.holds = append(n.holds, d.bytes())
		}
	case pinsPart:
		n.pins = d.uint()
	case vaultPart:
		n.vault = vault{true, meta.RetainMode(d.byte()), d.uint(), d.uint()}
	case accountPart:
		n.account = d.uint()
	case anchorPart:
		n.anchor = anchor{d.uint(), d.uint(), d.uint(), d.byte() != 0}
		n.lastPinned = n.firstPinned
	case lastPinnedPart:
		n.lastPinned = d.uint()
	case overwrittenPart:
		n.overwritten = d.uint()
	case filledPart:
		n.filled = d.uint()
	case openedPart:
		n.opened = d.int()
	case duePart:
		n.due = d.uint()
	case standInPart:
		n.isStandIn = true
	case touchedPart:
		n.touched = d.int()
	}
}

func encodeStub(file uint64) encoder { return encoder{}.byte(0).uint(file) }

func decodeStub(value string) (file uint64, isStub bool) {
	d := decoder(value)
	if d.byte() != 0 {
		return 0, false
	}
	return d.uint(), true
}
