package rules

import (
	"bytes"
	"errors"
	"slices"
	"sync"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant/btree/store"
)

// A page is the store's answer for a range, from some time after it had reached a tick.
type page struct {
	store.Query
	stored tick
}

// pages takes back those of a plan that is released. Fresh memory for each would cost a listing a fifth of its time.
var pages = sync.Pool{New: func() any { return new(page) }}

func releasePages(fetched []*page) {
	for _, p := range fetched {
		pages.Put(p)
	}
}

func (p *page) covers(key []byte) bool {
	return bytes.Compare(p.Key, key) <= 0 && bytes.Compare(key, p.Reached) < 0
}

// A cursor walks the records of one group in order, through the store's pages and the overlay together.
type cursor struct {
	// name is the present record's key without its stem. value is nil once there are no more.
	key, name, value []byte

	task *task
	// wanted is how many records to ask for at a time.
	wanted int
	page   *page
	// stored and changes have what is left of the keys below reached.
	stored       record.Batch
	changes      []record.Change
	reached, end []byte
	// bare is a key from which on it has met neither a record nor a gap, or nil.
	bare []byte
	// passed counts the deletions since the last record.
	passed int
}

const (
	// maxChanges bounds what a cursor takes from the overlay at a time, and so what a gap leaves to be passed again.
	maxChanges = 256
	// gapDeletions in a row are worth a gap.
	gapDeletions = 16
)

// scan returns a cursor at the first record of a group whose key is start or greater.
func (t *task) scan(start []byte, wanted int) cursor {
	c := cursor{task: t, wanted: wanted, reached: start, end: t.groupEnd(start)}
	c.advance()
	return c
}

// skipTo is scan for a later key of the same group, which the page in hand may cover.
func (c *cursor) skipTo(start []byte, wanted int) {
	*c = cursor{task: c.task, wanted: wanted, page: c.page, reached: start, end: c.end}
	c.advance()
}

func (c *cursor) isDone() bool { return c.value == nil }

func (c *cursor) advance() {
	for {
		next, rest, hasStored := c.stored.Next()
		switch {
		case len(c.changes) > 0 && (!hasStored || bytes.Compare(c.changes[0].Key, next.Key) <= 0):
			if bytes.Equal(c.changes[0].Key, next.Key) {
				c.stored = rest
			}
			next = c.changes[0]
			c.changes = c.changes[1:]
		case hasStored:
			c.stored = rest
		default:
			c.passGaps()
			if bytes.Equal(c.reached, c.end) {
				c.value = nil
				return
			}
			c.refill()
			continue
		}
		if !next.Deleted {
			c.key = next.Key
			c.name = next.Key[stemBytes:]
			c.value = next.Value
			c.noteGap(next.Key)
			c.bare = nil
			c.passed = 0
			c.task.liveMet++
			return
		}
		c.pass(1)
	}
}

func (c *cursor) pass(deletions int) {
	c.passed += deletions
	c.task.deadMet += deletions
}

// noteGap is told that the keys from bare up to but not including end have no record.
func (c *cursor) noteGap(end []byte) {
	if c.passed >= gapDeletions && c.bare != nil && !bytes.Equal(c.bare, end) {
		c.task.gapKeeper().noteGap(c.bare, end, c.task.tick)
		c.bare = nil
	}
}

// passGaps is called when the keys below reached are used up.
func (c *cursor) passGaps() {
	beyond := c.reached
	if !bytes.Equal(c.reached, c.end) {
		beyond = c.task.gapKeeper().pastGaps(c.reached, c.task.tick)
	}
	if !bytes.Equal(beyond, c.reached) {
		// Whatever adjoins a gap is worth adding to it.
		c.passed += gapDeletions
	}
	c.noteGap(c.reached)
	c.reached = beyond
}

func (c *cursor) refill() {
	const maxWanted = 1024
	t := c.task
	start := c.reached
	overlay := &t.machine.overlay
	if c.page == nil || !c.page.covers(start) {
		c.page = t.pageAt(start, c.end, c.wanted)
		c.pass(c.page.Passed)
	}
	limit := min(c.wanted, maxChanges)
	reached := c.page.Reached
	var latest []record.Change
	if t.stage == applying {
		// The desk comes first, since another lane may take an edit from it as soon as the overlay has that.
		latest, reached = t.machine.desk.between(start, reached, limit)
	}
	changes, reached := overlay.between(t.changeRoom[t.changesLent:t.changesLent], start, reached, t.tick, limit)
	t.claimChanges(len(changes))
	if !overlay.knowsSince(c.page.stored) {
		c.page = nil
		return
	}
	c.changes = amend(changes, latest, reached)
	if c.bare == nil {
		c.bare = start
	}
	c.reached = reached
	c.stored = c.page.Records
	if !bytes.Equal(start, c.page.Key) {
		c.stored = from(c.stored, start)
	}
	if !bytes.Equal(reached, c.page.Reached) {
		c.stored = c.stored[:len(c.stored)-len(from(c.stored, reached))]
	}
	// Coming back for more means that much has been deleted, or that the estimate was short.
	c.wanted = min(2*c.wanted, maxWanted)
}

// claimChanges keeps so many of the task's changeRoom until the next call. If they did not fit, they are elsewhere.
func (t *task) claimChanges(count int) {
	if t.changesLent+count <= len(t.changeRoom) {
		t.changesLent += count
	} else if t.changeRoom == nil && t.stage == reading {
		t.changeRoom = make([]record.Change, 2*maxChanges)
	}
}

// from returns the part of a sorted batch that is not below a key.
func from(records record.Batch, key []byte) record.Batch {
	for {
		change, rest, ok := records.Next()
		if !ok || bytes.Compare(change.Key, key) >= 0 {
			return records
		}
		records = rest
	}
}

// errMostlyDeleted ends a guess. The calls of a plan advance together, so each would pass the same
// deletions, and keep their pages. The first of them to run passes those for all, and leaves a gap.
var errMostlyDeleted = errors.New("the plan has met mostly deleted records")

func (t *task) pageAt(start, end []byte, wanted int) *page {
	if t.stock != nil {
		for _, p := range t.stock.pages {
			if p.covers(start) && t.machine.overlay.knowsSince(p.stored) {
				return p
			}
		}
	}
	if t.stage == preparing && t.deadMet >= gapDeletions+t.liveMet {
		panic(failure{errMostlyDeleted})
	}
	p := pages.Get().(*page)
	p.stored = t.machine.sweeper.current.Load().stored
	// A few spare records save a second read when some are deleted between the plan and its use.
	p.Query = store.Query{Key: start, End: end, Limit: wanted + 4, Records: p.Records}
	t.fetch([]*store.Query{&p.Query})
	// The store may stop at a fence that is past every key of the group, and too short to be one.
	if !bytes.HasPrefix(p.Reached, groupOf(start)) {
		p.Reached = end
	} else if len(p.Reached) < stemBytes {
		p.Reached = slices.Concat(p.Reached, make([]byte, stemBytes-len(p.Reached)))
	}
	if t.stage == preparing && t.stock != nil {
		if p.Count == 0 && p.Passed > 0 {
			p.Records = nil
		}
		t.stock.pages = append(t.stock.pages, p)
	} else if t.stage == reading && len(t.ownPages) < cap(t.ownPages) {
		t.ownPages = append(t.ownPages, p)
	}
	return p
}
