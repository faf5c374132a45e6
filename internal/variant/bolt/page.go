package bolt

import (
	"bytes"
	"slices"
	"strings"
	"sync/atomic"

	"ledgerline/meta"
)

const (
	maxCachedPageBytes = 16 << 10
	pageShare          = 16 // the most that cached pages take of Options.MemoryBytes, as a divisor
)

// A page is the answer to a List. It never changes, but may go out of date.
type page struct {
	dir   uint64
	after string
	limit int

	sections []byte
	entries  []pageEntry
	next     []byte // the first name that was left out, or nil if none was

	// Each is a tick from which on the names, or the inodes, are as the page
	// has them, but for changes with a later stamp.
	namesAsOf, inodesAsOf atomic.Uint64
	used                  atomic.Bool // since another page last asked for its place
}

type pageEntry struct {
	inode    uint64
	from, to uint32 // its record among the sections
}

func (p *page) answers(dir uint64, call *meta.Call) bool {
	return p != nil && p.dir == dir && p.after == call.Name && p.limit == pageLimit(call.Limit)
}

// pages caches popular pages. Each has one place that it can be in.
type pages []atomic.Pointer[page]

func newPages(memoryBytes int) pages {
	return make(pages, max(memoryBytes/pageShare/maxCachedPageBytes, 1))
}

func (r *reader) pagePlace(dir uint64) *atomic.Pointer[page] {
	r.key = appendKey(r.key[:0], tableEntry, dir, r.call.Name)
	return &r.m.pages[(hashKey(r.key)+uint64(r.call.Limit))%uint64(len(r.m.pages))]
}

// findPage returns the page that the call asks for. It is nil after an error, or
// if a prefetch cannot be sure of it.
func (r *reader) findPage(dir *node) *page {
	if r.hint != nil && r.hint.page.answers(dir.number, r.call) && r.isFresh(r.hint.page) {
		return r.hint.page
	}
	place := r.pagePlace(dir.number)
	cached := place.Load()
	same := cached.answers(dir.number, r.call)
	if same && r.isFresh(cached) {
		if !cached.used.Load() {
			cached.used.Store(true)
		}
		return cached
	}
	p := r.buildPage(dir)
	if p != nil && len(p.sections) <= maxCachedPageBytes && (cached == nil || same || !cached.used.Swap(false)) {
		p.used.Store(same)
		place.Store(p)
	}
	return p
}

func (r *reader) isFresh(p *page) bool { return r.hasFreshNames(p) && r.hasFreshInodes(p) }

// hasFreshNames relies on every change of an entry stamping its directory. A large
// directory changes often, but seldom within the page, and the overlay can tell
// where it did.
func (r *reader) hasFreshNames(p *page) bool {
	asOf := tick(p.namesAsOf.Load())
	if r.m.stamps.ofInode(p.dir) > asOf && r.m.overlay.mayHaveChanged(recordKey{tableEntry, p.dir, p.after}, p.next, asOf) {
		return false
	}
	p.namesAsOf.Store(uint64(r.asOf))
	return true
}

// hasFreshInodes looks up the inodes whose stamps have moved. Most have not
// changed themselves.
func (r *reader) hasFreshInodes(p *page) bool {
	asOf := tick(p.inodesAsOf.Load())
	warmAll(p.entries)
	for _, entry := range p.entries {
		r.m.stamps.warm(entry.inode)
	}
	r.listed, r.inodes = r.listed[:0], r.inodes[:0]
	for _, entry := range p.entries {
		if r.m.stamps.ofInode(entry.inode) > asOf {
			r.listed = append(r.listed, p.sections[entry.from:entry.to])
			r.inodes = r.want(r.inodes, recordKey{table: tableInode, number: entry.inode})
		}
	}
	r.fetch(r.inodes)
	for i := range r.inodes {
		if !bytes.Equal(r.inodes[i].value, r.listed[i]) {
			return false
		}
	}
	p.inodesAsOf.Store(uint64(r.asOf))
	return r.err == nil
}

func (r *reader) buildPage(dir *node) *page {
	p := &page{dir: dir.number, after: strings.Clone(r.call.Name), limit: pageLimit(r.call.Limit)}
	p.namesAsOf.Store(uint64(r.asOf))
	p.inodesAsOf.Store(uint64(r.asOf))
	r.readEntries(dir, p.limit)
	p.entries = make([]pageEntry, 0, len(r.inodes))
	out := beginReply(r.draft[:0])
	for i, name := range r.listed {
		if out.full(i, r.call.Limit) {
			out.numbers(tagMore)
			p.next = slices.Clone(name)
			break
		}
		inode := &r.inodes[i]
		if inode.found != present {
			r.missLinked(inode.number)
			return nil
		}
		out.entry(name, inode.number, inode.value)
		end := len(out.sections())
		p.entries = append(p.entries, pageEntry{inode: inode.number, from: uint32(end - len(inode.value)), to: uint32(end)})
	}
	if r.draft, p.sections = out.buffer, slices.Clone(out.sections()); r.err != nil {
		return nil
	}
	return p
}

// readEntries reads into r.listed up to limit names, and one more if there is one,
// and into r.inodes the inodes of the former.
func (r *reader) readEntries(dir *node, limit int) {
	r.listed, r.inodes = r.listed[:0], r.inodes[:0]
	for name, entry := range r.names(tableEntry, dir.number, r.call.Name, dir.decode().size) {
		if r.listed = append(r.listed, r.keep(name)); len(r.listed) > limit {
			break
		}
		r.inodes = r.want(r.inodes, recordKey{table: tableInode, number: entryInode(entry)})
	}
	r.fetch(r.inodes)
}
