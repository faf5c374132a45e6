package txn

import (
	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/internal/variant/lsm/store"
	"ledgerline/internal/variant/lsm/warm"
)

// mostBatch bounds how far deletions make a window grow.
const mostBatch = 1024

// Cursor reads one family in order. It does not see the transaction's own writes. The zero Cursor has no records.
//
// It works in windows. Stored is what the store has of the present one, and added what the history has added to it. If more is set, the next begins at from.
type Cursor struct {
	tx     *Tx
	stored *store.Range
	// The window has the records of stored from next up to stop.
	next, stop int
	added      []layout.Record
	from       layout.Key
	more       bool
	batch      int
	// end, unless nil, is the key at which the cursor stops.
	end *layout.Key
	// changed says that the store may lack some change to the family.
	changed bool
	// The next screened of stored have a bit each in suspects, from the lowest, which is set if the history may have a change of the record.
	screened int
	suspects uint64

	// dead counts the deleted records since the last that exists, and trailing those that the store stepped over at the window's end.
	dead, trailing int
	// No record exists from deadFrom on, or from just after it if isAfter is set, as far as the cursor has come.
	deadFrom layout.Key
	isAfter  bool
	// diedAt is the last tick at which the history has one of those deleted.
	diedAt Tick
	// isBarren says that the cursor added stored to the memo, and has found no record since.
	isBarren bool

	// Record is the current record. At the end its value is nil, and no further record is below its key.
	// Its value lasts until the transaction is released, and so does the key of an entry. Any other key may be kept.
	layout.Record
}

// Scan returns a cursor at the first record of a family from a key on. It reads the store in batches of the size that the caller expects to need.
func (tx *Tx) Scan(from layout.Key, expected int) Cursor { return tx.ScanBelow(from, nil, expected) }

// ScanBelow is Scan up to an end, unless that is nil. It does not step over the deletions beyond.
func (tx *Tx) ScanBelow(from layout.Key, end *layout.Key, expected int) Cursor {
	order := tx.pin.history.order
	shelf := order.shelfOf(from)
	lastChange := Tick(shelf.tick.Load())
	changed := lastChange > tx.pin.stored.Tick
	if tx.serial != nil && lastChange == tx.at {
		order.catchUp(tx.at - 1)
		tx.serial.sortOwnKeys()
	} else {
		order.catchUp(min(lastChange, tx.at))
	}
	if tx.guessing {
		tx.scans = append(tx.scans, shelf)
	}
	c := Cursor{tx: tx, from: from, end: end, more: true, batch: expected, changed: changed, deadFrom: from}
	c.Next()
	return c
}

// Valid reports whether there is a current record.
func (c *Cursor) Valid() bool { return c.Value != nil }

// Next moves to the next record.
func (c *Cursor) Next() {
	c.Value = nil
	for c.Value == nil {
		switch {
		case c.next < c.stop || len(c.added) > 0:
			c.take()
		case c.more && c.hasReachedEnd(c.from):
			c.Key = c.from
			c.endWindow(c.Key)
			return
		case c.more:
			c.refill()
		default:
			c.Key = c.deadFrom.NextFamily()
			c.endWindow(c.Key)
			return
		}
	}
	c.noteGap(c.Key)
	c.dead = 0
	c.deadFrom = c.Key
	c.isAfter = true
	c.diedAt = 0
	c.isBarren = false
	if c.hasReachedEnd(c.Key) {
		c.Value = nil
	}
}

func (c *Cursor) hasReachedEnd(key layout.Key) bool { return c.end != nil && key.Compare(*c.end) >= 0 }

// take makes the lowest key of the window the current record, which may have been deleted.
func (c *Cursor) take() {
	comparison := -1
	switch {
	case c.next == c.stop:
		comparison = +1
	case len(c.added) > 0:
		comparison = c.stored.Key(c.next).Compare(c.added[0].Key)
	}
	suspect := true
	if comparison <= 0 {
		suspect = c.changed && c.suspectNext()
		c.takeStored()
	} else {
		c.Record = c.added[0]
	}
	if comparison >= 0 {
		c.added = c.added[1:]
	}
	if suspect {
		last, _ := c.tx.pin.history.around(c.Key, c.Key.Hash(), c.tx.at)
		if last != nil {
			c.Value = last.value
		}
		if last != nil && last.value == nil {
			c.diedAt = max(c.diedAt, last.tick)
		}
	}
	if c.Value == nil {
		c.dead++
	}
}

