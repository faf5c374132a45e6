package sqlite

import (
	"bytes"
	"encoding/binary"

	"ledgerline/meta"
)

func (r *reader) list(directory *node) meta.Code {
	if !directory.isDirectory() {
		return meta.NotDirectory
	}
	if !directory.allow(r.caller, mayRead|maySearch) {
		return meta.AccessDenied
	}
	now, entries := r.applied.Load(), group{tableEntry, directory.number}
	old, holds := r.checkPage(directory.number, func(p *page) bool {
		if !r.hasNames(p, entries) || !p.hasRecords(&r.touches) {
			return false
		}
		p.confirmNames(now)
		p.confirmRecords(now)
		r.reply = append(r.reply, p.sections...)
		return true
	})
	if !holds {
		r.reply = append(r.reply, r.makePage(directory.number, now, now, r.latestNames(entries, old), old)...)
	}
	return meta.OK
}

// hasNames reports whether a page's names still hold. A busy directory is touched
// all the time, but seldom within any one page.
func (r *reader) hasNames(p *page, entries group) bool {
	if !r.touches.changedSince(entries.number, p.namesAt()) {
		return true
	}
	if p.namesAt() < r.unstoredNames.forgottenPin {
		return false
	}
	r.unstored.seek(&r.unstoredNames, entries, r.call.Name)
	for change := r.unstored.next(); change != nil && p.covers(change.name); change = r.unstored.next() {
		if change.pin > p.namesAt() {
			return false
		}
	}
	return true
}

// latestNames returns the names for the call's page: an older page's if they can be
// brought up to date, and otherwise the store's.
func (r *reader) latestNames(entries group, old page) *nameList {
	if old.exists() && (old.namesAt() >= r.unstoredNames.forgottenPin || !r.touches.changedSince(entries.number, old.namesAt())) {
		r.unstored.seek(&r.unstoredNames, entries, r.call.Name)
		if names := r.names(old.eachName, old.complete, r.limit()+spareNames); names.complete || names.count > r.limit() {
			return names
		}
	}
	r.unstored.seek(&r.unstoredNames, entries, r.call.Name)
	return r.names(r.storedNames(entries, r.call.Name), true, r.limit()+spareNames)
}

// prefetchList does as much of list as it can without the unstored names.
func (r *reader) prefetchList(directory uint64) {
	now, stored := r.applied.Load(), r.cache.stored.Load()
	old, holds := r.checkPage(directory, func(p *page) bool {
		if !r.touches.changedSince(directory, p.namesAt()) {
			p.confirmNames(now)
		}
		if p.namesAt() < stored || !p.hasRecords(&r.touches) {
			return false
		}
		p.confirmRecords(now)
		return true
	})
	r.unstored.exhaust()
	switch limit := r.limit() + spareNames; {
	case holds:
	case old.exists() && old.namesAt() >= stored:
		r.makePage(directory, old.namesAt(), now, r.names(old.eachName, old.complete, limit), old)
	default:
		r.makePage(directory, stored, now, r.names(r.storedNames(group{tableEntry, directory}, r.call.Name), true, limit), old)
	}
}

func (r *reader) pageKey(directory uint64) []byte {
	r.key = r.key[:0].key(tableEntry, directory, r.call.Name).be16(uint16(r.limit()))
	return r.key
}

// checkPage shows the call's page to check, where it lies in the cache. Unless
// check says that it holds, it returns a copy of the page, if there is one.
func (r *reader) checkPage(directory uint64, check func(*page) bool) (old page, holds bool) {
	r.pages.visit(r.pageKey(directory), func(value []byte) {
		r.shownPage = decodePage(value)
		if holds = check(&r.shownPage); !holds {
			r.oldPage = append(r.oldPage[:0], value...)
			old = decodePage(r.oldPage)
		}
	})
	return old, holds
}

// makePage caches the page of some names, and returns its sections. It takes the
// records that still hold from an older page.
func (r *reader) makePage(directory, namesAt, recordsAt uint64, names *nameList, old page) []byte {
	p := page{complete: names.complete, inodes: r.pageInodes[:0], later: decoder(names.encoder)}
	if !old.exists() {
		r.scoutInodes(p.later)
	}
	sections := r.sections[:0]
	var kept pageEntry
	for added := 0; len(p.later) > 0; added++ {
		if added == r.limit() || isFull(sections) {
			sections = sections.byte(tagMore)
			break
		}
		name, inode := p.later.bytes(), p.later.uint()
		for old.hasEntry() && bytes.Compare(kept.name, name) < 0 {
			kept = old.takeEntry()
		}
		record := kept.record
		if kept.inode != inode || r.touches.changedSince(inode, old.recordsAt()) {
			record = r.listedRecord(inode, namesAt)
		}
		sections = sections.byte(tagEntry).bytes(name).uint(inode).bytes(record)
		p.inodes = binary.LittleEndian.AppendUint32(p.inodes, uint32(inode))
	}
	r.sections, r.pageInodes, p.sections = sections, p.inodes, decoder(sections)
	r.newPage = r.newPage[:0].page(namesAt, recordsAt, &p)
	r.pages.put(r.pageKey(directory), r.newPage, true, 0)
	return sections
}

// scoutInodes prepares for looking up the inodes of the first names of a list.
func (r *reader) scoutInodes(names decoder) {
	r.scout.reset()
	for n := r.limit(); n > 0 && len(names) > 0; n-- {
		names.bytes()
		r.scout.add(tableInode, names.uint(), "")
	}
	r.sendScout()
}

// listedRecord returns the record of an inode that had a name at a pin. If it
// has been destroyed since, the page will never be used as it is.
func (r *reader) listedRecord(inode, namedAt uint64) []byte {
	record, exists := r.appendValue(r.room(), tableInode, inode, "", once)
	if !exists && !r.touches.changedSince(inode, namedAt) {
		panic(missing(tableInode, inode))
	}
	return record
}
