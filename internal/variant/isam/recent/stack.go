package recent

import (
	"bytes"

	"ledgerline/internal/variant/isam/live"
	"ledgerline/internal/variant/isam/warm"
)

// Stack is consecutive generations, from the oldest.
type Stack []*Generation

// Append adds a generation and all that have followed it.
func (s Stack) Append(oldest *Generation) Stack {
	for g := oldest; g != nil; g = g.newer.Load() {
		s = append(s, g)
	}
	return s
}

// Get returns a row's value as of an epoch, and the epoch at which it was written. If it is not known here, the store has the answer.
func (s Stack) Get(key []byte, hash Hash, epoch live.Epoch) (value []byte, since live.Epoch, known bool) {
	for i := len(s) - 1; i >= 0; i-- {
		found := s[i].find(key, hash)
		if found == nil {
			continue
		}
		v := found.at(epoch)
		if v != nil {
			return v.value, v.epoch, true
		}
	}
	return nil, 0, false
}

// WarmFilters must come well before WarmBuckets, if that is not to wait.
func (s Stack) WarmFilters(hashes []Hash) {
	for _, g := range s {
		for _, hash := range hashes {
			g.warmFilter(hash)
		}
	}
}

// WarmBuckets must come well before WarmRows, if that is not to wait.
func (s Stack) WarmBuckets(hashes []Hash) {
	for _, g := range s {
		for _, hash := range hashes {
			if g.mayHave(hash) {
				warm.Object(g.bucket(hash))
			}
		}
	}
}

// WarmRows asks for the rows that Get will look at first.
func (s Stack) WarmRows(hashes []Hash) {
	for _, g := range s {
		for _, hash := range hashes {
			g.warmRow(hash)
		}
	}
}

// Cursor visits, as of an epoch, rows of one table and first number. It shows deletions too, with a nil Value.
type Cursor struct {
	// Key is nil once no row is left.
	Key, Value []byte

	end   []byte
	epoch live.Epoch
	// ahead has the next row of each generation that has one, from the oldest.
	ahead []*rung
}

// WarmOpen makes Open quicker for a while.
func (s Stack) WarmOpen(start []byte) {
	for _, g := range s {
		relatives, _ := g.family(start)
		warm.Object(relatives)
	}
}

// Open sets a cursor at the first row from start up to but not including end, which it keeps.
func (s Stack) Open(c *Cursor, start, end []byte, epoch live.Epoch) {
	c.end = end
	c.epoch = epoch
	c.ahead = c.ahead[:0]
	for _, g := range s {
		relatives, owner := g.family(start)
		first := relatives.seek(start, owner)
		if first != nil {
			c.ahead = append(c.ahead, first)
		}
	}
	c.Key = nil
	c.Advance()
}

// Advance moves to the next row.
func (c *Cursor) Advance() {
	passed := c.Key
	c.Key = nil
	for i, next := range c.ahead {
		for next != nil && (bytes.Equal(next.key, passed) || next.row.at(c.epoch) == nil) && bytes.Compare(next.key, c.end) < 0 {
			next = next.next[0].Load()
		}
		if next != nil && bytes.Compare(next.key, c.end) >= 0 {
			next = nil
		}
		c.ahead[i] = next
		if next != nil && (c.Key == nil || bytes.Compare(next.key, c.Key) <= 0) {
			c.Key = next.key
			c.Value = next.row.at(c.epoch).value
		}
	}
}
