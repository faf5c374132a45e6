package client

import (
	"slices"
	"strings"
	"time"

	"ledgerline/meta"
)

const (
	// maxCachedEntries take about 100 MB.
	maxCachedEntries = 1 << 18
	// A smallDirectory is listed whole when one of its names is wanted.
	smallDirectory = 256
	// endMargin is how far this machine's clock may be behind the cell's before an end that the cell has left is shown.
	endMargin = time.Minute
)

// directoryID has the cell, because each has a root of the same number.
type directoryID struct {
	cell  int
	inode uint64
}

func directoryOf(inode uint64) directoryID {
	return directoryID{meta.CellOf(inode), max(inode, meta.Root)}
}

// cachedDirectory is a cache lease, with what is known of all that it covers. Its cache's lock guards it.
//
// All of that has been true, without a break, since it was read. So it is forgotten, for good, before the lease is released.
type cachedDirectory struct {
	directoryID
	cache *Cache
	// lease is 0 until granted is closed. It is sure to last until a time of the leaseClock.
	lease   uint64
	granted chan struct{}
	until   time.Duration
	// caller is who the client was when it asked for the lease. What it may see, and is shown, depends on that.
	caller *meta.Caller
	// link is the one that will bring its recall.
	link *link
	// writing says that a write which gives up the lease is on its way. Nothing is answered or learnt meanwhile.
	writing bool
	// hits counts the answers and fills that it has had a part in since its grant or renewal.
	hits int
	// walked says that its names have been asked for, as by a program that goes on to each of its subdirectories.
	walked bool

	attr    meta.Attr
	inVault bool
	entries map[string]cachedEntry
	// covered has the name of each file whose entry has attributes.
	covered map[uint64]string
	// names are the directory's first, in order, and all of them if it is complete. Each has an entry.
	names    []string
	complete bool
}

// cachedEntry has inode 0 for a name that is absent, and attributes only if the lease covers them.
type cachedEntry struct {
	inode uint64
	kind  meta.Type
	attr  *meta.Attr
}

// ownCopy shares no memory with a frame or a caller, and leaves out what no lease covers.
func ownCopy(attr *meta.Attr) meta.Attr {
	own := *attr
	own.Locator = strings.Clone(attr.Locator)
	own.Text = strings.Clone(attr.Text)
	own.Holds = nil
	for _, hold := range attr.Holds {
		own.Holds = append(own.Holds, strings.Clone(hold))
	}
	own.Watched = false
	return own
}

func (d *cachedDirectory) covers(attr *meta.Attr) bool {
	return attr.Type != meta.TypeDirectory && attr.Nlink == 1 && (!d.inVault || isFarFromItsEnd(attr))
}

// isFarFromItsEnd is for a file in a vault. When the end that it shows has passed, the cell may show
// a later one without any write (spec/SPEC.md §11). A wrong clock never makes the cache show an end that is past by that clock.
func isFarFromItsEnd(attr *meta.Attr) bool {
	return attr.RetainMode != 0 && attr.RetainUntil > time.Now().Add(endMargin).UnixNano()
}

func (d *cachedDirectory) listedThrough() string {
	if len(d.names) == 0 {
		return ""
	}
	return d.names[len(d.names)-1]
}

func (d *cachedDirectory) isListed(name string) bool { return d.complete || name <= d.listedThrough() }

func (d *cachedDirectory) entry(name string) (e cachedEntry, known bool) {
	e, known = d.entries[name]
	if e.attr != nil && !d.covers(e.attr) {
		e.attr = nil
	}
	return e, known || d.isListed(name)
}

// learn takes what a name leads to now, which is nothing if attr is nil.
func (d *cachedDirectory) learn(name string, attr *meta.Attr) {
	name = strings.Clone(name)
	isListed := d.isListed(name)
	at, wasNamed := slices.BinarySearch(d.names, name)
	d.cache.entries -= len(d.entries)
	delete(d.covered, d.entries[name].inode)
	switch {
	case attr == nil && isListed:
		delete(d.entries, name)
	case attr == nil:
		d.entries[name] = cachedEntry{}
	case d.covers(attr):
		d.entries[name] = cachedEntry{attr.Inode, attr.Type, new(ownCopy(attr))}
		d.covered[attr.Inode] = name
	default:
		d.entries[name] = cachedEntry{inode: attr.Inode, kind: attr.Type}
	}
	d.cache.entries += len(d.entries)
	switch {
	case attr == nil && wasNamed:
		d.names = slices.Delete(d.names, at, at+1)
	case attr != nil && isListed && !wasNamed:
		d.names = slices.Insert(d.names, at, name)
	}
}

// learnPage takes the reply to a List that began after a name.
func (d *cachedDirectory) learnPage(after string, reply *meta.Reply) {
	if after != d.listedThrough() || d.complete {
		return // another reader was quicker
	}
	for name, attr := range reply.Page.All() {
		d.names = append(d.names, strings.Clone(name))
		d.learn(name, attr)
	}
	d.complete = !reply.More
}

// forgetEntries leaves only the lease and the directory's own attributes.
func (d *cachedDirectory) forgetEntries() {
	d.cache.entries -= len(d.entries)
	d.entries = map[string]cachedEntry{}
	d.covered = map[uint64]string{}
	d.names = nil
	d.complete = d.attr.Size == 0
}

// page answers a List with names, numbers and types, or returns nil if too little is known.
func (d *cachedDirectory) page(after string, limit int) *meta.Reply {
	at, found := slices.BinarySearch(d.names, after)
	if found {
		at++
	}
	rest := d.names[at:]
	if len(rest) == 0 && !d.complete {
		return nil
	}
	entries := make([]meta.Entry, min(len(rest), limit))
	for i := range entries {
		e := d.entries[rest[i]]
		entries[i] = meta.Entry{Name: rest[i], Attr: meta.Attr{Inode: e.inode, Type: e.kind}}
	}
	return &meta.Reply{Page: meta.PageOf(entries), More: len(rest) > limit || !d.complete}
}
