package store

import (
	"sync"
	"sync/atomic"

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
	// names has the records' names back to back while they are being fetched, and nameEnds where each ends.
	names    []byte
	nameEnds []int
	// sharers counts its users but for one.
	sharers atomic.Int32
}

var ranges = sync.Pool{New: func() any { return new(Range) }}

// FetchRange stops at the limit, or a little after it has enough bytes for a page, or once it has stepped over patience deletions in a row.
func (s *Store) FetchRange(source lsm.Source, from layout.Key, limit, patience int) (*Range, error) {
	// The range may outlive the call that the key points into.
	from = from.Clone()
	r := ranges.Get().(*Range)
	*r = Range{From: from, Records: r.Records[:0], values: r.values[:0], names: r.names[:0], nameEnds: r.nameEnds[:0]}
	if r.values == nil {
		// An empty value must not be nil.
		r.values = []byte{}
	}
	err := s.readFamily(source, from, limit, func(encoded, value []byte) bool {
		if value == nil {
			r.Trailing++
			return r.goesOn(encoded, r.Trailing < patience)
		}
		r.Trailing = 0
		key, name := layout.SplitKey(encoded)
		r.names = append(r.names, name...)
		r.nameEnds = append(r.nameEnds, len(r.names))
		start := len(r.values)
		r.values = append(r.values, value...)
		r.Records = append(r.Records, layout.Record{Key: key, Value: r.values[start:len(r.values):len(r.values)]})
		return r.goesOn(encoded, len(r.Records) < limit && len(r.values)+len(r.names) <= meta.PageBytes)
	})
	r.nameRecords()
	return r, err
}

func (s *Store) readFamily(source lsm.Source, from layout.Key, expected int, yield func(key, value []byte) bool) error {
	if from.Table == layout.Trash {
		return s.trash.read(source, from.Append(nil), expected, yield)
	}
	return s.engineOf[from.Table].Family(source, from.Append(nil), from.FamilyEnd(), expected, yield)
}

// nameRecords gives the keys their names, in one string of just the right size.
func (r *Range) nameRecords() {
	names := string(r.names)
	start := 0
	for i, end := range r.nameEnds {
		r.Records[i].Key = r.Records[i].Key.WithName(names[start:end])
		start = end
	}
}

// goesOn ends the range after a key, unless it has room.
func (r *Range) goesOn(encoded []byte, hasRoom bool) bool {
	if !hasRoom {
		r.More = true
		r.Next = layout.ParseKey(encoded).Successor()
	}
	return hasRoom
}

// Bytes returns about how much memory the range holds.
func (r *Range) Bytes() int64 {
	const recordBytes = 72
	return int64(cap(r.Records)*recordBytes + cap(r.values) + cap(r.names) + len(r.names))
}

// Share adds a user, who must not change the range, and must release it.
func (r *Range) Share() *Range {
	r.sharers.Add(1)
	return r
}

// Release ends one use. After the last, the range's memory is used again.
func (r *Range) Release() {
	sharers := r.sharers.Add(-1)
	if sharers < 0 {
		ranges.Put(r)
	}
}
