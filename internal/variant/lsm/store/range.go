package store

import (
	"sort"
	"sync"
	"sync/atomic"
	"unsafe"

	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/internal/variant/lsm/lsm"
	"ledgerline/meta"
)

// Range is the first records of a family from a key on. Their keys and values point into it, and last until Release.
type Range struct {
	From layout.Key
	// More says that others may follow, from Next on. Trailing counts the deletions that were stepped over after the last record.
	More     bool
	Next     layout.Key
	Trailing int
	// packed has each record's name and then its value, back to back.
	packed []byte
	spans  []span
	// sharers counts its users but for one.
	sharers atomic.Int32
}

// span is a record's minor number, and where its name and its value begin and end.
type span struct {
	minor            uint64
	name, value, end uint32
}

// Len returns the number of records, of which a nil range has none.
func (r *Range) Len() int {
	if r == nil {
		return 0
	}
	return len(r.spans)
}

// Key returns that of a record.
func (r *Range) Key(i int) layout.Key {
	at := &r.spans[i]
	name := r.packed[at.name:at.value]
	return r.From.Table.Pair(r.From.Major, at.minor).WithName(unsafe.String(unsafe.SliceData(name), len(name)))
}

// Value returns that of a record.
func (r *Range) Value(i int) []byte {
	at := &r.spans[i]
	return r.packed[at.value:at.end:at.end]
}

// Covers reports whether a key lies in the stretch of which the range has every record.
func (r *Range) Covers(key layout.Key) bool {
	return r.From.SameFamily(key) && r.From.Compare(key) <= 0 && (!r.More || key.Compare(r.Next) < 0)
}

// Below returns how many records are below a key.
func (r *Range) Below(key layout.Key) int {
	return sort.Search(r.Len(), func(i int) bool { return r.Key(i).Compare(key) >= 0 })
}

func (r *Range) add(encoded, value []byte) {
	key, name := layout.SplitKey(encoded)
	start := len(r.packed)
	r.packed = append(append(r.packed, name...), value...)
	r.spans = append(r.spans, span{key.Minor, uint32(start), uint32(start + len(name)), uint32(len(r.packed))})
}

// A new range has room for a usual page. It must have some, since an empty value must not be nil.
var ranges = sync.Pool{New: func() any { return &Range{packed: make([]byte, 0, 12<<10), spans: make([]span, 0, 112)} }}

// FetchRange stops at the limit, or a little after it has enough bytes for a page, or once it has stepped over patience deletions in a row.
func (s *Store) FetchRange(source lsm.Source, from layout.Key, limit, patience int) (*Range, error) {
	// The range may outlive the call that the key points into.
	from = from.Clone()
	r := ranges.Get().(*Range)
	*r = Range{From: from, packed: r.packed[:0], spans: r.spans[:0]}
	err := s.readFamily(source, from, limit, func(encoded, value []byte) bool {
		if value == nil {
			r.Trailing++
			return r.goesOn(encoded, r.Trailing < patience)
		}
		r.Trailing = 0
		r.add(encoded, value)
		return r.goesOn(encoded, r.Len() < limit && len(r.packed) <= meta.PageBytes)
	})
	return r, err
}

func (s *Store) readFamily(source lsm.Source, from layout.Key, expected int, yield func(key, value []byte) bool) error {
	if from.Table == layout.Trash {
		return s.trash.read(source, from.Append(nil), expected, yield)
	}
	return s.engineOf[from.Table].Family(source, from.Append(nil), from.FamilyEnd(), expected, yield)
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
func (r *Range) Bytes() int64 { return int64(cap(r.spans)*int(unsafe.Sizeof(span{})) + cap(r.packed)) }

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
