package rules

import (
	"encoding/binary"
	"slices"

	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/meta"
)

// The tags of a reply's sections (§6).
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
	extraDigest = 1 << iota
	extraLocator
	extraText
	extraDevice
	extraXattrs
	extraRetention
	extraHolds
	extraWatched
)

func (r *request) replyAttr(i *inode) {
	r.reply = r.reply.Byte(attrTag)
	r.appendAttributes(i)
}

// appendAttributes appends an inode's number and attributes. It leaves one byte for their length, which is nearly always enough.
func (r *request) appendAttributes(i *inode) {
	out := r.reply.Uint(i.Inode).Byte(0)
	start := len(out)
	parent := i.way.directory()
	if i.Inode == meta.Root {
		parent = meta.Root
	}
	out = out.Byte(byte(i.Type)).Uint(uint64(i.Mode)).Uint(uint64(i.UID)).Uint(uint64(i.GID)).Uint(i.Nlink()).Uint(i.Size)
	out = out.Uint(parent).Uint(i.Version - i.Inode).Int(i.Ctime).Int(i.Mtime - i.Ctime).Int(i.Atime - i.Ctime)
	r.endAttributes(r.appendExtras(out, i), start)
}

// endAttributes takes a reply that ends with attributes, and puts their length before their start.
func (r *request) endAttributes(out layout.Writer, start int) {
	r.reply = out
	if len(out)-start < 0x80 {
		out[start-1] = byte(len(out) - start)
		return
	}
	var buffer [binary.MaxVarintLen64]byte
	length := binary.AppendUvarint(buffer[:0], uint64(len(out)-start))
	out[start-1] = length[0]
	r.reply = slices.Insert(out, start, length[1:]...)
}

func (r *request) appendExtras(out layout.Writer, i *inode) layout.Writer {
	extrasAt := len(out)
	out = out.Byte(0)
	var extras byte
	digest, locator := r.shownContents(i)
	if len(digest) != 0 {
		extras |= extraDigest
		out = out.Raw(digest)
	}
	if len(locator) != 0 && !r.omitsLocators() {
		extras |= extraLocator
		out = r.appendLocator(out, locator)
	}
	if i.Type == meta.TypeSymlink {
		extras |= extraText
		out = out.Bytes(i.Target)
	}
	if i.IsDirectory() && len(i.way) > 0 {
		extras |= extraText
		out = out.String(i.name)
	}
	if i.Device != 0 {
		extras |= extraDevice
		out = out.Uint(i.Device)
	}
	xattrs := i.SmallXattrs.Count + i.LargeXattrs
	if xattrs != 0 {
		extras |= extraXattrs
		out = out.Uint(xattrs)
	}
	retention := r.effectiveRetention(i)
	shown := shownDefault(&i.Node)
	if retention != (layout.Retention{}) || shown != (defaultRetention{}) {
		extras |= extraRetention
		out = out.Byte(byte(retention.Mode)).Int(retention.Until).Byte(byte(shown.mode)).Uint(shown.periodSeconds)
	}
	if i.Holds.Count != 0 {
		extras |= extraHolds
		out = out.Uint(i.Holds.Count).Raw(i.Holds.Encoded)
	}
	if i.IsDirectory() && r.isWatched(i.Inode) {
		extras |= extraWatched
	}
	out[extrasAt] = extras
	return out
}

func (r *request) appendLocator(out layout.Writer, locator []byte) layout.Writer {
	if r.withholdsLocators() {
		return out.String(meta.WithheldLocator)
	}
	return out.Bytes(locator)
}

func (r *request) omitsLocators() bool {
	return r.has(meta.NoLocator) && (r.Op == meta.OpStat || r.Op == meta.OpList)
}

// shownContents returns an inode's digest and locator as the caller may see them (§6).
func (r *request) shownContents(i *inode) (digest, locator []byte) {
	switch {
	case len(i.Digest) == 0 && len(i.Locator) == 0:
		return nil, nil
	case r.Caller.Admin || i.handle&meta.Read != 0 || r.modeShowsContents(i.Access) || r.owns(i.Access) && !r.isSealed(i):
		return i.Digest, i.Locator
	case len(i.Digest) != 0:
		return meta.HiddenDigest[:], nil
	}
	return nil, nil
}

func (r *request) modeShowsContents(access layout.Access) bool {
	return r.may(toRead, access) || r.may(toSearch, access)
}

// seesPlainContents need not ask whether the file is sealed, since a plain one is in no vault and has no lock.
func (r *request) seesPlainContents(access layout.Access) bool {
	return r.owns(access) || r.modeShowsContents(access)
}

// replyPlainEntry is replyEntry for the files that make up nearly all of a listing, at a fraction of its cost. It leaves any other entry alone.
func (r *request) replyPlainEntry(directory uint64, name string, entry []byte) (isPlain bool) {
	var file layout.PlainFile
	isPlain = !r.has(meta.WithXattrs|meta.NoLocator) && file.Cut(entry)
	if !isPlain || !r.Caller.Admin && !r.seesPlainContents((&layout.Reader{Rest: file.Access()}).Access()) {
		return false
	}
	out := r.reply.Byte(entryTag).String(name).Raw(file.Inode()).Byte(0)
	start := len(out)
	out = out.Byte(byte(meta.TypeFile)).Raw(file.Access()).Uint(1).Raw(file.Size()).Uint(directory).Raw(file.Version()).Raw(file.Times())
	// These two extras have the bits of their parts.
	extras := byte(file.Parts & (extraDigest | extraLocator))
	if file.Parts&layout.HasSmallXattrs != 0 {
		extras |= extraXattrs
	}
	if extras&extraLocator != 0 && r.withholdsLocators() {
		out = out.Byte(extras).Raw(file.Digest()).String(meta.WithheldLocator)
	} else {
		out = out.Byte(extras).Raw(file.Contents())
	}
	if extras&extraXattrs != 0 {
		out = out.Uint(file.Xattrs())
	}
	r.endAttributes(out, start)
	return true
}

func (r *request) replyValue(value []byte) { r.reply = r.reply.Byte(valueTag).Bytes(value) }

func (r *request) replyNumber(tag byte, number uint64) { r.reply = r.reply.Byte(tag).Uint(number) }

func (r *request) replyMore() { r.reply = r.reply.Byte(moreTag) }

func (r *request) replyLease(number uint64, lease layout.Lease) {
	r.reply = r.reply.Byte(leaseTag).Uint(number).Uint(lease.Inode).Byte(byte(lease.Mode)).Uint(lease.Deadline)
}

// replyVault describes the vault on a way, if there is one.
func (r *request) replyVault(w way) {
	number, terms := w.vault()
	if number != 0 {
		r.reply = r.reply.Byte(vaultTag).Uint(number).Byte(byte(terms.Mode)).Uint(terms.PeriodSeconds).Uint(terms.SettleMillis)
	}
}

func (r *request) pageLimit() int {
	if r.Limit == 0 {
		return meta.MaxList
	}
	return int(r.Limit)
}

// isFull reports whether a reply that has so many entries or events is full (§7).
func (r *request) isFull(sections int) bool {
	return sections >= r.pageLimit() || len(r.reply) >= meta.PageBytes
}
