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
	if p := r.hintedPage; p.answers(dir.number, r.call) && r.isFresh(p) {
		return p
	}
	place := r.pagePlace(dir.number)
	cached := place.Load()
	same := cached.answers(dir.number, r.call)
	if same && cached != r.hintedPage && r.isFresh(cached) {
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
// where it did. A prefetch may not look there, and hopes for the best.
func (r *reader) hasFreshNames(p *page) bool {
	asOf := tick(p.namesAsOf.Load())
	if r.m.stamps.inodeChanged(p.dir, asOf) {
		if asOf < r.m.overlay.forgotten() {
			return false
		}
		if r.prefetching {
			return true
		}
		r.start = append(appendKey(r.start[:0], tableEntry, p.dir, p.after), 0)
		if r.m.overlay.holdsNames(r.start, p.next) {
			return false
		}
	}
	p.namesAsOf.Store(uint64(r.asOf))
	return true
}

// hasFreshInodes looks up the inodes whose stamps have moved. Most have not
// changed themselves.
func (r *reader) hasFreshInodes(p *page) bool {
	asOf := tick(p.inodesAsOf.Load())
	r.listed = r.listed[:0]
	for _, entry := range p.entries {
		if r.m.stamps.inodeChanged(entry.inode, asOf) {
			r.listed = append(r.listed, listedEntry{entry.inode, p.sections[entry.from:entry.to]})
			r.want(tableInode, entry.inode, "")
		}
	}
	for i, l := range r.getWanted() {
		if !l.current || !bytes.Equal(l.value, r.listed[i].text) {
			return false
		}
	}
	p.inodesAsOf.Store(uint64(r.asOf))
	return r.err == nil
}

// A listedEntry is an inode together with its name, or with its record.
type listedEntry struct {
	inode uint64
	text  []byte
}

func (r *reader) buildPage(dir *node) *page {
	p := &page{dir: dir.number, after: strings.Clone(r.call.Name), limit: pageLimit(r.call.Limit)}
	p.namesAsOf.Store(uint64(r.namesAsOf(dir.number)))
	p.inodesAsOf.Store(uint64(r.asOf))
	inodes := r.readEntries(dir, p.limit)
	p.entries = make([]pageEntry, 0, len(inodes))
	out := beginReply(r.draft[:0])
	for i, entry := range r.listed {
		if out.full(i, r.call.Limit) {
			out.numbers(tagMore)
			p.next = slices.Clone(entry.text)
			break
		}
		if inodes[i].found != present && !r.prefetching {
			r.fail(corrupt("inode %d is listed, but missing", entry.inode))
		}
		if inodes[i].found != present || !inodes[i].current || r.err != nil {
			return nil
		}
		out.entry(entry.text, entry.inode, inodes[i].value)
		end := len(out.sections())
		p.entries = append(p.entries, pageEntry{inode: entry.inode, from: uint32(end - len(inodes[i].value)), to: uint32(end)})
	}
	if r.draft, p.sections = out.buffer, slices.Clone(out.sections()); r.err != nil {
		return nil
	}
	return p
}

// namesAsOf returns the tick from which on the names that r is about to read will
// be right. A prefetch sees none of those in the overlay.
func (r *reader) namesAsOf(dir uint64) tick {
	r.key = appendKey(r.key[:0], tableEntry, dir, "")
	if r.prefetching && r.m.overlay.mayHold(hashKey(r.key)) {
		return min(r.asOf, r.m.overlay.forgotten())
	}
	return r.asOf
}

// readEntries reads into r.listed up to limit entries, and one more if there is
// one. It returns the inodes of the former.
func (r *reader) readEntries(dir *node, limit int) []lookup {
	r.listed = r.listed[:0]
	for name, entry := range r.names(tableEntry, dir.number, r.call.Name, dir.decode().size) {
		r.values = append(r.values, name...)
		r.listed = append(r.listed, listedEntry{entryInode(entry), r.values[len(r.values)-len(name):]})
		if len(r.listed) > limit {
			break
		}
		r.want(tableInode, entryInode(entry), "")
	}
	return r.getWanted()
}
