package txn

import (
	"sort"

	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/internal/variant/lsm/store"
	"ledgerline/internal/variant/lsm/warm"
)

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
			return
		case c.more:
			c.refill()
		default:
			c.Key = c.deadFrom.NextFamily()
			c.noteGap(c.Key)
			return
		}
	}
	c.noteGap(c.Key)
	c.dead = 0
	c.deadFrom = c.Key
	c.isAfter = true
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

// noteGap tells of the deleted records up to a key. Only a view does, since a guess may see a torn state, and the serial stage half a round.
func (c *Cursor) noteGap(end layout.Key) {
	if c.dead < leastGap || c.tx.guessing || c.tx.serial != nil {
		return
	}
	first := c.deadFrom
	if c.isAfter {
		first = first.Successor()
	}
	if first.Compare(end) < 0 {
		c.tx.pin.history.order.addGap(gap{first, end, c.tx.at})
	}
	c.deadFrom = end
	c.isAfter = false
}

// refill moves to the next window. Windows grow with the deletions that have been met, as there may be very many.
func (c *Cursor) refill() {
	const mostBatch = 1024
	tx := c.tx
	c.dead += c.trailing
	c.noteGap(c.from)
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
	c.trailing = 0
	if !tx.isNewerThanStore(first) {
		fetched := tx.fetchRange(first, batch, max(leastGap, min(c.dead, 4*mostBatch)))
		c.stored = fetched
		c.next = 0
		c.stop = fetched.Len()
		c.from = fetched.Next
		c.more = fetched.More
		c.trailing = fetched.Trailing
	}
	if c.changed {
		c.addFromHistory(first, batch)
	}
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
	c.stop = c.next + sort.Search(c.stop-c.next, func(i int) bool { return c.stored.Key(c.next+i).Compare(c.from) >= 0 })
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
	return tx.fetchRange(first, expected, leastGap)
}
