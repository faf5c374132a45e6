package pebble

import (
	"slices"
	"sync"

	"ledgerline/meta"
)

// tablePage is no table of the state. Under it the cache keeps the names and
// inode numbers of recent listings, by directory and cursor. A page is led by its
// limit and the directory's version, which every change to an entry moves, so
// pages need no invalidation.
const tablePage = 'p'

// listing is scratch space for one List.
type listing struct {
	page    []byte
	entries []listedEntry
	inodes  []key
	missing []uint64
}

type listedEntry struct {
	name   string
	inode  uint64
	record string // empty if the cache lacked it
}

var listings = sync.Pool{New: func() any { return new(listing) }}

// list appends the sections of a List to a reply that so far is its code.
func (t *tree) list(c *meta.Call, n *node, reply []byte) ([]byte, meta.Code) {
	if !n.isDirectory() {
		return reply, meta.NotDirectory
	}
	if !n.allows(&c.Caller, mayRead|maySearch) {
		return reply, meta.AccessDenied
	}
	directory := n.decode()
	if directory.size == 0 {
		return reply, meta.OK
	}
	l := listings.Get().(*listing)
	defer listings.Put(l)
	page, ok := t.cachedPage(c, &directory)
	if !ok {
		page = l.buildPage(c, &directory, t.scan)
		t.rememberPage(c, &directory, l)
	}
	more, full := t.gather(l, page, pageLimit(c)), fullLength(reply)
	for _, e := range l.entries {
		if len(reply) >= full {
			more = true
			break
		}
		if e.record == "" {
			e.record = t.linkedNode(e.inode).record
		}
		reply = appendBytes(appendUints(appendBytes(append(reply, tagEntry), e.name), e.inode), e.record)
	}
	if more {
		reply = append(reply, tagMore)
	}
	return reply, meta.OK
}

func (t *tree) cachedPage(c *meta.Call, directory *inode) (page string, ok bool) {
	e, ok := t.cache.get(key{tablePage, directory.number, c.Name})
	d := decoder{e.value}
	ok = ok && d.uint() == directory.version && d.uint() == uint64(c.Limit)
	return d.rest, ok
}

// buildPage reads a page into l, with one entry beyond the limit if there is one.
// It returns the page without its header.
func (l *listing) buildPage(c *meta.Call, directory *inode, scan scanFunc) string {
	l.page = appendUints(l.page[:0], directory.version, uint64(c.Limit))
	header, room := len(l.page), min(pageLimit(c)+1, int(directory.size))
	scan(key{tableEntry, directory.number, c.Name}, func(name, value string) bool {
		l.page = append(appendBytes(l.page, name), value[:len(value)-1]...) // all but the type
		room--
		return room > 0
	})
	return borrow(l.page[header:])
}

func (t *tree) rememberPage(c *meta.Call, directory *inode, l *listing) {
	t.cache.remember(key{tablePage, directory.number, c.Name}, entry{borrow(l.page), true})
}

// gather decodes a page into l.entries, and fetches the inodes that the cache
// lacks. It reports whether the page goes beyond the limit.
func (t *tree) gather(l *listing, page string, limit int) (more bool) {
	l.entries, l.inodes, l.missing = l.entries[:0], l.inodes[:0], l.missing[:0]
	d := decoder{page}
	for d.rest != "" && len(l.entries) < limit {
		l.entries = append(l.entries, listedEntry{name: d.bytes(), inode: d.uint()})
		l.inodes = append(l.inodes, key{table: tableInode, number: l.entries[len(l.entries)-1].inode})
	}
	for i, k := range l.inodes {
		if i%touchBatch == 0 {
			t.cache.touch(l.inodes[i:min(i+touchBatch, len(l.inodes))])
		}
		e, ok := t.cache.get(k)
		if l.entries[i].record = e.value; !ok {
			l.missing = append(l.missing, k.number)
		}
	}
	slices.Sort(l.missing) // neighbours share a block
	for _, number := range l.missing {
		t.fetch(key{table: tableInode, number: number})
	}
	return d.rest != ""
}

// prefetchList fetches the inodes of a listing as the store has it. The inodes of
// a page that is still cached most likely are, too.
func (t *tree) prefetchList(c *meta.Call, directory *inode) {
	if directory.size == 0 {
		return
	}
	if _, ok := t.cache.get(key{tablePage, directory.number, c.Name}); ok {
		return
	}
	l := listings.Get().(*listing)
	defer listings.Put(l)
	// If this version is stored, the store has exactly its entries, or else those of
	// a later version, and then no List will ask for this one.
	isStored := directory.version <= t.storedCounter.Load()
	t.gather(l, l.buildPage(c, directory, t.scanStored), pageLimit(c))
	if isStored {
		t.rememberPage(c, directory, l)
	}
}
