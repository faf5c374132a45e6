package store

import (
	"bytes"
)

// pager gives a cursor the bodies of pages.
type pager interface {
	// page returns nil if it cannot give the page now. The cursor will
	// probably want about so many blocks from it on, and no page after last.
	page(a *area, page, last, blocks int) []byte
}

// Cursor visits the rows of a range in key order.
type Cursor struct {
	// Key is valid until the next call of Next, and so is Value if its table is packed. Any other lasts as long as the pager keeps its pages.
	Key, Value []byte

	pager pager
	// sections begins with the one that the lanes are in.
	sections      layout
	end           []byte
	expectedRows  int
	withDeletions bool
	// stalled says that the pager refused a page, which ends the visit.
	stalled bool

	// lanes are the section's pending rows, its overflow and its primary area.
	lanes    [3]lane
	unpacked []byte
}

// lane is a position in one of the parts of a section.
type lane struct {
	key, value []byte
	// atRow says that key and value are a row, as its page has it, and passed that the cursor has dealt with it.
	atRow, passed bool

	// rank is that of the next pending row. Those below warmed have been asked for.
	rank, warmed int

	area           *area
	next, lastPage int
	aheadBlocks    int
	body           []byte
	model          model
}

// open is given the sections from that of start on. It keeps end, which is nil if there is none.
func (c *Cursor) open(p pager, sections layout, start, end []byte, expectedRows int) {
	c.pager = p
	c.sections = sections
	c.end = end
	c.expectedRows = expectedRows
	c.stalled = false
	c.enter(start)
}

// Stalled reports whether the visit ended early, for lack of a page.
func (c *Cursor) Stalled() bool { return c.stalled }

// Close lets go of the layout, which would keep all its rows and outlines in memory. The cursor may be opened again.
func (c *Cursor) Close() {
	if c.pager != nil {
		*c = Cursor{lanes: [3]lane{1: {key: c.lanes[1].key}, 2: {key: c.lanes[2].key}}, unpacked: c.unpacked}
	}
}

func (c *Cursor) enter(start []byte) {
	s := &c.sections[0]
	c.lanes[0].rank, _ = s.pending.rank(start)
	c.lanes[0].warmed = 0
	c.step(0)
	c.seek(1, s.overflow, start)
	c.seek(2, s.primary, start)
}

// pagesOf returns the pages that can hold a range, and how many blocks of them about so many rows will take.
func (a *area) pagesOf(start, end []byte, rows int) (first, last, blocks int) {
	last = a.pages() - 1
	if end != nil {
		last = a.pageBelow(end)
	}
	return max(a.pageOf(start), 0), last, 2 + rows*a.pageBlocks/a.rows
}

// shareOf returns about how many of some rows of the section are in one of its areas.
func (s *section) shareOf(a *area, rows int) int {
	if a == s.overflow {
		// It seldom has more.
		return rows / 4
	}
	return rows
}

func (c *Cursor) seek(index int, a *area, start []byte) {
	l := &c.lanes[index]
	*l = lane{area: a, key: l.key}
	if a == nil {
		return
	}
	l.next, l.lastPage, l.aheadBlocks = a.pagesOf(start, c.end, c.sections[0].shareOf(a, c.expectedRows))
	c.step(index)
	for l.atRow && bytes.Compare(l.key, start) < 0 {
		c.step(index)
	}
}

func (c *Cursor) step(index int) {
	l := &c.lanes[index]
	l.passed = false
	if index == 0 {
		c.stepPending(l)
		return
	}
	turns := len(l.body) == 0 && l.next <= l.lastPage
	if turns {
		l.body = c.pager.page(l.area, l.next, l.lastPage, l.aheadBlocks)
		l.next++
		c.stalled = c.stalled || l.body == nil
	}
	l.atRow = len(l.body) > 0
	if !l.atRow {
		return
	}
	sharing, suffix, value, rest := splitRow(l.body)
	l.key = spell(l.key, sharing, suffix)
	l.value = value
	l.body = rest
	if turns {
		l.model.setPacked(l.area.columns, value)
	}
}

func (c *Cursor) stepPending(l *lane) {
	const warmAtOnce = 16
	rows := &c.sections[0].pending
	l.atRow = l.rank < len(rows.order)
	if !l.atRow {
		return
	}
	// Rows that are neighbours by key are far apart in the log.
	if l.rank >= l.warmed {
		l.warmed = min(l.rank+warmAtOnce, len(rows.order))
		for _, offset := range rows.order[l.rank:l.warmed] {
			rows.warm(offset)
		}
	}
	l.key, l.value = rows.row(l.rank)
	l.rank++
}

func (c *Cursor) valueOf(l *lane) []byte {
	if l.value == nil || l.area == nil || l.area.columns == nil {
		return l.value
	}
	if c.unpacked == nil {
		c.unpacked = []byte{}
	}
	c.unpacked = l.model.unpack(c.unpacked[:0], l.value)
	return c.unpacked
}

// Next moves to the next row, and reports whether there is one. It is not called again once there is none.
func (c *Cursor) Next() bool {
	for {
		least := c.passLeast()
		switch {
		case c.stalled:
			return false
		case least == nil && (len(c.sections) == 1 || c.beyond(c.sections[1].low)):
			return false
		case least == nil:
			c.sections = c.sections[1:]
			c.enter(c.sections[0].low)
		case c.beyond(least.key):
			return false
		case least.value != nil || c.withDeletions:
			c.Key = least.key
			c.Value = c.valueOf(least)
			return true
		}
	}
}

// passLeast returns the lane with the section's next row, and passes that row and those that it hides.
func (c *Cursor) passLeast() (least *lane) {
	var holders uint
	for i := range c.lanes {
		l := &c.lanes[i]
		if l.passed {
			c.step(i)
		}
		if !l.atRow {
			continue
		}
		order := -1
		if least != nil {
			order = bytes.Compare(l.key, least.key)
		}
		if order < 0 {
			least = l
			holders = 0
		}
		if order <= 0 {
			holders |= 1 << i
		}
	}
	for i := range c.lanes {
		c.lanes[i].passed = holders&(1<<i) != 0
	}
	return least
}

func (c *Cursor) beyond(key []byte) bool { return c.end != nil && bytes.Compare(key, c.end) >= 0 }

// sweep is the pager of a long visit. It always reads the disk, and keeps only the latest run of two areas.
type sweep struct {
	file *pageFile
	// runs has the most recently used first.
	runs [2]run
	err  error
}

// sweepBlocks is the most that a sweep reads at once.
const sweepBlocks = 256

func (s *sweep) page(a *area, page, last, blocks int) []byte {
	if s.runs[0].area != a {
		s.runs = [2]run{s.runs[1], s.runs[0]}
	}
	r := &s.runs[0]
	if s.err == nil && (r.area != a || page < r.first || page > r.last) {
		s.err = s.refill(r, a, page, last, blocks)
	}
	if s.err != nil {
		return nil
	}
	body, err := r.verify(page)
	s.err = err
	return body
}

func (s *sweep) refill(r *run, a *area, page, last, blocks int) error {
	buffer := r.buffer[:cap(r.buffer)]
	blocks = min(max(blocks, 2*len(buffer)/blockBytes), sweepBlocks)
	*r = a.runFrom(page, last, blocks)
	if len(buffer) < r.blocks()*blockBytes {
		buffer = s.file.reader.Buffer(r.blocks())
	}
	r.buffer = buffer[:r.blocks()*blockBytes]
	return s.file.read(s.file.appendReads(nil, a, a.firstBlock(page), r.buffer))
}
