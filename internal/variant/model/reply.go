package model

import (
	"cmp"
	"ledgerline/meta"
)

// The tags of the sections of a reply (§6).
const (
	attrTag = iota + 1
	entryTag
	moreTag
	sessionTag
	handleTag
	leaseTag
	valueTag
	nameTag
	eventTag
	cursorTag
	rangeTag
	xattrTag
	detailTag
	usageTag
	vaultTag
	placeTag
	movesTag
	trashTag
	gaugesTag
	cacheTag
	historyTag
	arrivalsTag
	auditTag
	pageTag
	touchedTag
)

// The extras of attributes.
const (
	digestExtra = 1 << iota
	locatorExtra
	textExtra
	deviceExtra
	xattrsExtra
	retentionExtra
	holdsExtra
	watchedExtra
)

func (r *request) attributes(i *inode) string {
	text := i.target
	if i.isDirectory() {
		text = i.name
	}
	var extras optional
	if r.seesContents(i) {
		extras.addDigest(digestExtra, i.digest)
		extras.addBytes(locatorExtra, r.shownLocator(i))
	} else if i.digest != (meta.Digest{}) {
		extras.addDigest(digestExtra, meta.HiddenDigest)
	}
	extras.addBytes(textExtra, text)
	extras.addNumber(deviceExtra, i.device)
	extras.addNumber(xattrsExtra, i.xattrCount())
	extras.addRetention(retentionExtra, r.effectiveRetention(i), i.leftoverDefault())
	extras.add(holdsExtra, len(i.holds) > 0, func(e encoder) encoder { return e.names(i.holds) })
	if r.has(watchKey(i.number, superuserClass)) || r.has(watchKey(i.number, ownerClass)) {
		extras.bits |= watchedExtra
	}
	e := make(encoder, 0, 64).byte(byte(i.kind)).id(i.mode).id(i.uid).id(i.gid).uint(i.nlink()).uint(i.size)
	e = e.uint(i.parent()).uint(i.version - i.number).times(&i.node).byte(byte(extras.bits))
	return string(append(e, extras.content...))
}

func (r *request) shownLocator(i *inode) string {
	if r.flag(meta.NoLocator) && (r.Op == meta.OpStat || r.Op == meta.OpList) {
		return ""
	}
	if i.locator != "" && r.withholdsLocators() {
		return meta.WithheldLocator
	}
	return i.locator
}

// parent is the number of the directory of the place: 1 for the root, and 0 for an orphan.
func (i *inode) parent() uint64 {
	switch {
	case i.number == meta.Root:
		return meta.Root
	case i.isOrphan():
		return 0
	}
	return i.directory.number
}

// section begins a section. The caller adds its content, and stores the result in r.reply.
func (r *request) section(tag byte) encoder { return r.reply.byte(tag) }

func (r *request) replyAttr(i *inode) {
	r.reply = r.section(attrTag).uint(i.number).bytes(r.attributes(i))
}

func (r *request) replyLease(number uint64, l lease) {
	r.reply = r.section(leaseTag).uint(number).uint(l.inode).byte(byte(l.mode)).uint(l.deadline)
}

// replyVault adds the vault that a place is in, if any.
func (r *request) replyVault(p place) {
	v := p.enclosingVault()
	if v != nil {
		r.reply = r.section(vaultTag).uint(v.number).vault(v.vault)
	}
}

// isFull reports whether a reply that has so many entries or events is full (§7).
func (r *request) isFull(items int) bool {
	return items >= r.limit() || len(r.reply) >= meta.PageBytes
}

func (r *request) limit() int { return cmp.Or(int(r.Limit), meta.MaxList) }
