package rules

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"ledgerline/internal/variant/btree/varint"
	"ledgerline/meta"
)

// The sections of a reply (§6).
const (
	attrSection = iota + 1
	entrySection
	moreSection
	sessionSection
	handleSection
	leaseSection
	valueSection
	nameSection
	eventSection
	cursorSection
	rangeSection
	xattrSection
	detailSection
	usageSection
	vaultSection
	placeSection
	movesSection
	trashSection
	gaugesSection
	cacheSection
	historySection
	arrivalsSection
	auditSection
	pageSection
	touchedSection
)

// The extras of attributes.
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

// perform runs the task's operation, and appends its reply.
func (t *task) perform() meta.Code {
	start := len(t.reply)
	t.reply = t.reply.byte(byte(meta.OK))
	isLogOn := t.audit.mode != meta.AuditOff
	var code meta.Code
	switch {
	case isLogOn && t.meetsFullBacklog():
		code = meta.AuditFull
	case !t.passesFence():
		code = meta.LeaseLost
	default:
		code = operations[t.Op].run(t)
	}
	if isLogOn || t.Op == meta.OpSetAudit || t.Op == meta.OpTrimAudit {
		t.recordAnswer(code)
	}
	if code != meta.OK {
		t.reply = t.reply[:start].byte(byte(code))
		t.bill.clear()
	} else if t.Cached != 0 {
		t.giveUpCached()
	}
	return code
}

func (t *task) replyAttr(i *inode) {
	t.reply = t.reply.byte(attrSection)
	t.replyInode(i, nil)
}

// replyInode appends an inode's number and attributes. A listing gives the name apart, to spare a copy of it.
func (t *task) replyInode(i *inode, listedName []byte) {
	e := t.reply.uint(i.number).byte(0)
	start := len(e)
	t.reply = t.appendAttributes(e, i, listedName).withLength(start)
}

// withLength puts before all that follows a position its length, for which one byte has been left.
func (e encoder) withLength(start int) encoder {
	length := len(e) - start
	if length < 0x80 {
		e[start-1] = byte(length)
	} else {
		e = slices.Replace(e, start-1, start, binary.AppendUvarint(make([]byte, 0, 4), uint64(length))...)
	}
	return e
}

// listPlainFile appends the section of a listed entry, if that is a regular file with nothing special, whose contents the caller
// may see. Otherwise it appends nothing. Attributes have most of a node's numbers in the same form, so it only copies those.
func (t *task) listPlainFile(directory uint64, name, value []byte) (isPlain bool) {
	ends := varint.Ends(value)
	if bits.OnesCount64(ends) < nodeNumbers || meta.Type(value[0]) != meta.TypeFile {
		return false
	}
	parts := uint64(value[1])
	if parts >= 0x80 {
		parts, _ = varint.Read(value[1:])
	}
	if parts&^plainParts != 0 {
		return false
	}
	// pass goes past so many numbers, and returns where the next begins.
	pass := func(count int) int {
		for range count - 1 {
			ends &= ends - 1
		}
		next := bits.TrailingZeros64(ends) + 1
		ends &= ends - 1
		return next
	}
	number := pass(2)
	age := pass(1)
	owners := pass(1)
	size := pass(3)
	times := pass(1)
	contents := pass(3)
	if !t.Caller.Admin {
		d := decoder{value[owners:]}
		o := ownership{d.id(), d.id(), d.id()}
		// No plain file is sealed.
		if !t.owns(&o) && !t.maySeeContents(&o) {
			return false
		}
	}
	d := decoder{value[contents:]}
	var extras byte
	if parts&partDigest != 0 {
		extras |= extraDigest
		d.take(uint64(len(meta.Digest{})))
	}
	locator := len(value) - len(d.rest)
	if parts&partLocator != 0 {
		extras |= extraLocator
		d.bytes()
	}
	xattrs := len(value) - len(d.rest)
	if parts&partSmallXattrs != 0 {
		extras |= extraXattrs
		d.uint()
	}
	e := t.reply.byte(entrySection).uint(uint64(len(name))).raw(name).short(value, number, age).byte(0)
	start := len(e)
	const links = 1
	e = e.byte(value[0]).short(value, owners, size).byte(links).short(value, size, times).uint(directory)
	e = e.short(value, age, owners).short(value, times, contents).byte(extras)
	if locator < xattrs && t.withholdsLocators() {
		e = e.raw(value[contents:locator]).bytes(withheldLocator)
		contents = xattrs
	}
	t.reply = e.raw(value[contents : len(value)-len(d.rest)]).withLength(start)
	return true
}

