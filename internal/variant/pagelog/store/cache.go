package store

import (
	"strings"
	"sync"
	"sync/atomic"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/pagelog/text"
)

// cache decides which pages of some tables stay in memory, where they hang in the index. Pages leave in the
// order in which they came, but for a second chance: one that was fetched for a round outlasts that round.
type cache struct {
	// pinned says that no page leaves until it is replaced.
	pinned bool
	// missed has hashes of the addresses that were lately read and not kept. It is nil if every page is kept.
	missed []atomic.Uint32

	// mu is held while a page joins or leaves, and while an index is copied.
	mu sync.Mutex
	// spareBytes is what is left of the capacity. A ticket costs until it leaves the queue, and a page until it leaves the index.
	spareBytes int64
	// borrowedBytes is how much of the capacity is others' share.
	borrowedBytes int64
	queue         []ticket
}

// ticket names a page that was cached, and may have been replaced since.
type ticket struct {
	table *table
	lower string
	address
}

const ticketBytes = 128

// newChoosyCache returns a cache that takes a page for the sake of one record only if that was read twice in a short time.
// Most such pages are never wanted again, and keeping one costs as much as reading it.
// That time goes by its usual size, with what it borrows.
func newChoosyCache(ownBytes, usualBytes int64) *cache {
	return &cache{spareBytes: ownBytes, missed: make([]atomic.Uint32, usualBytes/variant.BlockBytes/2+1)}
}

// lendMemory lets the common cache have half of what the deltas and the favoured cache leave of their shares, and takes back what it
// has beyond that. The other half is for their growth until the next call, and for the page cache.
func (s *Store) lendMemory() {
	s.favoured.mu.Lock()
	unusedBytes := s.favoured.spareBytes + s.maxDeltaBytes - s.deltaBytes.Load()
	s.favoured.mu.Unlock()
	c := s.common
	c.mu.Lock()
	defer c.mu.Unlock()
	lentBytes := max(unusedBytes/2, 0)
	c.spareBytes += lentBytes - c.borrowedBytes
	c.borrowedBytes = lentBytes
	c.makeRoom()
}

// deserves notes that a page had to be read for one record, and reports whether it should be kept.
func (c *cache) deserves(hash uint64) bool {
	if c.missed == nil {
		return true
	}
	return c.missed[(hash>>32)*uint64(len(c.missed))>>32].Swap(uint32(hash)) == uint32(hash)
}

// peek returns the cached page, or an empty one, without counting a use.
func (s slot) peek() page { return page(s.leaf.pages[s.i].Load()) }

func (s slot) isCached() bool { return s.leaf.pages[s.i].IsSet() }

// uses returns the two bits that count the uses of a page.
func (s slot) uses() (first, both uint64) { return 1 << (2 * s.i), 3 << (2 * s.i) }

// use is peek that counts.
func (s slot) use() page {
	first, both := s.uses()
	switch s.leaf.uses.Load() & both {
	case 0:
		s.leaf.uses.Or(first)
	case first:
		s.leaf.uses.Or(both)
	}
	return s.peek()
}

func (p page) lower() string {
	fields := text.Fields(p)
	return fields.Text()
}

// keep caches a copy of a page, unless that has been replaced.
func (t *table) keep(a address, p page) {
	var copied text.Atomic
	copied.Store(0, text.Bytes(string(p)))
	c := t.cache
	c.mu.Lock()
	defer c.mu.Unlock()
	c.makeRoom()
	at, current := ticket{t, p.lower(), a}.find()
	if current && !at.isCached() {
		at.leaf.pages[at.i].Share(&copied)
		c.enter(t, a, p)
	}
}

// enter counts a page that is joining the index. It needs mu, as do all below.
func (c *cache) enter(t *table, a address, p page) {
	if !c.pinned {
		c.spareBytes -= int64(len(p)) + ticketBytes
		c.queue = append(c.queue, ticket{t, strings.Clone(p.lower()), a})
	}
}

// leave counts out the page that is cached in a slot, if any.
func (c *cache) leave(at slot) {
	if !c.pinned {
		c.spareBytes += int64(len(at.peek()))
	}
}

func (t ticket) find() (at slot, current bool) {
	at = t.table.find(t.lower)
	_, l := at.read()
	return at, l.address == t.address
}

func (c *cache) makeRoom() {
	// Readers might earn second chances for ever.
	for chances := len(c.queue); c.spareBytes < 0 && len(c.queue) > 0; chances-- {
		oldest := c.queue[0]
		c.queue = c.queue[1:]
		at, current := oldest.find()
		_, both := at.uses()
		var used uint64
		if current {
			used = at.leaf.uses.And(^both) & both
		}
		if used == both && chances > 0 {
			c.queue = append(c.queue, oldest)
			continue
		}
		c.spareBytes += ticketBytes
		if current {
			c.leave(at)
			at.leaf.pages[at.i].Clear()
		}
	}
}
