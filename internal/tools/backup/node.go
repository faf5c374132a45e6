package backup

import (
	"encoding/binary"
	"math"

	"ledgerline/meta"
)

// The parts of a node (spec/SPEC.md §2).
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

// Two of the states of a vault's member, of which closed is the last.
const (
	fixedState  = 1
	closedState = 3
)

// node is an inode's attributes as the cell stores them. A part that is absent is zero.
// Of Attr it leaves out Nlink, Parent, Xattrs and Watched, and Text is only ever a target.
type node struct {
	meta.Attr
	prefix, subdirectories, links uint64
	largeCount, largeBytes        uint64
	holdNumber, pins, account     uint64
	overwritten, filled           uint64
	opened, touched               int64

	member      bool
	sinceMillis uint64
	state       byte
	dueMillis   uint64
	isStandIn   bool

	isVault bool
	vault   meta.Vault

	anchor anchor
}

// anchor has the parts by which locks protect their paths (spec/SPEC.md §11).
type anchor struct {
	governanceSecond, complianceSecond uint64
	pinned                             pinned
	draft                              byte
}

// pinned is the parents that a held inode has pinned: those from first round to last, or none if first is 0.
type pinned struct{ first, last uint64 }

func (p pinned) has(parent uint64) bool {
	if p.first > p.last {
		return parent >= p.first || parent <= p.last
	}
	return p.first <= parent && parent <= p.last
}

func (n *node) isDirectory() bool { return n.Type == meta.TypeDirectory }

func (n *node) smallBytes() (total int) {
	for _, x := range n.SmallXattrs {
		total += len(x.Name) + len(x.Value)
	}
	return total
}

func (n *node) hasRetention() bool { return n.RetainMode != 0 || n.RetainUntil != 0 }

func (n *node) hasDefault() bool { return n.DefaultMode != 0 || n.DefaultPeriod != 0 }

func (n *node) encode() encoder {
	var bits uint64
	var parts encoder
	add := func(bit uint64, present bool, with encoder) {
		if present {
			bits |= bit
			parts = with
		}
	}
	// Each argument extends parts, and is kept only if that part is present.
	add(digestPart, n.Digest != meta.Digest{}, append(make(encoder, 0, 128), n.Digest[:]...))
	add(locatorPart, n.Locator != "", parts.bytes(n.Locator))
	add(smallPart, len(n.SmallXattrs) > 0, parts.xattrs(n.SmallXattrs))
	add(prefixPart, n.prefix != 0, parts.uint(n.prefix))
	add(memberPart, n.member, parts.uint(n.sinceMillis).byte(n.state))
	add(subdirectoriesPart, n.subdirectories != 0, parts.uint(n.subdirectories))
	add(linksPart, n.links != 0, parts.uint(n.links))
	add(targetPart, n.Type == meta.TypeSymlink, parts.bytes(n.Text))
	add(devicePart, n.Device != 0, parts.uint(n.Device))
	add(largePart, n.largeCount != 0, parts.uint(n.largeCount, n.largeBytes))
	add(retentionPart, n.hasRetention() || n.hasDefault(),
		parts.byte(byte(n.RetainMode)).int(n.RetainUntil).byte(byte(n.DefaultMode)).uint(n.DefaultPeriod))
	add(holdsPart, len(n.Holds) > 0, parts.uint(n.holdNumber).names(n.Holds))
	add(pinsPart, n.pins != 0, parts.uint(n.pins))
	add(vaultPart, n.isVault, parts.byte(byte(n.vault.Mode)).uint(n.vault.PeriodSeconds, n.vault.SettleMillis))
	add(accountPart, n.account != 0, parts.uint(n.account))
	add(anchorPart, n.anchor != anchor{}, parts.uint(n.anchor.governanceSecond, n.anchor.complianceSecond, n.anchor.pinned.first).byte(n.anchor.draft))
	add(lastPinnedPart, n.anchor.pinned.last != n.anchor.pinned.first, parts.uint(n.anchor.pinned.last))
	add(overwrittenPart, n.overwritten != 0, parts.uint(n.overwritten))
	add(filledPart, n.filled != 0, parts.uint(n.filled))
	add(openedPart, n.opened != 0, parts.int(n.opened))
	add(duePart, n.dueMillis != 0, parts.uint(n.dueMillis))
	add(standInPart, n.isStandIn, parts)
	add(touchedPart, n.touched != 0, parts.int(n.touched))

	head := make(encoder, 0, 64+len(parts)).byte(byte(n.Type))
	head = head.uint(bits, n.Inode, n.Version-n.Inode, uint64(n.Mode), uint64(n.UID), uint64(n.GID), n.Size)
	return append(head.int(n.Ctime).int(n.Mtime-n.Ctime).int(n.Atime-n.Ctime), parts...)
}

