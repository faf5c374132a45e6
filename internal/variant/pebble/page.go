package pebble

import (
	"encoding/binary"
	"sync"

	"ledgerline/meta"
)

const (
	// spareEntries beyond a List's limit show that there are more, and make up for
	// a few that were removed since the page was read.
	spareEntries = 3
	// maxOutdated is how many outdated records are patched before a page is read again.
	maxOutdated = 12
)

// A page is a stretch of a directory as the store had it, with the inodes' records,
// already encoded as a reply's sections. Prefetch makes pages and List copies
// them. They are never invalidated: List patches in the pending names, and the
// records that have changed.
type page struct {
	counter  uint64 // the entries follow every write up to this number
	copiedAt uint64 // the records' date, by the clock of revisions
	last     bool   // the directory ends with this page; if not, it has a section
	sections string // a record is empty if a pending change had removed its inode
}

// section is one entry of a page.
type section struct {
	encoded, name string
	inode         uint64
}

func (d *decoder) section() (s section) {
	all := d.rest
	d.byte()
	s.name, s.inode = d.bytes(), d.uint()
	d.bytes()
	s.encoded = all[:len(all)-len(d.rest)]
	return s
}

func appendSection(b []byte, name string, inode uint64, record string) []byte {
	return appendBytes(appendUints(appendBytes(append(b, tagEntry), name), inode), record)
}

// cachedPage returns the page after a name, if it follows every write to the
// directory up to a number.
func (t *tree) cachedPage(directory *inode, after string, counter uint64) (page, bool) {
	e, ok := t.pages.get(key{tableEntry, directory.number, after})
	if !ok {
		return page{}, false
	}
	p := decodePage(e.value)
	return p, p.counter >= min(directory.version, counter)
}

func decodePage(encoded string) page {
	d := decoder{encoded}
	counter, copiedAt := d.be64(), d.be64()
	end := len(d.rest) - 1
	return page{counter, copiedAt, d.rest[end] != 0, d.rest[:end]}
}

// pageBuilder is scratch space for reading one page.
type pageBuilder struct {
	names, encoded []byte
	nameEnds       []int
	inodes         gathering
}

var pageBuilders = sync.Pool{New: func() any { return new(pageBuilder) }}

// readPage reads the page after a name from the store, and caches it.
func (t *tree) readPage(directory *inode, after string, limit int) page {
	b := pageBuilders.Get().(*pageBuilder)
	defer pageBuilders.Put(b)
	b.encoded = binary.BigEndian.AppendUint64(b.encoded[:0], t.storedCounter.Load())
	b.encoded = binary.BigEndian.AppendUint64(b.encoded, t.revisions.clock.Load())
	k := key{tableEntry, directory.number, after}
	last := b.scan(t, k, limit+spareEntries)
	b.inodes.gather(t)
	if b.encode() && last {
		b.encoded = append(b.encoded, 1)
	} else {
		b.encoded = append(b.encoded, 0)
	}
	b.inodes.reset()
	return decodePage(t.pages.remember(k, entry{borrow(b.encoded), true}).value)
}

// scan reads at most limit entries, and reports whether those were all.
func (b *pageBuilder) scan(t *tree, after key, limit int) bool {
	b.names, b.nameEnds = b.names[:0], b.nameEnds[:0]
	b.inodes.reset()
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
		if len(b.encoded) > 2*meta.PageBytes {
			return false
		}
		b.encoded = appendSection(b.encoded, borrow(b.names[nameStart:nameEnd]), b.inodes.keys[i].number, b.inodes.entries[i].value)
		nameStart = nameEnd
	}
	return true
}

// prefetchPage leaves a page that List will have little to patch in.
func (t *tree) prefetchPage(c *meta.Call, directory *inode) {
	if directory.size == 0 {
		return
	}
	if p, ok := t.cachedPage(directory, c.Name, t.storedCounter.Load()); !ok || !t.prefetchPatches(p) {
		t.readPage(directory, c.Name, pageLimit(c))
	}
}

// prefetchPatches fetches a page's outdated records, unless they are too many.
func (t *tree) prefetchPatches(p page) bool {
	outdated := 0
	for d := (decoder{p.sections}); d.rest != "" && outdated <= maxOutdated; {
		if s := d.section(); t.revisions.changedSince(s.inode, p.copiedAt) {
			t.node(s.inode)
			outdated++
		}
	}
	return outdated <= maxOutdated
}
