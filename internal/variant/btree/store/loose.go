package store

import (
	"math"

	"ledgerline/internal/core/record"
)

// Handles, leases, retry records and sessions are half of all changes. Most are overwritten or deleted within seconds, and only
// Scan ever reads them. So they lie loose, as the batches in which they came, and only what survives a merge of those is buffered.
type loose struct {
	batches []record.Batch
	bytes   int64
	// They all came after this checkpoint.
	after uint64
}

const (
	// gatherSlots is how often the wheel has them gathered. That adds to the lag of the oldest mark.
	gatherSlots = wheelSlots / 8
	// They may take one part in looseParts of the buffers' limit.
	looseParts = 4
)

func isLoose(table byte) bool { return table == 'h' || table == 'l' || table == 'r' || table == 's' }

// cutAtKind returns the front of a batch whose changes are all loose, or none.
func cutAtKind(changes record.Batch) (front record.Batch, areLoose bool) {
	first, rest, _ := changes.Next()
	areLoose = isLoose(first.Key[0])
	for len(rest) > 0 {
		change, after, _ := rest.Next()
		if isLoose(change.Key[0]) != areLoose {
			break
		}
		rest = after
	}
	return changes[:len(changes)-len(rest)], areLoose
}

// addCheckpoint adds the changes that follow the checkpoint which the tree shows.
func (t *Tree) addCheckpoint(changes record.Batch) {
	var kept record.Batch
	for len(changes) > 0 {
		front, areLoose := cutAtKind(changes)
		changes = changes[len(front):]
		if areLoose {
			kept = append(kept, front...)
		} else {
			t.add(front, bulkBytes, t.applied)
		}
	}
	if len(kept) == 0 {
		return
	}
	if len(t.loose.batches) == 0 {
		t.loose.after = t.applied
	}
	t.loose.batches = append(t.loose.batches, kept)
	t.loose.bytes += int64(cap(kept))
	if t.loose.bytes > t.bufferLimit()/looseParts {
		t.gather()
	}
}

// gather moves the loose changes into the buffers.
func (t *Tree) gather() {
	if len(t.loose.batches) > 0 {
		t.add(record.Merge(t.loose.batches...), bulkBytes, t.loose.after)
		t.loose = loose{}
	}
}

// firstLooseKey returns the least key of a loose table that is not below a given one, or nil if there is none.
func firstLooseKey(start []byte) []byte {
	var table int
	if len(start) > 0 {
		table = int(start[0])
	}
	if isLoose(byte(table)) {
		return start
	}
	for ; table <= math.MaxUint8; table++ {
		if isLoose(byte(table)) {
			return []byte{byte(table)}
		}
	}
	return nil
}
