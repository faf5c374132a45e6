package sqlite

import (
	"bytes"
	"sort"

	"ledgerline/internal/record"
)

const (
	// A draft is merged with the newer ones once they are draftFanout times its
	// size, unless it has reached settledDraftBytes.
	draftFanout       = 4
	settledDraftBytes = 3 << 20
	// draftStride is how many changes lie between two of a draft's offsets.
	draftStride = 8
)

// draft is an immutable sorted batch that waits in memory for a flush.
type draft struct {
	changes record.Batch
	offsets []uint32
	filter  filter
}

func newDraft(changes record.Batch) *draft {
	d := &draft{changes: changes}
	keys := filterBuilder{hashes: make([]keyHash, 0, len(changes)/32)}
	for i, rest := 0, changes; len(rest) > 0; i++ {
		if i%draftStride == 0 {
			d.offsets = append(d.offsets, uint32(len(changes)-len(rest)))
		}
		var key []byte
		key, rest = firstKey(rest)
		keys.add(key)
	}
	d.filter = keys.build()
	return d
}

// from returns the changes at and after key.
func (d *draft) from(key []byte) record.Batch {
	i := sort.Search(len(d.offsets), func(i int) bool {
		first, _ := firstKey(d.changes[d.offsets[i]:])
		return precedes(key, first)
	})
	return skipTo(d.changes[d.offsets[max(i-1, 0)]:], key)
}

// within returns the changes in a span.
func (d *draft) within(s span) record.Batch {
	b := d.from(s.start)
	if s.end != nil {
		b = b[:len(b)-len(d.from(s.end))]
	}
	return b
}

// firstKey returns the key of a batch's first change, which must exist, and the
// changes after it. It is Next without the checks, for loops that skip.
func firstKey(b record.Batch) (key []byte, rest record.Batch) {
	if b[0]|b[1] >= 0x80 {
		c, rest, _ := b.Next()
		return c.Key, rest
	}
	end := 2 + int(b[0])
	return b[2:end], b[end+max(int(b[1])-1, 0):]
}

// skipTo returns a sorted batch from its first change at or after key.
func skipTo(b record.Batch, key []byte) record.Batch {
	for len(b) > 0 {
		first, rest := firstKey(b)
		if !precedes(first, key) {
			break
		}
		b = rest
	}
	return b
}

// precedes reports whether a is less than b. Most keys differ within their group.
func precedes(a, b []byte) bool {
	if len(a) >= groupBytes && len(b) >= groupBytes && a[0] == b[0] && keyNumber(a) != keyNumber(b) {
		return keyNumber(a) < keyNumber(b)
	}
	return bytes.Compare(a, b) < 0
}

// stackDraft returns a new stack, newest first, with changes on top. It keeps
// the stack short by merging small drafts.
func stackDraft(stack []*draft, changes record.Batch) []*draft {
	depth, newerBytes := 0, len(changes)
	for i, d := range stack {
		if len(d.changes) >= settledDraftBytes {
			break
		}
		if newerBytes >= draftFanout*len(d.changes) {
			depth = i + 1
		}
		newerBytes += len(d.changes)
	}
	if depth > 0 {
		changes = mergeDrafts(changes, stack[:depth])
	}
	return append([]*draft{newDraft(changes)}, stack[depth:]...)
}

func mergeDrafts(newest record.Batch, older []*draft) record.Batch {
	var m merger
	m.addBatch(newest)
	for _, d := range older {
		m.addBatch(d.changes)
	}
	merged := make(record.Batch, 0, len(newest)+draftBytes(older))
	for c, _ := m.next(); c != nil; c, _ = m.next() { // batches cannot fail
		merged.Add(*c)
	}
	return merged
}

func draftBytes(drafts []*draft) (n int) {
	for _, d := range drafts {
		n += cap(d.changes)
	}
	return n
}
