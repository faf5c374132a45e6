package sqlite

import (
	"bytes"
	"encoding/binary"

	"ledgerline/meta"
)

// spareNames is how many names a page knows beyond its limit, so that it can lose
// a few without the store being asked again.
const spareNames = 6

// page is the sections of a List's reply. The machine caches pages, and its log
// of touches tells which of their parts still hold.
type page struct {
	// pins has two: one that the names were true at, and one for the inode records.
	// They are raised in place whenever the page is found to hold.
	pins []byte
	// complete says that no name follows those of the sections and of later.
	complete bool
	inodes   []byte  // the low four bytes of each entry's inode, to check them quickly
	later    decoder // the names that follow, in the form that names gives
	sections decoder
	taken    pageEntry // by skipTo
}

func decodePage(d decoder) page {
	return page{pins: d.take(16), complete: d.byte() != 0, inodes: d.bytes(), later: d.bytes(), sections: d.bytes()}
}

func (e encoder) page(namesAt, recordsAt uint64, p *page) encoder {
	var complete byte
	if p.complete {
		complete = 1
	}
	return e.be64(namesAt).be64(recordsAt).byte(complete).bytes(p.inodes).bytes(p.later).bytes(p.sections)
}

func (p *page) exists() bool      { return p.pins != nil }
func (p *page) namesAt() uint64   { return binary.BigEndian.Uint64(p.pins) }
func (p *page) recordsAt() uint64 { return binary.BigEndian.Uint64(p.pins[8:]) }

func (p *page) confirmNames(pin uint64) { binary.BigEndian.PutUint64(p.pins, max(pin, p.namesAt())) }
func (p *page) confirmRecords(pin uint64) {
	binary.BigEndian.PutUint64(p.pins[8:], max(pin, p.recordsAt()))
}

// hasRecords reports whether the inode records still hold.
func (p *page) hasRecords(touches *changeLog) bool {
	pin := p.recordsAt()
	if touches.quietSince(pin) {
		return true
	}
	for rest := p.inodes; len(rest) > 0; rest = rest[4:] {
		if touches.changedSince(uint64(binary.LittleEndian.Uint32(rest)), pin) {
			return false
		}
	}
	return true
}

// covers reports whether a name after the page's start would be among its names.
func (p *page) covers(name string) bool {
	for later := p.later; len(later) > 0; later.uint() {
		if name <= string(later.bytes()) {
			return true
		}
	}
	return p.complete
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

// skipTo takes the entries up to a name, and returns the last that it has taken.
func (p *page) skipTo(name []byte) *pageEntry {
	for p.hasEntry() && bytes.Compare(p.taken.name, name) < 0 {
		p.taken = p.takeEntry()
	}
	return &p.taken
}

// eachName yields the page's names and their inodes.
func (p page) eachName(yield func(name []byte, inode uint64) bool) {
	for p.hasEntry() {
		if e := p.takeEntry(); !yield(e.name, e.inode) {
			return
		}
	}
	for len(p.later) > 0 && yield(p.later.bytes(), p.later.uint()) {
	}
}

// isFull reports whether a reply with these sections is PageBytes long.
func isFull(sections []byte) bool { return 1+len(sections) >= meta.PageBytes }
