package lsm

import (
	"bytes"
	"slices"
	"sync"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/lsm/warm"
)

// reading is one pass over several runs at once, which yields the newest record of each key.
type reading struct {
	// desk, unless nil, is where the reading is kept between uses.
	desk *Desk
	// held is the version that it has to release, if any.
	held   heldVersion
	disk   *Disk
	source Source
	end    []byte
	err    error
	// readsAhead says that each cursor's next window is read while its present one is decoded.
	readsAhead bool
	// isLookup says that it uses kept blocks, and offers those that it reads.
	isLookup bool

	// The first used of the cursors have been placed. The others are kept for their buffers.
	cursors []*cursor
	used    int
	// order has the cursors that have a record, by key and then newest first.
	order []*cursor
	// decisiveBytes, unless 0, is how many of the first cursor's bytes put its key below the second's.
	decisiveBytes int

	batch  []variant.Read
	bound  []byte
	sifted []*run
}

// cursor reads one run.
type cursor struct {
	decoder
	age  int
	from []byte
	// block is the next to open, in the first of the tables.
	tables []*table
	block  int
	// ahead is how many blocks the next read is for.
	ahead int

	// window has the pages of the blocks from block on, as far as they have been read.
	buffer *[]byte
	window []byte
	coming *comingWindow
}

var readings = sync.Pool{New: func() any { return new(reading) }}

func (t *Tree) newReading(source Source, end []byte) *reading {
	var r *reading
	withDesk, hasDesk := source.(DeskSource)
	if hasDesk {
		r = withDesk.Desk().takeReading()
	} else {
		r = readings.Get().(*reading)
	}
	r.disk = t.disk
	r.source = source
	if source == nil {
		r.source = t.disk.Source()
	}
	r.end = end
	return r
}

// readCurrent is newReading, and returns the tree's present runs, which last until the reading is finished.
func (t *Tree) readCurrent(source Source, end []byte) (*reading, []*run) {
	r := t.newReading(source, end)
	if r.desk != nil {
		return r, r.desk.hold(t).runs
	}
	r.held = heldVersion{t, t.hold()}
	return r, r.held.version.runs
}

// finish ends the use of the reading, and returns its error.
func (r *reading) finish() error {
	err := r.err
	for _, c := range r.cursors[:r.used] {
		if c.coming != nil {
			// Nobody wants this window, but its file must stay open until it has been read.
			_, _ = r.takeComing(c)
		}
		r.empty(c)
	}
	clear(r.sifted)
	if r.held.version != nil {
		r.held.tree.release(r.held.version)
	}
	*r = reading{desk: r.desk, cursors: r.cursors, order: r.order[:0], batch: r.batch[:0], bound: r.bound, sifted: r.sifted[:0]}
	if r.desk != nil {
		r.desk.readings = append(r.desk.readings, r)
	} else {
		readings.Put(r)
	}
	return err
}

// empty leaves a cursor nothing of its tables. The first keeps a buffer of one page, which nearly every lookup needs.
func (r *reading) empty(c *cursor) {
	if c.buffer != nil && (c.age > 0 || len(*c.buffer) > pageBytes || r.desk == nil) {
		r.disk.giveBack(c.buffer)
		c.buffer = nil
	}
	c.rest = nil
	c.stored = nil
	c.unparsed = nil
	c.from = nil
	c.tables = nil
	c.window = nil
}

// place adds a cursor that is older than those before it. The first of the tables has a key from the given one on.
func (r *reading) place(tables []*table, from []byte, ahead int) *cursor {
	if r.used == len(r.cursors) {
		r.cursors = append(r.cursors, new(cursor))
	}
	c := r.cursors[r.used]
	c.age = r.used
	c.from = from
	c.tables = tables
	c.block = tables[0].blockOf(from)
	c.ahead = ahead
	r.used++
	return c
}

// placeAll adds a cursor for each run that may have keys from one on.
func (r *reading) placeAll(runs []*run, from []byte, ahead int) {
	for _, run := range runs {
		start := higher(from, run.floor)
		tables := run.from(start)
		if len(tables) > 0 && isBelow(higher(start, tables[0].first()), r.end) {
			r.place(tables, start, ahead)
		}
	}
}

// sift returns the runs whose first table from a key on may have a hash. The reading must have an end. It asks for a line of every filter
// before it looks at any, so that the waits for memory overlap.
func (r *reading) sift(runs []*run, from []byte, hash uint64) []*run {
	type candidate struct {
		*run
		probe
	}
	candidates := make([]candidate, 0, maxRuns)
	wanted := frontOf(from)
	end := frontOf(r.end)
	for _, run := range runs {
		if end.below(run.least) != 0 {
			continue
		}
		at := run.search(from, wanted)
		if at < len(run.filters) {
			probe := run.filters[at].item.locate(hash)
			warm.Line(probe.line)
			candidates = append(candidates, candidate{run, probe})
		}
	}
	for _, c := range candidates {
		if c.passes() {
			r.sifted = append(r.sifted, c.run)
		}
	}
	return r.sifted
}

// begin reads the first blocks of all cursors in one batch, and moves each to its first record.
func (r *reading) begin() {
	for _, c := range r.cursors[:r.used] {
		if r.keptBlock(c) == nil {
			r.request(c)
		}
	}
	for _, c := range r.cursors[:r.used] {
		if c.tables[0].file == nil {
			c.tables[0].warmBlock(c.block)
		}
	}
	r.read()
	for _, c := range r.cursors[:r.used] {
		found := r.seek(c)
		if found {
			r.order = slices.Insert(r.order, 0, c)
			r.sink(0)
		}
	}
}

