package rules

import (
	"slices"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant/pagelog/shelf"
	"ledgerline/internal/variant/pagelog/text"
)

const touchedBuckets = 1 << 12

// touched is the records that the round in hand has written. It is small enough to stay in the processor's cache.
type touched struct {
	rows []touch
	// born has the keys that it has made in the tables that are scanned, in that order.
	born []string
	// latest and a touch's older are one more than a row, or 0.
	latest [touchedBuckets]int32
}

// touch is a record at the start of the round, and now.
type touch struct {
	before, after shelf.Entry
	hash          uint64
	older         int32
	// revived says that it was put after it was deleted. The history shows that even if it is no change, since a gap may span it.
	revived bool
}

// isChange is the rule of §3.
func (t *touch) isChange() bool {
	isLargeValue := t.after.Key[0] == xattrValues && !t.after.Deleted
	return t.before.Deleted != t.after.Deleted || t.before.Value != t.after.Value || isLargeValue
}

func (t *touched) find(key string, hash uint64) *touch {
	for row := t.latest[hash%touchedBuckets]; row != 0; row = t.rows[row-1].older {
		found := &t.rows[row-1]
		if found.hash == hash && found.after.Key == key {
			return found
		}
	}
	return nil
}

func (t *touched) add(before, after shelf.Entry, hash uint64) {
	earlier := t.find(after.Key, hash)
	if earlier != nil {
		earlier.revived = !after.Deleted && (earlier.revived || earlier.after.Deleted)
		earlier.after = after
		return
	}
	t.rows = append(t.rows, touch{before: before, after: after, hash: hash, older: t.latest[hash%touchedBuckets]})
	t.latest[hash%touchedBuckets] = int32(len(t.rows))
}

// report appends the round's changes.
func (t *touched) report(changes *record.Batch) {
	const headerBytes = 5
	bytes := 0
	for i := range t.rows {
		bytes += headerBytes + len(t.rows[i].after.Key) + len(t.rows[i].after.Value)
	}
	*changes = slices.Grow(*changes, bytes)
	for i := range t.rows {
		after := &t.rows[i].after
		if t.rows[i].isChange() && !isDerived(after.Key[0]) {
			changes.Add(record.Change{Key: text.Bytes(after.Key), Value: text.Bytes(after.Value), Deleted: after.Deleted})
		}
	}
}

func (t *touched) reset() {
	for i := range t.rows {
		t.latest[t.rows[i].hash%touchedBuckets] = 0
	}
	clear(t.rows)
	t.rows = t.rows[:0]
	t.born = emptied(t.born)
}