func isStub(entry []byte) bool { return len(entry) > 0 && entry[0] == 0 }

// decodeNode accepts any bytes. They were a node exactly if encode gives them back.
func decodeNode(value []byte) (n node) {
	d := &decoder{left: value}
	n.Type = meta.Type(d.byte())
	parts := d.uint()
	n.Inode = d.uint()
	n.Version = n.Inode + d.uint()
	n.Mode = uint32(d.uint())
	n.UID = uint32(d.uint())
	n.GID = uint32(d.uint())
	n.Size = d.uint()
	n.Ctime = d.int()
	n.Mtime = n.Ctime + d.int()
	n.Atime = n.Ctime + d.int()
	for bit := uint64(1); bit <= touchedPart; bit <<= 1 {
		n.decodePart(parts&bit, d)
	}
	return n
}

func (n *node) decodePart(part uint64, d *decoder) {
	switch part {
	case digestPart:
		copy(n.Digest[:], d.take(uint64(len(n.Digest))))
	case locatorPart:
		n.Locator = d.bytes()
	case smallPart:
		for range min(d.uint(), meta.MaxXattrs) {
			n.SmallXattrs = append(n.SmallXattrs, meta.Xattr{Name: d.bytes(), Value: d.bytes()})
		}
	case prefixPart:
		n.prefix = d.uint()
	case memberPart:
		n.member = true
		n.sinceMillis = d.uint()
		n.state = d.byte()
	case subdirectoriesPart:
		n.subdirectories = d.uint()
	case linksPart:
		n.links = d.uint()
	case targetPart:
		n.Text = d.bytes()
	case devicePart:
		n.Device = d.uint()
	case largePart:
		n.largeCount = d.uint()
		n.largeBytes = d.uint()
	case retentionPart:
		n.RetainMode = meta.RetainMode(d.byte())
		n.RetainUntil = d.int()
		n.DefaultMode = meta.RetainMode(d.byte())
		n.DefaultPeriod = d.uint()
	case holdsPart:
		n.holdNumber = d.uint()
		for range min(d.uint(), meta.MaxHolds) {
			n.Holds = append(n.Holds, d.bytes())
		}
	case pinsPart:
		n.pins = d.uint()
	case vaultPart:
		n.isVault = true
		n.vault = meta.Vault{Mode: meta.RetainMode(d.byte()), PeriodSeconds: d.uint(), SettleMillis: d.uint()}
	case accountPart:
		n.account = d.uint()
	case anchorPart:
		n.anchor = anchor{d.uint(), d.uint(), pinned{first: d.uint()}, d.byte()}
		n.anchor.pinned.last = n.anchor.pinned.first
	case lastPinnedPart:
		n.anchor.pinned.last = d.uint()
	case overwrittenPart:
		n.overwritten = d.uint()
	case filledPart:
		n.filled = d.uint()
	case openedPart:
		n.opened = d.int()
	case duePart:
		n.dueMillis = d.uint()
	case standInPart:
		n.isStandIn = true
	case touchedPart:
		n.touched = d.int()
	}
}

