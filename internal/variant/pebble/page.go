package pebble

import (
	"encoding/binary"
	"slices"
	"sync"

	"ledgerline/meta"
)

const (
	// spareEntries beyond a List's limit show that there are more, and make up for
	// a few that were removed since the page was read.
	spareEntries = 3
	// maxOutdated is how many outdated records are patched before a page is read again.
	maxOutdated = 12
	// The inodes of a directory with fewer entries mostly lie in a few blocks, and
	// those are read whenever one inode is missing. Caching them would only push out
	// records that save a read each.
	minScatteredEntries = 2048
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
	names, records, encoded []byte
	entries                 []listedEntry
	inodes                  []key
	missing                 []int // positions among the entries
}

type listedEntry struct {
	nameEnd int
	record  string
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
	b.gather(t, directory.size >= minScatteredEntries)
	if b.encode() && last {
		b.encoded = append(b.encoded, 1)
	} else {
		b.encoded = append(b.encoded, 0)
	}
	clear(b.entries) // or the pool would hold on to the cache's segments
	return decodePage(t.pages.remember(k, entry{borrow(b.encoded), true}).value)
}

// scan reads at most limit entries, and reports whether those were all.
func (b *pageBuilder) scan(t *tree, after key, limit int) bool {
	b.names, b.entries, b.inodes = b.names[:0], b.entries[:0], b.inodes[:0]
	t.scanStored(after, func(name, value string) bool {
		d := decoder{value}
		b.names = append(b.names, name...)
		b.entries = append(b.entries, listedEntry{nameEnd: len(b.names)})
		b.inodes = append(b.inodes, key{table: tableInode, number: d.uint()})
		return len(b.entries) < limit
	})
	return len(b.entries) < limit
}

// gather finds the entries' records, and may keep those that it reads in the cache.
func (b *pageBuilder) gather(t *tree, keep bool) {
	b.missing, b.records = b.missing[:0], b.records[:0]
	for i, k := range b.inodes {
		if i%touchBatch == 0 {
			t.cache.touch(b.inodes[i:min(i+touchBatch, len(b.inodes))])
		}
		e, ok := t.cache.get(k)
		if b.entries[i].record = e.value; !ok {
			b.missing = append(b.missing, i)
		}
	}
	// Neighbours share a block.
	slices.SortFunc(b.missing, func(i, j int) int { return int(b.inodes[i].number - b.inodes[j].number) })
	for _, i := range b.missing {
		if keep {
			b.entries[i].record = t.fetch(b.inodes[i]).value
			continue
		}
		throw(t.store.get(b.inodes[i], func(stored entry) {
			b.records = append(b.records, stored.value...)
			b.entries[i].record = borrow(b.records[len(b.records)-len(stored.value):])
		}))
	}
}

// encode appends the sections that could fit in a reply, and reports whether all did.
func (b *pageBuilder) encode() bool {
	nameStart := 0
	for i, e := range b.entries {
		if len(b.encoded) > 2*meta.PageBytes {
			return false
		}
		b.encoded = appendSection(b.encoded, borrow(b.names[nameStart:e.nameEnd]), b.inodes[i].number, e.record)
		nameStart = e.nameEnd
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
