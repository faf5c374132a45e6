package bolt

import (
	"bytes"
	"math/bits"
	"sync/atomic"

	"ledgerline/internal/core/record"
)

// A batchNumber counts the batches that a store has been given since it was
// opened. What it had then is batch 0. At four a second, they last for decades.
type batchNumber uint32

// history says which batches a run was made of.
type history struct {
	// notedFrom is the oldest of them, or 0 if some were not noted in the recency table.
	notedFrom batchNumber
	newest    batchNumber
}

// historyOf returns the history of a merge.
func historyOf(runs []*run) (h history) {
	for i, r := range runs {
		if h.newest = max(h.newest, r.newest); i == 0 || r.notedFrom < h.notedFrom {
			h.notedFrom = r.notedFrom
		}
	}
	return h
}

// The recency table holds the last batch that changed each key or anything beneath
// each prefix, so that a lookup can skip the runs that are newer. Most runs are
// young and small, so it skips most. Keys share places, and so may seem to have
// changed later than they did, but never earlier.
//
// An inode's place is picked by its number, and any other by hashKey.
type recency []atomic.Uint32

func newRecency(bytes int) recency { return make(recency, 1<<bits.Len(uint(bytes/8))) }

func (t recency) place(picker uint64) *atomic.Uint32 { return &t[picker&uint64(len(t)-1)] }

func (t recency) last(picker uint64) batchNumber { return batchNumber(t.place(picker).Load()) }

// note must come before the batch is visible.
func (t recency) note(changes record.Batch, number batchNumber) {
	// Each place is warmed when it enters this ring, and written when it leaves.
	var ring [16]*atomic.Uint32
	oldest := 0
	enter := func(place *atomic.Uint32) {
		if warm(place); ring[oldest] != nil {
			ring[oldest].Store(uint32(number))
		}
		ring[oldest], oldest = place, (oldest+1)%len(ring)
	}
	var prefix []byte
	for c := range changes.All() {
		switch {
		case isInodeKey(c.Key):
			enter(t.place(keyNumber(c.Key)))
		case !isLive(c.Key):
			enter(t.place(hashKey(c.Key)))
			if len(c.Key) > prefixBytes && !bytes.Equal(c.Key[:prefixBytes], prefix) {
				prefix = c.Key[:prefixBytes]
				enter(t.place(hashKey(prefix)))
			}
		}
	}
	for range ring {
		enter(nil)
	}
}
