package store

import (
	"bytes"
	"slices"

	"ledgerline/internal/variant/isam/warm"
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

	// lanes are the two orders of the section's pending rows, and then the areas that are searched.
	lanes []lane
	// leader, unless nil, is the lane of the present row. Its rows below rival are the cursor's next, and all are if that is nil.
	leader *lane
	rival  []byte
	unpacker
}

// lane is a position in one of the parts of a section.
type lane struct {
	key, value []byte
	// atRow says that key and value are a row, as its page has it.
	atRow bool

	// offsets are those of the pending rows that are left.
	offsets []uint32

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
	if c.pager == nil {
		return
	}
	c.clearLanes()
	*c = Cursor{lanes: c.lanes, unpacker: c.unpacker}
}

// pendingLanes point into the pending rows, where the others spell their keys in buffers of their own.
const pendingLanes = 2

func (c *Cursor) clearLanes() {
	for i := range c.lanes {
		key := c.lanes[i].key
		c.lanes[i] = lane{}
		if i >= pendingLanes {
			c.lanes[i].key = key
		}
	}
}

func (c *Cursor) enter(start []byte) {
	s := c.sections[0]
	c.leader = nil
	s.warmRange(start)
	count := pendingLanes + s.tiers + 1
	if count < len(c.lanes) {
		c.clearLanes()
	}
	c.lanes = slices.Grow(c.lanes, max(count-len(c.lanes), 0))[:count]
	for i, o := range s.pending.orders() {
		c.lanes[i].offsets = s.pending.between(o, start, c.end)
	}
	for i, a := range s.overflows[:s.tiers] {
		c.seek(&c.lanes[count-2-i], a, start)
	}
	c.seek(&c.lanes[count-1], s.primary, start)
	c.step(&c.lanes[0])
	c.step(&c.lanes[1])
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
	if a != s.primary {
		// It seldom has more.
		return rows / 4
	}
	return rows
}

func (c *Cursor) seek(l *lane, a *area, start []byte) {
	l.area, l.body, l.atRow = a, nil, false
	if a == nil {
		return
	}
	l.next, l.lastPage, l.aheadBlocks = a.pagesOf(start, c.end, c.sections[0].shareOf(a, c.expectedRows))
	c.step(l)
	for l.atRow && bytes.Compare(l.key, start) < 0 {
		if a.filtered {
			// These are below start too, and the row after them takes nothing from their keys that this one lacks.
			l.body = skipRows(l.body, commonPrefix(l.key, start))
		}
		c.step(l)
	}
}

func (c *Cursor) step(l *lane) {
	if l.area == nil {
		c.stepPending(l)
		return
	}
	turns := len(l.body) == 0 && l.next <= l.lastPage
	if turns {
		l.body = c.pager.page(l.area, l.next, l.lastPage, l.aheadBlocks)
		warm.Slice(l.body)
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
	l.atRow = len(l.offsets) > 0
	if l.atRow {
		rows := &c.sections[0].pending
		rows.warmAhead(l.offsets)
		l.key, l.value = rows.rowAt(l.offsets[0])
		l.offsets = l.offsets[1:]
	}
}

// packing returns the model against which the value is packed, or nil.
func (l *lane) packing() *model {
	if l.area == nil || l.area.columns == nil {
		return nil
	}
	return &l.model
}

// Next moves to the next row, and reports whether there is one. It is not called again once there is none.
func (c *Cursor) Next() bool {
	more := c.move()
	if more {
		c.Key = c.leader.key
		c.Value = c.unpack(c.leader.value, c.leader.packing())
	}
	return more
}

// move is Next for a caller who takes the row from the leader.
func (c *Cursor) move() bool {
	for {
		c.advance()
		switch l := c.leader; {
		case c.stalled:
			return false
		case l == nil && (len(c.sections) == 1 || c.beyond(c.sections[1].low)):
			return false
		case l == nil:
			c.sections = c.sections[1:]
			c.enter(c.sections[0].low)
		case l.value != nil || c.withDeletions:
			return true
		}
	}
}

// advance leaves no leader if the section has no more of the range.
func (c *Cursor) advance() {
	if c.leader != nil {
		c.step(c.leader)
		if c.isBelowRival(c.leader) {
			return
		}
	}
	c.elect()
}

func (c *Cursor) isBelowRival(l *lane) bool {
	return l.atRow && (c.rival == nil || bytes.Compare(l.key, c.rival) < 0)
}

// elect finds the leader and its rival, and passes the rows that the leader's hides.
func (c *Cursor) elect() {
	c.leader = nil
	c.rival = c.end
	for i := range c.lanes {
		l := &c.lanes[i]
		if l.atRow && c.leader != nil && bytes.Equal(l.key, c.leader.key) {
			c.step(l)
		}
		switch {
		case !c.isBelowRival(l):
		case c.leader == nil:
			c.leader = l
		case bytes.Compare(l.key, c.leader.key) < 0:
			c.rival = c.leader.key
			c.leader = l
		default:
			c.rival = l.key
		}
	}
}

func (c *Cursor) beyond(key []byte) bool { return c.end != nil && bytes.Compare(key, c.end) >= 0 }

// sweep is the pager of a long visit. It always reads the disk, and keeps only the latest run of each tier.
type sweep struct {
	file    *pageFile
	runs    [1 + mostOverflows]run
	hasRead bool
	err     error
}

// sweepBlocks is the most that a sweep reads at once.
const sweepBlocks = 256

func (s *sweep) page(a *area, page, last, blocks int) []byte {
	r := &s.runs[a.tier]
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
	s.hasRead = true
	buffer := r.buffer[:cap(r.buffer)]
	blocks = min(max(blocks, 2*len(buffer)/blockBytes), sweepBlocks)
	*r = a.runFrom(page, last, blocks)
	if len(buffer) < r.blocks()*blockBytes {
		buffer = s.file.reader.Buffer(r.blocks())
	}
	r.buffer = buffer[:r.blocks()*blockBytes]
	return s.file.read(s.file.appendReads(nil, a, a.firstBlock(page), r.buffer))
}