func (r *reading) seek(c *cursor) (found bool) {
	for r.advance(c) {
		if bytes.Compare(c.key, c.from) >= 0 {
			return true
		}
		c.skipBelow(c.from)
	}
	return false
}

// top returns the cursor that has the current record, or nil at the end.
func (r *reading) top() *cursor {
	if r.err != nil || len(r.order) == 0 {
		return nil
	}
	return r.order[0]
}

// next moves to the next key. One run usually has most of them, and stays first without a comparison while their decisive bytes stay the same.
func (r *reading) next() {
	for r.decisiveBytes == 0 && len(r.order) > 1 && bytes.Equal(r.order[1].key, r.order[0].key) {
		r.settle(1, r.advance(r.order[1]))
	}
	c := r.order[0]
	found := r.advance(c)
	switch {
	case !found:
		r.decisiveBytes = 0
	case len(r.order) == 1:
		return
	case r.decisiveBytes == 0 || c.keptBytes < r.decisiveBytes:
		r.decisiveBytes = decisiveBytes(c.key, r.order[1].key)
	}
	if r.decisiveBytes == 0 {
		r.settle(0, found)
	}
}

// decisiveBytes returns the length of the shortest beginning of a key with which any key is below another, or 0 if there is none.
func decisiveBytes(key, other []byte) int {
	at := sharedBytes(key, other)
	if at < len(key) && at < len(other) && key[at] < other[at] {
		return at + 1
	}
	return 0
}

// settle puts a cursor that has advanced in its place, or takes it out if it found no record.
func (r *reading) settle(at int, found bool) {
	if found {
		r.sink(at)
	} else {
		r.order = slices.Delete(r.order, at, at+1)
	}
}

// sink moves a cursor back to its place in the order. One run usually has most of the keys, so that takes one comparison.
func (r *reading) sink(at int) {
	c := r.order[at]
	for ; at+1 < len(r.order); at++ {
		other := r.order[at+1]
		comparison := bytes.Compare(c.key, other.key)
		if comparison < 0 || comparison == 0 && c.age < other.age {
			return
		}
		r.order[at] = other
		r.order[at+1] = c
	}
}

// advance moves a cursor that is below the end to its next record, and reports whether that is too.
func (r *reading) advance(c *cursor) (found bool) {
	if len(c.rest) == 0 {
		r.open(c)
	}
	if len(c.rest) == 0 {
		return false
	}
	c.decode()
	return len(r.end) <= c.keptBytes || isBelow(c.key, r.end)
}

// open gives a cursor the records of its next block, if it has one before the end.
func (r *reading) open(c *cursor) {
	if c.block == c.tables[0].blockCount() && len(c.tables) > 1 {
		c.tables = c.tables[1:]
		c.block = 0
	}
	t := c.tables[0]
	if r.err != nil || c.block == t.blockCount() || !isBelow(t.start(c.block), r.end) {
		return
	}
	if t.file == nil {
		c.rest = t.recordsIn(c.block)
		t.warmBlock(c.block)
		c.block++
		return
	}
	kept := r.keptBlock(c)
	if kept != nil {
		c.rest = recordsOf(kept)
		c.block++
		return
	}
	r.request(c)
	r.read()
	page := t.marks[c.block].page
	block := c.window[:int(t.marks[c.block+1].page-page)*pageBytes]
	if r.err == nil && !isIntact(t.number, page, block) {
		r.err = damage("page %d of %s fails its checksum", page, tableName(t.number))
	}
	if r.err != nil {
		return
	}
	if r.isLookup {
		r.disk.offer(t, c.block, block)
	}
	c.rest = recordsOf(block)
	c.window = c.window[len(block):]
	c.block++
}

// keptBlock returns a cursor's next block if that is kept and need not be taken from its window, or else nil.
func (r *reading) keptBlock(c *cursor) []byte {
	if !r.isLookup || len(c.window) > 0 {
		return nil
	}
	return c.tables[0].keptBlock(c.block)
}

// request gives a cursor a window that has its next block, at the latest once the batch has been read.
func (r *reading) request(c *cursor) {
	t := c.tables[0]
	if t.file == nil || len(c.window) > 0 {
		return
	}
	var stop int
	if c.coming != nil {
		stop, r.err = r.takeComing(c)
	} else {
		stop = r.addToBatch(c)
	}
	if r.readsAhead {
		r.readAhead(c, stop)
	}
}

// nextWindow returns the extent of a cursor's next read, which begins with a block.
func (r *reading) nextWindow(c *cursor, t *table, block int) (stop int, offset int64, pages int) {
	page := t.marks[block].page
	stop = block + 1
	for stop < min(block+c.ahead, t.blockCount()) && t.marks[stop+1].page-page <= chunkPages && isBelow(t.start(stop), r.end) {
		stop++
	}
	// A caller who comes back for more may want much more.
	c.ahead = min(2*c.ahead, chunkPages)
	return stop, int64(page) * pageBytes, int(t.marks[stop].page - page)
}

func (r *reading) addToBatch(c *cursor) (stop int) {
	t := c.tables[0]
	stop, offset, pages := r.nextWindow(c, t, c.block)
	if c.buffer == nil || len(*c.buffer) < pages*pageBytes {
		r.disk.giveBack(c.buffer)
		c.buffer = r.disk.borrow(pages)
	}
	c.window = (*c.buffer)[:pages*pageBytes]
	r.batch = append(r.batch, variant.Read{File: t.file, Offset: offset, Into: c.window})
	return stop
}

func (r *reading) read() {
	if r.err == nil {
		r.err = readAll(r.source, r.batch)
	}
	clear(r.batch)
	r.batch = r.batch[:0]
}
