package store

import (
	"encoding/binary"
	"slices"
)

type areaID uint64

// area is a run of pages in key order, followed on disk by one more that holds their outline.
// It never changes once it is in a section. A nil area has no rows.
type area struct {
	id   areaID
	rows int
	// pageBlocks counts the blocks of the rows' pages, and blocks those of the outline too.
	pageBlocks int
	blocks     int
	// extents says where the blocks are, extentBlocks at a time.
	extents []extent
	// skippedBlocks is where it begins in the first extent. Only copies share extents.
	skippedBlocks int
	// tier is 0, or an overflow's position in its section from 1, which never changes.
	tier int

	form
	outline
	// lastKey is nil if it is not known. It is not kept on disk.
	lastKey []byte
	// resident, unless nil, is a copy of the rows' pages.
	resident []byte
}

// outline is what memory holds of every area: enough to name the one page that can have a key.
type outline struct {
	// marks has two uint32 for each page and for the end: its first block, and where its fence begins.
	marks []byte
	// fences holds, for each page, a short key that is above those of all earlier pages and above none of its own.
	fences []byte
	filter filter
	// guide is to the fences, and is not kept on disk.
	guide guide
}

const markBytes = 8

func (o *outline) pages() int { return len(o.marks)/markBytes - 1 }

func (o *outline) firstBlock(page int) int {
	return int(binary.LittleEndian.Uint32(o.marks[page*markBytes:]))
}

func (o *outline) fence(page int) []byte {
	marks := o.marks[page*markBytes:]
	return o.fences[binary.LittleEndian.Uint32(marks[4:]):binary.LittleEndian.Uint32(marks[markBytes+4:])]
}

func (o *outline) mark(block int) {
	o.marks = binary.LittleEndian.AppendUint32(o.marks, uint32(block))
	o.marks = binary.LittleEndian.AppendUint32(o.marks, uint32(len(o.fences)))
}

// pageOf returns the only page that can hold a key, or -1 if it is below them all.
func (o *outline) pageOf(key []byte) int {
	page, begins := o.guide.rank(key, o.fence)
	if begins {
		return page
	}
	return page - 1
}

// pageBelow returns the last page that can hold a key below end, or -1.
func (o *outline) pageBelow(end []byte) int {
	page, _ := o.guide.rank(end, o.fence)
	return page - 1
}

func (o *outline) appendTo(body []byte) []byte {
	body = binary.LittleEndian.AppendUint32(body, uint32(len(o.marks)))
	body = binary.LittleEndian.AppendUint32(body, uint32(len(o.fences)))
	body = append(body, o.marks...)
	body = append(body, o.fences...)
	return append(body, o.filter...)
}

// parseOutline copies what it keeps.
func parseOutline(body []byte) outline {
	marksBytes := binary.LittleEndian.Uint32(body)
	fencesBytes := binary.LittleEndian.Uint32(body[4:])
	body = body[8:]
	o := outline{
		marks:  slices.Clone(body[:marksBytes]),
		fences: slices.Clone(body[marksBytes:][:fencesBytes]),
		filter: slices.Clone(body[marksBytes+fencesBytes:]),
	}
	o.guide.cover(o.fence(0), o.fence(o.pages()-1))
	o.guide.derive(o.pages(), o.fence)
	return o
}

func (a *area) outlineID() pageID { return pageID{a.id, -1} }

func (a *area) rowCount() int {
	if a == nil {
		return 0
	}
	return a.rows
}

func (a *area) bytes() int {
	if a == nil {
		return 0
	}
	return a.pageBlocks * blockBytes
}

// run is some consecutive pages of an area, and the memory that they are read into.
type run struct {
	area        *area
	first, last int
	buffer      []byte
}

func (r *run) blocks() int { return r.area.firstBlock(r.last+1) - r.area.firstBlock(r.first) }

func (r *run) verify(page int) ([]byte, error) {
	origin := r.area.firstBlock(r.first)
	from := r.area.firstBlock(page) - origin
	to := r.area.firstBlock(page+1) - origin
	return pageID{r.area.id, page}.verify(r.buffer[from*blockBytes : to*blockBytes])
}

// runFrom begins at a page, and goes on to last or as far as fits in so many blocks.
func (a *area) runFrom(page, last, blocks int) run {
	r := run{area: a, first: page, last: page}
	for r.last < last && a.firstBlock(r.last+2)-a.firstBlock(page) <= blocks {
		r.last++
	}
	return r
}
