package store

import (
	"strings"
	"sync"

	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/internal/variant/lsm/lsm"
	"ledgerline/meta"
)

// Range is the first records of a family from a key on. Its keys may be kept, but its values only until Release.
type Range struct {
	From    layout.Key
	Records []layout.Record
	// More says that others may follow, from Next on. Trailing counts the deletions that were stepped over after the last record.
	More     bool
	Next     layout.Key
	Trailing int
	values   []byte
}

var ranges = sync.Pool{New: func() any { return new(Range) }}

// FetchRange stops at the limit, or a little after it has enough bytes for a page, or once it has stepped over patience deletions in a row.
func (s *Store) FetchRange(source lsm.Source, from layout.Key, limit, patience int) (*Range, error) {
	const usualNameBytes = 28
	r := ranges.Get().(*Range)
	*r = Range{From: from, Records: r.Records[:0], values: r.values[:0]}
	if r.values == nil {
		// An empty value must not be nil.
		r.values = []byte{}
	}
	var names strings.Builder
	names.Grow(limit * usualNameBytes)
	err := s.engineOf[from.Table].Family(source, from.Append(nil), from.FamilyEnd(), limit, func(encoded, value []byte) bool {
		if value == nil {
			r.Trailing++
			return r.goesOn(encoded, r.Trailing < patience)
		}
		r.Trailing = 0
		key, name := layout.SplitKey(encoded)
		names.Write(name)
		key.Name = names.String()[names.Len()-len(name):]
		start := len(r.values)
		r.values = append(r.values, value...)
		r.Records = append(r.Records, layout.Record{Key: key, Value: r.values[start:len(r.values):len(r.values)]})
		return r.goesOn(encoded, len(r.Records) < limit && len(r.values)+names.Len() <= meta.PageBytes)
	})
	return r, err
}

// goesOn ends the range after a key, unless it has room.
func (r *Range) goesOn(encoded []byte, hasRoom bool) bool {
	if !hasRoom {
		r.More = true
		r.Next = layout.ParseKey(encoded).Successor()
	}
	return hasRoom
}

// Release lets the range's memory be used again.
func (r *Range) Release() { ranges.Put(r) }