// short appends src[from:to]. A copy of a fixed length needs no call, so it may write past that, as uint may.
func (e encoder) short(src []byte, from, to int) encoder {
	const most = 16
	if to-from > most || len(src)-from < most || cap(e)-len(e) < most {
		return append(e, src[from:to]...)
	}
	*(*[most]byte)(e[len(e):cap(e)]) = [most]byte(src[from:])
	return e[:len(e)+to-from]
}

// maySeeContents leaves out the owner's privilege, which ends when a file is sealed.
func (t *task) maySeeContents(o *ownership) bool {
	return t.Caller.Admin || t.may(o, mayRead) || t.may(o, maySearch)
}

func (t *task) omitsLocators() bool {
	return t.has(meta.NoLocator) && (t.Op == meta.OpStat || t.Op == meta.OpList)
}

// shownContents returns an inode's digest and locator as the caller may see them (§6).
func (t *task) shownContents(i *inode, isSubject bool) (digest, locator []byte) {
	switch {
	case t.maySeeContents(&i.ownership) || t.owns(&i.ownership) && !t.isSealed(i):
		return i.digest, i.locator
	case isSubject && t.cameByHandle(meta.Read):
		return i.digest, i.locator
	case len(i.digest) > 0:
		return meta.HiddenDigest[:], nil
	}
	return nil, nil
}

func (t *task) appendAttributes(e encoder, i *inode, listedName []byte) encoder {
	parent := i.directory
	if i.number == meta.Root {
		parent = meta.Root
	}
	effective := t.effectiveRetention(i)
	digest, locator := t.shownContents(i, listedName == nil)
	if t.omitsLocators() {
		locator = nil
	} else if len(locator) > 0 && t.withholdsLocators() {
		locator = withheldLocator
	}
	showsDefault := i.hasDefault() && !i.isDraft
	xattrs := i.small.count + i.largeCount
	extras := bit(extraDigest, len(digest) > 0) |
		bit(extraLocator, len(locator) > 0) |
		bit(extraText, i.kind == meta.TypeSymlink || i.isDirectory() && i.directory != 0) |
		bit(extraDevice, i.device != 0) |
		bit(extraXattrs, xattrs != 0) |
		bit(extraRetention, effective != retention{} || showsDefault) |
		bit(extraHolds, i.holds.count > 0) |
		bit(extraWatched, i.isDirectory() && t.feedsOf(i.number) != feeds{})

	e = e.byte(byte(i.kind)).id(i.mode).id(i.uid).id(i.gid).uint(i.nlink()).uint(i.size)
	e = e.uint(parent).uint(i.version - i.number).times(&i.node).byte(byte(extras)).raw(digest)
	if extras&extraLocator != 0 {
		e = e.bytes(locator)
	}
	switch {
	case extras&extraText == 0:
	case !i.isDirectory():
		e = e.bytes(i.target)
	case listedName != nil:
		e = e.bytes(listedName)
	default:
		e = e.string(i.name)
	}
	if extras&extraDevice != 0 {
		e = e.uint(i.device)
	}
	if extras&extraXattrs != 0 {
		e = e.uint(xattrs)
	}
	if showsDefault {
		e = e.retention(effective, i.defaultMode, i.defaultPeriod)
	} else if extras&extraRetention != 0 {
		e = e.retention(effective, 0, 0)
	}
	if extras&extraHolds != 0 {
		e = e.packed(i.holds)
	}
	return e
}

func (t *task) replyLease(number uint64, l lease) {
	t.reply = t.reply.byte(leaseSection).uint(number).uint(l.inode).byte(byte(l.mode)).uint(l.deadline)
}

// replyVault appends the vault on a way, if there is one.
func (t *task) replyVault(w way) {
	depth := w.vaultDepth()
	if depth >= 0 {
		t.reply = t.reply.byte(vaultSection).uint(w[depth].number).vaultTerms(w[depth].ward.vault)
	}
}

// A pager says when a reply is full (§7).
type pager struct {
	// start is the position of the reply's code.
	start, limit, sections int
}

// newPager is called before the reply has any section.
func (t *task) newPager() pager { return pager{start: len(t.reply) - 1, limit: t.limit()} }

func (t *task) limit() int {
	if t.Limit == 0 {
		return meta.MaxList
	}
	return int(t.Limit)
}

func (p *pager) isFull(reply encoder) bool {
	return p.sections == p.limit || len(reply)-p.start >= meta.PageBytes
}
