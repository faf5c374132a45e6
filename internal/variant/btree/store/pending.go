package store

import (
	"bytes"
	"sync"
)

// pendingChanges is what is left of a window's part of the buffer and the patches, as one ascending series.
// Of several changes to one key it has only the latest.
type pendingChanges struct {
	window *window
	// upcoming is the row of the first, or nil if there is none.
	upcoming *row
	// passed counts the deletions before it.
	passed int
	// err ends the series.
	err error

	// buffered is the buffer's change at next, provided that this is below end. Those before warmed have been asked for.
	buffered          row
	next, end, warmed int
	// patches ascend as the layers do.
	patches [maxLayers - 1]patchCursor
}

// A patchCursor walks through a span. Its row is valid unless span is nil.
type patchCursor struct {
	row  row
	span *span
	leaf int
	rest []byte
}

// walks lends out series whose rows' memory has grown already.
var walks = sync.Pool{New: func() any { return new(pendingChanges) }}

func (p *pendingChanges) begin(w *window) {
	p.window = w
	p.next, _ = w.buffer.seek(0, w.low)
	p.end = len(w.buffer.order)
	if w.high != nil {
		p.end, _ = w.buffer.seek(p.next, w.high)
	}
	p.warmed = p.next
	p.loadBuffered()
	for i := range p.patches {
		if s := &w.spans[1+i]; s.first < s.end {
			c := &p.patches[i]
			c.span = s
			c.leaf = s.first - 1
			p.step(c)
		}
	}
	p.choose()
}

func (p *pendingChanges) release() {
	var emptied pendingChanges
	for i := range p.patches {
		emptied.patches[i].row = row{key: p.patches[i].row.key, scratch: p.patches[i].row.scratch}
	}
	*p = emptied
	walks.Put(p)
}

func (p *pendingChanges) loadBuffered() {
	if p.next >= p.end {
		return
	}
	for ; p.warmed < min(p.next+changesAhead, p.end); p.warmed++ {
		p.window.buffer.warm(p.warmed, usualChangeBytes)
	}
	change := p.window.buffer.at(p.next)
	p.buffered.key = change.Key
	p.buffered.tail = change.Value
	p.buffered.fields[formField] = plainForm
	if change.Deleted {
		p.buffered.fields[formField] = deletedForm
	}
}

// step moves a cursor to its next record within the window.
func (p *pendingChanges) step(c *patchCursor) {
	var found bool
	c.rest, found = c.row.next(c.rest)
	for !found && c.leaf+1 < c.span.end {
		c.leaf++
		leaf, err := c.span.leaf(c.leaf)
		if err != nil {
			p.err = err
			break
		}
		c.rest, found = c.row.seek(leaf, p.window.low)
	}
	if !found || p.window.high != nil && bytes.Compare(c.row.key, p.window.high) >= 0 {
		c.span = nil
	}
}

// choose finds the upcoming change, and passes those that it overrides.
func (p *pendingChanges) choose() {
	var least *row
	if p.next < p.end {
		least = &p.buffered
	}
	for i := len(p.patches) - 1; i >= 0; i-- {
		c := &p.patches[i]
		if c.span == nil {
			continue
		}
		order := -1
		if least != nil {
			order = bytes.Compare(c.row.key, least.key)
		}
		if order < 0 {
			least = &c.row
		} else if order == 0 {
			p.step(c)
		}
	}
	if p.err != nil {
		least = nil
	}
	p.upcoming = least
}

func (p *pendingChanges) advance() {
	if p.upcoming == &p.buffered {
		p.next++
		p.loadBuffered()
	}
	for i := range p.patches {
		if p.upcoming == &p.patches[i].row {
			p.step(&p.patches[i])
		}
	}
	p.choose()
}

// upcomingKey is nil if no change is left.
func (p *pendingChanges) upcomingKey() []byte {
	if p.upcoming == nil {
		return nil
	}
	return p.upcoming.key
}

// yieldThrough yields the changed records up to and including a key, or all if that is nil.
func (p *pendingChanges) yieldThrough(key []byte, yield func(*row) bool) (hadKey, more bool) {
	for p.upcoming != nil && !hadKey {
		order := bytes.Compare(p.upcoming.key, key)
		if key != nil && order > 0 {
			break
		}
		hadKey = order == 0
		if p.upcoming.isDeleted() && !p.window.showsDeletions {
			p.passed++
		} else if !yield(p.upcoming) {
			return hadKey, false
		}
		p.advance()
	}
	return hadKey, true
}