// inRange reports whether every field has a value that the rules allow it.
func (n *node) inRange() bool {
	known := n.Type >= meta.TypeFile && n.Type <= meta.TypeBlockDevice && n.state <= closedState && n.anchor.draft <= 1 &&
		(n.opened == 0 || n.isDirectory()) && (n.touched == 0 || n.Type == meta.TypeFile) && max(n.RetainMode, n.DefaultMode, n.vault.Mode) <= meta.Compliance
	fitting := (n.dueMillis == 0 || n.state == fixedState && !n.isDirectory()) && (!n.isStandIn || n.member && n.Type == meta.TypeFile)
	bounded := n.Mode <= 0o7777 && n.Size <= math.MaxInt64 && len(n.Locator) <= meta.MaxLocator && len(n.Text) <= meta.MaxPath &&
		n.links <= meta.MaxLinks && n.smallBytes() <= meta.SmallXattrBytes && n.largeCount <= uint64(meta.MaxXattrs-len(n.SmallXattrs))
	return n.Inode != 0 && n.Version >= n.Inode && known && fitting && bounded && ascends(n.Holds) && ascends(n.smallNames())
}

func (n *node) smallNames() (names []string) {
	for _, x := range n.SmallXattrs {
		names = append(names, x.Name)
	}
	return names
}

// ascends also refuses an empty name.
func ascends(names []string) bool {
	last := ""
	for _, name := range names {
		if name <= last {
			return false
		}
		last = name
	}
	return true
}

// encoder appends the notations of spec/SPEC.md §1.
type encoder []byte

func (e encoder) byte(b byte) encoder { return append(e, b) }

func (e encoder) int(number int64) encoder { return binary.AppendVarint(e, number) }

func (e encoder) uint(numbers ...uint64) encoder {
	for _, number := range numbers {
		e = binary.AppendUvarint(e, number)
	}
	return e
}

func (e encoder) be64(number uint64) encoder { return binary.BigEndian.AppendUint64(e, number) }

func (e encoder) rest(text string) encoder { return append(e, text...) }

func (e encoder) bytes(text string) encoder { return e.uint(uint64(len(text))).rest(text) }

func (e encoder) names(names []string) encoder {
	e = e.uint(uint64(len(names)))
	for _, name := range names {
		e = e.bytes(name)
	}
	return e
}

func (e encoder) xattrs(xattrs []meta.Xattr) encoder {
	e = e.uint(uint64(len(xattrs)))
	for _, x := range xattrs {
		e = e.bytes(x.Name).bytes(x.Value)
	}
	return e
}

// decoder reads what an encoder wrote. Once it has failed it gives zeros.
type decoder struct {
	left   []byte
	failed bool
}

// done reports whether all that was read was there, and nothing more is.
func (d *decoder) done() bool { return !d.failed && len(d.left) == 0 }

func (d *decoder) fail() { *d = decoder{failed: true} }

func (d *decoder) take(count uint64) []byte {
	if count > uint64(len(d.left)) {
		d.fail()
		return nil
	}
	taken := d.left[:count]
	d.left = d.left[count:]
	return taken
}

func (d *decoder) byte() byte {
	var one [1]byte
	copy(one[:], d.take(1))
	return one[0]
}

func (d *decoder) be64() uint64 {
	var eight [8]byte
	copy(eight[:], d.take(8))
	return binary.BigEndian.Uint64(eight[:])
}

func (d *decoder) uint() uint64 {
	number, length := binary.Uvarint(d.left)
	if length <= 0 || length > 1 && d.left[length-1] == 0 {
		d.fail()
		return 0
	}
	d.left = d.left[length:]
	return number
}

func (d *decoder) int() int64 {
	zigzag := d.uint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

func (d *decoder) bytes() string { return string(d.take(d.uint())) }

func (d *decoder) rest() string { return string(d.take(uint64(len(d.left)))) }

func (d *decoder) place() meta.Place { return meta.Place{Directory: d.be64(), Name: d.rest()} }

func (e encoder) place(p meta.Place) encoder { return e.be64(p.Directory).rest(p.Name) }
