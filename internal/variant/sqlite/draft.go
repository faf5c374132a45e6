package sqlite

import (
	"bytes"

	"ledgerline/internal/core/record"
)

const (
	// A draft is merged with the newer ones once they are draftFanout times its
	// size, unless it has reached settledDraftBytes.
	draftFanout       = 4
	settledDraftBytes = 3 << 20
	// draftStride is how many changes lie between two of a draft's fences.
	draftStride = 8
)

// draft is an immutable sorted batch that waits in memory for a flush.
type draft struct {
	filter  filter
	changes record.Batch
	fences
	offsets []uint32 // of each fence's change
}

// newDraft returns the hashes of the draft's filter too.
func newDraft(changes record.Batch) (*draft, []keyHash) {
	d := &draft{changes: changes}
	keys := filterBuilder{hashes: make([]keyHash, 0, len(changes)/32)}
	var last []byte
	for i, rest := 0, changes; len(rest) > 0; i++ {
		key, after := firstKey(rest)
		if i%draftStride == 0 {
			d.addFence(key[:sharedPrefix(last, key)+1])
			d.offsets = append(d.offsets, uint32(len(changes)-len(rest)))
		}
		keys.add(key, hashKey(key))
		last, rest = key, after
	}
	d.index()
	d.filter = keys.build()
	return d, keys.hashes
}

// from returns the changes at and after key.
func (d *draft) from(key []byte) record.Batch {
	return skipTo(d.changes[d.offsets[d.partFor(key)]:], key)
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

// stackDraft returns a new stack, newest first, with changes on top, and adds their
// keys to a sieve. It keeps the stack short by merging small drafts.
func stackDraft(stack []*draft, changes record.Batch, sieve filter) []*draft {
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
	top, hashes := newDraft(changes)
	sieve.add(hashes)
	return append([]*draft{top}, stack[depth:]...)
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
