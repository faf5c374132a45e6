package sqlite

import (
	"encoding/binary"

	"ledgerline/meta"
)

// listStride is how many inodes of a page are looked up together.
const listStride = 50

func (r *reader) list(directory *node) meta.Code {
	if !directory.isDirectory() {
		return meta.NotDirectory
	}
	if !directory.allow(r.caller, mayRead|maySearch) {
		return meta.AccessDenied
	}
	if directory.decode().size == 0 { // however many entries it had
		return meta.OK
	}
	now, entries := r.applied.Load(), group{tableEntry, directory.number}
	old, holds := r.checkPage(directory.number, once, func(p *page) bool {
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

// latestNames returns the names for the call's page. It starts from an older page's if
// they can be brought up to date, and asks the store only for those that follow. So a
// directory that is emptied from its head never has its deletions read again.
func (r *reader) latestNames(entries group, old page) *nameList {
	r.unstored.seek(&r.unstoredNames, entries, r.call.Name)
	if !old.exists() || old.namesAt() < r.unstoredNames.forgottenPin && r.touches.changedSince(entries.number, old.namesAt()) {
		return r.names(r.storedNames(entries, r.call.Name), true, r.limit()+spareNames)
	}
	return r.names(func(yield func([]byte, uint64) bool) {
		var last []byte
		for name, inode := range old.eachName {
			if last = name; !yield(name, inode) {
				return
			}
		}
		if !old.complete {
			r.storedNames(entries, string(last))(yield)
		}
	}, true, r.limit()+spareNames)
}

// prefetchList does as much of list as it can without the unstored names.
func (r *reader) prefetchList(directory uint64) {
	now, stored := r.applied.Load(), r.cache.stored.Load()
	old, holds := r.checkPage(directory, again, func(p *page) bool {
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
func (r *reader) checkPage(directory uint64, wanted reuse, check func(*page) bool) (old page, holds bool) {
	r.pages.visit(r.pageKey(directory), wanted, func(value []byte) {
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
	sections := r.sections[:0]
	for added := 0; len(p.later) > 0; added++ {
		if added == r.limit() || isFull(sections) {
			sections = sections.byte(tagMore)
			break
		}
		if added%listStride == 0 {
			r.findListed(p.later, min(listStride, r.limit()-added), &old)
		}
		name, inode, found := p.later.bytes(), p.later.uint(), &r.scout.trails[added%listStride]
		// If it was destroyed since it had the name, the page will never be used as it is.
		if !found.exists && !r.touches.changedSince(inode, namesAt) {
			panic(missing(tableInode, inode))
		}
		sections = sections.byte(tagEntry).bytes(name).uint(inode).bytes(found.value)
		p.inodes = binary.LittleEndian.AppendUint32(p.inodes, uint32(inode))
	}
	r.sections, r.pageInodes, p.sections = sections, p.inodes, decoder(sections)
	r.newPage = r.newPage[:0].page(namesAt, recordsAt, &p)
	r.pages.put(r.pageKey(directory), r.newPage, true, 0)
	return sections
}

// findListed leaves the scout with a trail for the inode of each of the first n names.
func (r *reader) findListed(names decoder, n int, old *page) {
	r.scout.reset()
	for ; n > 0 && len(names) > 0; n-- {
		name, inode := names.bytes(), names.uint()
		if kept := old.skipTo(name); kept.inode == inode && !r.touches.changedSince(inode, old.recordsAt()) {
			r.scout.addAnswered(kept.record)
		} else {
			r.scout.add(tableInode, inode, "", once)
		}
	}
	r.sendScout()
}
