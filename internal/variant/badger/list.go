package badger

import (
	"bytes"
	"cmp"
	"strings"

	"ledgerline/meta"
)

// spareEntries are listed beyond a page, in case some have been removed since.
const spareEntries = 3

// listing is the first entries that the store had in a directory above a name,
// as the sections of a reply.
type listing struct {
	dir      uint64
	after    string
	sections []byte
	entries  []listed
	complete bool // the directory had no more
}

// listed is an entry's inode, and where its bytes end.
type listed struct {
	inode uint64
	end   int
}

// listingDraft is the buffers in which listings are made.
type listingDraft struct {
	names    []byte // back to back
	entries  []listed
	sections encoder
}

func pageLimit(c *meta.Call) int { return cmp.Or(int(c.Limit), meta.MaxList) }

func checkListable(c *meta.Call, dir *inode) meta.Code {
	return cmp.Or(unless(dir.isDirectory(), meta.NotDirectory), unless(dir.allow(&c.Caller, mayRead|maySearch), meta.AccessDenied))
}

func entrySection(e encoder, name []byte, inode uint64, record []byte) encoder {
	return e.byte(entryTag).bytes(name).uint(inode).bytes(record)
}

// list gathers the names first, so that their inodes can be fetched together.
func (p *prefetcher) list(c *meta.Call, dir uint64) *listing {
	l, d := &listing{dir: dir, after: strings.Clone(c.Name), complete: true}, &p.listing
	d.names, d.entries, d.sections = d.names[:0], d.entries[:0], d.sections[:0]
	p.names(entryTable, dir, successor(c.Name), func(name, value []byte) bool {
		if l.complete = len(d.entries) < pageLimit(c)+spareEntries; l.complete {
			d.names = append(d.names, name...)
			entry := decoder(value)
			d.entries = append(d.entries, listed{entry.uint(), len(d.names)})
		}
		return l.complete
	})
	for _, e := range d.entries {
		p.want(inodeTable, e.inode, nil)
	}
	records := p.lookUpWanted()
	l.entries = make([]listed, 0, len(d.entries))
	nameStart := 0
	for i, e := range d.entries {
		record := records[i].value
		if record == nil || len(d.sections) > meta.PageBytes {
			l.complete = false
			break
		}
		d.sections, nameStart = entrySection(d.sections, d.names[nameStart:e.end], e.inode, record), e.end
		l.entries = append(l.entries, listed{e.inode, len(d.sections)})
	}
	l.sections = bytes.Clone(d.sections)
	return l
}

// pager writes the reply to a List.
type pager struct {
	*view
	entriesLeft int
	full        int // the length of reply at which to stop
}

// admit reports whether another entry fits, and otherwise ends the reply.
func (p *pager) admit() bool {
	if p.entriesLeft--; p.entriesLeft < 0 || len(p.reply) >= p.full {
		p.reply = p.reply.byte(moreTag)
		return false
	}
	return true
}

func (p *pager) add(name []byte, inode uint64) (admitted bool) {
	if admitted = p.admit(); admitted {
		record, _ := p.requireRecord(inode)
		p.reply = entrySection(p.reply, name, inode, record)
	}
	return admitted
}

func (p *pager) addEntry(name, value []byte) bool {
	entry := decoder(value)
	return p.add(name, entry.uint())
}

func (v *view) list(c *meta.Call, dir *inode) meta.Code {
	if code := checkListable(c, dir); code != meta.OK {
		return code
	}
	p, after := pager{v, pageLimit(c), len(v.reply) - 1 + meta.PageBytes}, c.Name
	if first, skipped := v.skipGap(dir.number, after); skipped {
		p.addRest(dir.number, first)
		return meta.OK
	}
	// The overlay must still have every name that has changed since the listing.
	if l := v.hint.listing.Load(); l != nil && l.dir == dir.number && l.after == after &&
		(v.isHintRecent() || v.isAsHinted(l.dir)) {
		last, done := p.addListing(l)
		if done {
			return meta.OK
		}
		after = max(after, string(last))
	}
	p.addRest(dir.number, successor(after))
	return meta.OK
}

func (p pager) addRest(dir uint64, from string) { p.names(entryTable, dir, from, p.addEntry) }

// addListing adds a listing's entries as they now are. Unless that ends the
// reply, it returns the last name that the listing covers.
func (p *pager) addListing(l *listing) (last []byte, done bool) {
	var changed *changeNode
	if !p.isAsHinted(l.dir) {
		changed = p.overlay.firstName(p.keyOf(entryTable, l.dir, l.after).byte(0))
	}
	for _, e := range l.entries {
		p.touched += *p.overlay.written.of(e.inode)
	}
	start := 0
	for _, e := range l.entries {
		section := l.sections[start:e.end]
		fields := decoder(section[1:])
		start, last = e.end, fields.bytes()
		shadowed := false
		for ; changed != nil && bytes.Compare(changed.name, last) <= 0; changed = changed.next() {
			if shadowed = bytes.Equal(changed.name, last); !p.addChanged(changed) {
				return nil, true
			}
		}
		if !shadowed && !p.addListed(last, e.inode, section) {
			return nil, true
		}
	}
	for l.complete && changed != nil && p.addChanged(changed) {
		changed = changed.next()
	}
	return last, l.complete
}

func (p *pager) addChanged(node *changeNode) bool {
	return node.value.deleted || p.addEntry(node.name, node.value.value)
}

func (p *pager) addListed(name []byte, inode uint64, section []byte) (admitted bool) {
	if !p.isAsHinted(inode) {
		return p.add(name, inode)
	}
	if admitted = p.admit(); admitted {
		p.reply = append(p.reply, section...)
	}
	return admitted
}
