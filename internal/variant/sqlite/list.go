package sqlite

import (
	"bytes"

	"ledgerline/meta"
)

// page is the sections of a List's reply, as they were at a pin. The machine
// caches pages, and its log of touches tells which of their parts still hold.
// A change to any entry touches the directory.
type page struct {
	trueAt   uint64
	sections decoder
}

// pageEntry is an entry section.
type pageEntry struct {
	name   []byte
	inode  uint64
	record []byte
}

func (p *page) hasEntry() bool { return len(p.sections) > 0 && p.sections[0] == tagEntry }

func (p *page) takeEntry() pageEntry {
	d := &p.sections
	d.byte()
	return pageEntry{d.bytes(), d.uint(), d.bytes()}
}

func (r *reader) list(directory *node) meta.Code {
	if !directory.isDirectory() {
		return meta.NotDirectory
	}
	if !directory.allow(r.caller, mayRead|maySearch) {
		return meta.AccessDenied
	}
	now := r.applied.Load()
	p, hasNames := r.cachedPage(directory.number)
	switch {
	case !hasNames:
		r.unstored.seek(&r.unstoredNames, group{tableEntry, directory.number}, r.call.Name)
		p = r.makePage(directory.number, now, r.names(group{tableEntry, directory.number}, r.call.Name, r.limit()+1), p)
	case !r.hasRecords(p):
		p = r.makePage(directory.number, now, r.namesOf(p), p)
	}
	r.reply = append(r.reply, p.sections...)
	return meta.OK
}

// prefetchList does as much of list as it can without the unstored names.
func (r *reader) prefetchList(directory uint64) {
	now, stored := r.applied.Load(), r.cache.stored.Load()
	p, hasNames := r.cachedPage(directory)
	switch {
	case !hasNames && (p.sections == nil || p.trueAt < stored):
		r.unstored = unstoredCursor{}
		r.makePage(directory, stored, r.names(group{tableEntry, directory}, r.call.Name, r.limit()+1), p)
	case hasNames && !r.hasRecords(p):
		r.makePage(directory, now, r.namesOf(p), p)
	}
}

func (r *reader) pageKey(directory uint64) []byte {
	r.key = r.key[:0].key(tableEntry, directory, r.call.Name).be16(uint16(r.limit()))
	return r.key
}

// cachedPage returns the call's page, if there is one, and whether it is sure to
// have the names that the call lists.
func (r *reader) cachedPage(directory uint64) (p page, hasNames bool) {
	var known bool
	if r.oldPage, _, known = r.pages.get(r.pageKey(directory), r.oldPage[:0]); !known {
		return p, false
	}
	p.sections = r.oldPage
	p.trueAt = p.sections.be64()
	// A page that was cut by its length might hold more, with shorter records.
	return p, !r.touches.changedSince(directory, p.trueAt) && (!isFull(p.sections) || r.hasRecords(p))
}

// isFull reports whether a reply with these sections is PageBytes long.
func isFull(sections []byte) bool { return 1+len(sections) >= meta.PageBytes }

// hasRecords reports whether the inode records of a page still hold.
func (r *reader) hasRecords(p page) bool {
	for p.hasEntry() {
		if r.touches.changedSince(p.takeEntry().inode, p.trueAt) {
			return false
		}
	}
	return true
}

// namesOf returns a page's names in the form that names gives.
func (r *reader) namesOf(p page) decoder {
	r.nameList = r.nameList[:0]
	for p.hasEntry() {
		e := p.takeEntry()
		r.nameList = r.nameList.bytes(e.name).uint(e.inode)
	}
	if len(p.sections) > 0 { // a name past the limit, which is never looked at
		r.nameList = r.nameList.bytes(nil).uint(0)
	}
	return decoder(r.nameList)
}

// makePage makes and caches the page of some names. It takes the records that
// still hold from an older page.
func (r *reader) makePage(directory, trueAt uint64, names decoder, old page) page {
	const header = 8
	made := r.newPage[:0].be64(trueAt)
	var kept pageEntry
	for added := 0; len(names) > 0; added++ {
		if added == r.limit() || isFull(made[header:]) {
			made = made.byte(tagMore)
			break
		}
		name, inode := names.bytes(), names.uint()
		for old.hasEntry() && bytes.Compare(kept.name, name) < 0 {
			kept = old.takeEntry()
		}
		record := kept.record
		if kept.inode != inode || r.touches.changedSince(inode, old.trueAt) {
			record = r.listedRecord(inode, trueAt)
		}
		made = made.byte(tagEntry).bytes(name).uint(inode).bytes(record)
	}
	r.newPage = made
	r.pages.put(r.pageKey(directory), made, true, 0)
	return page{trueAt, decoder(made[header:])}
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
