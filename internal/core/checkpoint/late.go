package checkpoint

import (
	"bytes"
	"slices"

	"ledgerline/internal/core/record"
)

// A range may arrive after the store has passed its checkpoint. The certified changes since then
// bring it up to date, so a slow source keeps only its own lanes waiting (journal/rebuilds-beside-the-load.md).

// holdsAt reports whether the store must stay at a checkpoint, since a range would otherwise need more changes than stay in memory.
func (r *resync) holdsAt(checkpoint uint64) bool {
	return r != nil && slices.ContainsFunc(r.lanes, func(l *lane) bool {
		return l.request != nil && l.request.Checkpoint+cachedCheckpoints <= checkpoint
	})
}

// pass notes the changes of a checkpoint that the store has been given.
func (r *resync) pass(checkpoint uint64, changes record.Batch) {
	if r != nil {
		r.passed[checkpoint] = changes
		delete(r.passed, checkpoint-cachedCheckpoints)
	}
}

// between returns the changes of the checkpoints after one and through another.
func (r *resync) between(after, through uint64) (changes []record.Batch) {
	for number := after + 1; number <= through; number++ {
		changes = append(changes, r.passed[number])
	}
	return changes
}

// updated returns what all the records of a span have become after some checkpoints' changes.
func updated(records record.Batch, s span, later []record.Batch) record.Batch {
	var inSpan []record.Batch
	for _, changes := range later {
		inSpan = append(inSpan, within(changes, s))
	}
	changes := record.Merge(inSpan...)
	if len(changes) == 0 {
		return records
	}
	now := make(record.Batch, 0, len(records)+len(changes))
	for c := range changes.All() {
		untouched := before(records, c.Key)
		now, records = append(now, untouched...), records[len(untouched):]
		if old, rest, ok := records.Next(); ok && bytes.Equal(old.Key, c.Key) {
			records = rest
		}
		if !c.Deleted {
			now.Add(c)
		}
	}
	return append(now, records...)
}
