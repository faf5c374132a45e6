package lsm

import "ledgerline/internal/core/variant"

// comingWindow is the window after a cursor's present one, which another goroutine is reading.
type comingWindow struct {
	buffer *[]byte
	pages  []byte
	// stop is the block after its last.
	stop int
	done chan error
}

// readAhead starts on the window that begins with a block of the cursor's table, or past the last with the next table.
func (r *reading) readAhead(c *cursor, block int) {
	t := c.tables[0]
	if block == t.blockCount() && len(c.tables) > 1 {
		t = c.tables[1]
		block = 0
	}
	if block == t.blockCount() || !isBelow(t.start(block), r.end) {
		return
	}
	stop, offset, pages := r.nextWindow(c, t, block)
	buffer := r.disk.borrow(pages)
	coming := &comingWindow{buffer: buffer, pages: (*buffer)[:pages*pageBytes], stop: stop, done: make(chan error, 1)}
	c.coming = coming
	source := r.disk.Source()
	go func() {
		coming.done <- readAll(source, []variant.Read{{File: t.file, Offset: offset, Into: coming.pages}})
	}()
}

// takeComing waits for the coming window, and makes it the cursor's present one.
func (r *reading) takeComing(c *cursor) (stop int, err error) {
	coming := c.coming
	r.disk.giveBack(c.buffer)
	c.buffer = coming.buffer
	c.window = coming.pages
	c.coming = nil
	return coming.stop, <-coming.done
}