func (c *Cursor) takeStored() {
	c.Key = c.stored.Key(c.next)
	c.Value = c.stored.Value(c.next)
	c.next++
	if c.Key.Table != layout.Entries && c.Key.Table != layout.Directories {
		c.Key = c.Key.Clone()
	}
}

// suspectNext reports whether the history may have a change of the first stored record, which the caller then takes.
// It looks for many records at once, so that the waits for memory overlap.
func (c *Cursor) suspectNext() bool {
	if c.screened == 0 {
		var hashes [64]uint64
		c.screened = min(c.stop-c.next, len(hashes))
		for i := range c.screened {
			hashes[i] = c.stored.Key(c.next + i).Hash()
			warm.Line(c.tx.pin.history.bucketOf(hashes[i]))
		}
		for i, hash := range hashes[:c.screened] {
			found := c.tx.pin.history.bucketOf(hash).summary.Load() & fingerprint(hash)
			c.suspects |= min(found, 1) << i
		}
	}
	suspect := c.suspects&1 != 0
	c.suspects >>= 1
	c.screened--
	return suspect
}

// noteGap tells of the deleted records up to a key.
func (c *Cursor) noteGap(end layout.Key) {
	if c.dead < leastGap {
		return
	}
	first := c.deadFrom
	if c.isAfter {
		first = first.Successor()
	}
	if first.Compare(end) < 0 {
		c.tx.pin.history.order.addGap(gap{first, end, c.diedAt}, c.tx.at)
	}
	c.diedAt = 0
	c.deadFrom = end
	c.isAfter = false
}

// endWindow leaves a window that reaches up to a key, and whose records have all been taken.
func (c *Cursor) endWindow(end layout.Key) {
	c.dead += c.trailing
	c.trailing = 0
	c.noteGap(end)
	if c.isBarren && c.dead >= leastGap {
		// A gap has taken its place, for a second run too.
		c.tx.dropLastRange()
	}
	c.isBarren = false
}

// refill moves to the next window. Windows grow with the deletions that have been met, as there may be very many.
func (c *Cursor) refill() {
	tx := c.tx
	c.endWindow(c.from)
	first := tx.skipGaps(c.from)
	c.more = first.SameFamily(c.from)
	if !first.Equal(c.from) {
		c.deadFrom = first
		c.isAfter = false
	}
	if !c.more {
		c.dead = 0
		return
	}
	batch := max(c.batch, min(c.dead, mostBatch))
	c.batch = max(c.batch, leastGap)
	c.more = false
	if !tx.isNewerThanStore(first) {
		c.fetch(first, batch)
	}
	if c.changed {
		c.addFromHistory(first, batch)
	}
}

// fetch gives the window what the store has from a key on.
func (c *Cursor) fetch(first layout.Key, batch int) {
	tx := c.tx
	source := tx.source
	if c.dead >= leastGap {
		// Guesses that read in batches advance in step, and each would pass every deletion. One that goes ahead alone leaves the others a gap.
		source = nil
	}
	c.stored = tx.knownRange(first)
	c.isBarren = c.stored == nil
	if c.stored == nil {
		c.stored = tx.fetchRange(source, first, batch, max(leastGap, min(c.dead, 4*mostBatch)))
	}
	c.next = c.stored.Below(first)
	c.stop = c.stored.Len()
	c.from = c.stored.Next
	c.more = c.stored.More
	c.trailing = c.stored.Trailing
}

// addFromHistory ends the window early if more than a batch was added to it.
func (c *Cursor) addFromHistory(first layout.Key, batch int) {
	var end *layout.Key
	if c.more {
		end = &c.from
	}
	c.added = c.tx.pin.history.order.from(first, end, batch, c.tx.pin.stored.Tick)
	if len(c.added) < batch {
		return
	}
	c.from = c.added[batch-1].Key.Successor()
	c.more = true
	c.trailing = 0
	if c.next < c.stop {
		c.stop = c.stored.Below(c.from)
	}
}

func (tx *Tx) skipGaps(from layout.Key) layout.Key {
	return tx.pin.history.order.skip(from, tx.at, tx.pin.stored.Tick)
}

// IsGuess reports whether the run will be checked, and perhaps repeated.
func (tx *Tx) IsGuess() bool { return tx.guessing }

// Rehearse makes a guess fetch the first batch of a scan, which it returns as the store has it. The guess then never holds.
func (tx *Tx) Rehearse(from layout.Key, expected int) *store.Range {
	tx.unchecked = true
	first := tx.skipGaps(from)
	if expected == 0 || tx.isNewerThanStore(from) || !first.SameFamily(from) {
		return nil
	}
	return tx.fetchRange(tx.source, first, expected, leastGap)
}
