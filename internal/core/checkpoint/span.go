package checkpoint

import (
	"bytes"
	"encoding/binary"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/meta"
)

// The host knows this much of the keys in spec/SPEC.md: a table's letter, then
// mostly a number below the state's base. It uses that only to spread work, and to tell how much is left.
const (
	accountTable    = 'a'
	eventTable      = 'c'
	directoryTable  = 'd'
	entryTable      = 'e'
	globalsTable    = 'g'
	sharedTable     = 'n'
	backlinkTable   = 'p'
	parentTable     = 'q'
	trashTable      = 't'
	xattrTable      = 'x'
	largeValueTable = 'y'

	numberBytes      = 8
	numberedKeyBytes = 1 + numberBytes
	maxKeyBytes      = meta.MaxTrashKey
)

// largeTables are those that grow with the files, ascending.
var largeTables = []byte{eventTable, directoryTable, entryTable, sharedTable, backlinkTable, parentTable, xattrTable, largeValueTable}

// span is the keys from start up to but not including end. An empty end is no end.
type span struct{ start, end []byte }

func (s span) endsAfter(key []byte) bool { return len(s.end) == 0 || bytes.Compare(key, s.end) < 0 }

func numberedKey(table byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{table}, number)
}

// scan returns a span's records until they fill limit bytes, and the first key left out.
func scan(store variant.Store, s span, limit int) (records record.Batch, next []byte, err error) {
	if !s.endsAfter(s.start) {
		return nil, nil, nil
	}
	if len(s.end) == 0 {
		s.end = nil
	}
	err = store.Scan(s.start, s.end, func(key, value []byte) bool {
		if len(records) >= limit {
			next = bytes.Clone(key)
			return false
		}
		if len(records) >= 64<<10 && cap(records) < limit {
			records = append(make(record.Batch, 0, limit+meta.MaxReplyBytes), records...)
		}
		records.Put(key, value)
		return true
	})
	return records, next, err
}

// before returns the part of a sorted batch that precedes a key.
func before(b record.Batch, key []byte) record.Batch {
	rest := b
	for c, after, ok := rest.Next(); ok && bytes.Compare(c.Key, key) < 0; c, after, ok = rest.Next() {
		rest = after
	}
	return b[:len(b)-len(rest)]
}

// within returns the part of a sorted batch that lies in a span.
func within(b record.Batch, s span) record.Batch {
	if b = b[len(before(b, s.start)):]; len(s.end) == 0 {
		return b
	}
	return before(b, s.end)
}

// without returns the changes that lie in none of the spans, which are in order.
func without(changes record.Batch, spans []span) record.Batch {
	if len(spans) == 0 {
		return changes
	}
	var kept record.Batch
	for c := range changes.All() {
		for len(spans) > 0 && !spans[0].endsAfter(c.Key) {
			spans = spans[1:]
		}
		if len(spans) == 0 || bytes.Compare(c.Key, spans[0].start) < 0 {
			kept.Add(c)
		}
	}
	return kept
}
