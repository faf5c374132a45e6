package pebble

import (
	"encoding/binary"
	"sort"
	"sync"

	"ledgerline/meta"
)

const (
	// spareEntries beyond a List's limit show that there are more, and make up for
	// a few that were removed since the page was read.
	spareEntries = 3
	// maxOutdated is how many outdated records Prefetch leaves for List to patch.
	maxOutdated = 2

	// A page's index has, for each section, its inode (8 bytes) and its end (4).
	indexedSectionBytes = 12
)

// A page is a stretch of a directory as the store had it, with the inodes' records,
// already encoded as a reply's sections. Prefetch makes pages and List copies
// them. They are never invalidated: List patches in the pending names, and the
// records that have changed.
type page struct {
	counter  uint64 // the entries follow every write up to this number
	copiedAt uint64 // the records' date, by the clock of revisions
	last     bool   // the directory ends with this page; if not, it has a section
	index    string
	sections string // a record is empty if a pending change had removed its inode
}

func (p *page) append(b []byte) []byte {
	var last uint64
	if p.last {
		last = 1
	}
	return append(appendBytes(appendUints(b, p.counter, p.copiedAt, last), p.index), p.sections...)
}

func decodePage(encoded string) page {
	d := decoder{encoded}
	return page{d.uint(), d.uint(), d.uint() != 0, d.bytes(), d.rest}
}

func (p *page) len() int { return len(p.index) / indexedSectionBytes }

func (p *page) inode(i int) uint64 {
	return binary.LittleEndian.Uint64([]byte(p.index[i*indexedSectionBytes:][:8]))
}

// start is the offset of section i, or the end of the last.
func (p *page) start(i int) uint32 {
	if i == 0 {
		return 0
	}
	return binary.LittleEndian.Uint32([]byte(p.index[i*indexedSectionBytes-4:][:4]))
}

func (p *page) section(i int) string { return p.sections[p.start(i):p.start(i+1)] }

func (p *page) name(i int) string {
	d := decoder{p.sections[p.start(i)+1:]}
	return d.bytes()
}

// countBelow returns how many of the page's names are below one.
func (p *page) countBelow(name string) int {
	if n := p.len(); n == 0 || p.name(n-1) < name {
		return n
	}
	return sort.Search(p.len(), func(i int) bool { return p.name(i) >= name })
}

func appendSection(b []byte, name string, inode uint64, record string) []byte {
	return appendBytes(appendUints(appendBytes(append(b, tagEntry), name), inode), record)
}

// cachedPage returns the page after a name, if it follows every write to the
// directory up to a number. It warms the revisions of the page's inodes.
func (t *tree) cachedPage(directory *inode, after string, counter uint64) (page, bool) {
	it := t.pages.get(key{tableEntry, directory.number, after})
	if it == nil {
		return page{}, false
	}
	p := decodePage(it.value())
	if p.counter < min(directory.version, counter) {
		return page{}, false
	}
	hintString(p.index)
	for i := range p.len() {
		hint(t.revisions.slot(p.inode(i)))
	}
	return p, true
}

// pageBuilder is scratch space for making one page.
type pageBuilder struct {
	names, index, sections, encoded []byte
	nameEnds, outdated              []int
	inodes                          gathering
}

var pageBuilders = sync.Pool{New: func() any { return new(pageBuilder) }}

func newPageBuilder() *pageBuilder {
	b := pageBuilders.Get().(*pageBuilder)
	b.names, b.index, b.sections = b.names[:0], b.index[:0], b.sections[:0]
	b.nameEnds, b.outdated = b.nameEnds[:0], b.outdated[:0]
	return b
}

func (b *pageBuilder) close() {
	b.inodes.reset()
	pageBuilders.Put(b)
}

// endSection indexes the section that was just appended.
func (b *pageBuilder) endSection(inode uint64) {
	b.index = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(b.index, inode), uint32(len(b.sections)))
}

// finish gives a page the builder's sections, and caches it.
func (b *pageBuilder) finish(t *tree, k key, p page) page {
	p.index, p.sections = borrow(b.index), borrow(b.sections)
	b.encoded = p.append(b.encoded[:0])
	return decodePage(t.pages.put(k, b.encoded).value())
}

// readPage reads the page after a name from the store, and caches it.
func (t *tree) readPage(directory *inode, after string, limit int) page {
	b := newPageBuilder()
	defer b.close()
	k, p := key{tableEntry, directory.number, after}, page{counter: t.storedCounter.Load(), copiedAt: t.revisions.clock.Load()}
	scannedAll := b.scan(t, k, limit+spareEntries)
	b.inodes.gather(t)
	p.last = b.encode() && scannedAll
	return b.finish(t, k, p)
}

// scan reads at most limit entries, and reports whether those were all.
func (b *pageBuilder) scan(t *tree, after key, limit int) bool {
	t.store.scanOwner(after, func(name, value string) bool {
		b.names = append(b.names, name...)
		b.nameEnds = append(b.nameEnds, len(b.names))
		b.inodes.want(inodeKeyOf(value), keepNothing)
		return len(b.nameEnds) < limit
	})
	return len(b.nameEnds) < limit
}

// encode appends the sections that could fit in a reply, and reports whether all did.
func (b *pageBuilder) encode() bool {
	nameStart := 0
	for i, nameEnd := range b.nameEnds {
		if len(b.sections) > 2*meta.PageBytes {
			return false
		}
		inode := b.inodes.keys[i].number
		b.sections = appendSection(b.sections, borrow(b.names[nameStart:nameEnd]), inode, b.inodes.entries[i].value)
		b.endSection(inode)
		nameStart = nameEnd
	}
	return true
}

// prefetchPage leaves a page that List will have little to patch in.
func (t *tree) prefetchPage(c *meta.Call, directory *inode) {
	if directory.size == 0 {
		return
	}
	if p, ok := t.cachedPage(directory, c.Name, t.storedCounter.Load()); ok {
		t.refreshPage(key{tableEntry, directory.number, c.Name}, p)
	} else {
		t.readPage(directory, c.Name, pageLimit(c))
	}
}

// refreshPage fetches a page's outdated records. Unless they are few, it caches a page
// that has them.
func (t *tree) refreshPage(k key, p page) {
	b := newPageBuilder()
	defer b.close()
	fresh := page{counter: p.counter, copiedAt: t.revisions.clock.Load()}
	for i := range p.len() {
		if t.revisions.changedSince(p.inode(i), p.copiedAt) {
			b.outdated = append(b.outdated, i)
			b.inodes.want(key{table: tableInode, number: p.inode(i)}, keepAll)
		}
	}
	if b.inodes.gather(t); len(b.outdated) <= maxOutdated {
		return
	}
	i := 0
	for patched := 0; i < p.len() && len(b.sections) <= 2*meta.PageBytes; i++ {
		if patched < len(b.outdated) && b.outdated[patched] == i {
			b.sections = appendSection(b.sections, p.name(i), p.inode(i), b.inodes.entries[patched].value)
			patched++
		} else {
			b.sections = append(b.sections, p.section(i)...)
		}
		b.endSection(p.inode(i))
	}
	fresh.last = p.last && i == p.len()
	b.finish(t, k, fresh)
}
