package txn

import (
	"sync"

	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/internal/variant/lsm/store"
	"ledgerline/meta"
)

// memoryForRange keeps all the shared ranges to about a hundredth of the memory at worst.
const memoryForRange = 100 * 4 * meta.PageBytes

// sharedRanges lets the listings of a busy directory share what one of them has merged from the store.
//
// A range that was fetched under one pin serves any pin that is no later: the history then has every change that the range lacks.
type sharedRanges []rangeSlot

type rangeSlot struct {
	sync.Mutex
	// asked is the hash of the key that was last fetched. Most ranges are wanted once, so only a second fetch is kept.
	asked uint64
	// kept, unless nil, was fetched with this limit under a pin of this tick.
	kept   *store.Range
	limit  int
	stored Tick
}

// find returns a range that the caller must release, or nil.
func (s *rangeSlot) find(from layout.Key, limit int, stored Tick) *store.Range {
	s.Lock()
	defer s.Unlock()
	if s.kept == nil || s.kept.From != from || s.limit < limit || s.stored < stored {
		return nil
	}
	return s.kept.Share()
}

func (s *rangeSlot) offer(fetched *store.Range, hash uint64, limit int, stored Tick) {
	s.Lock()
	defer s.Unlock()
	if s.asked != hash {
		s.asked = hash
		return
	}
	if s.kept != nil {
		s.kept.Release()
	}
	s.kept = fetched.Share()
	s.limit = limit
	s.stored = stored
}

func (tx *Tx) fetchRange(from layout.Key, limit, patience int) *store.Range {
	for _, known := range tx.memo.ranges {
		if known.From == from {
			return known
		}
	}
	h := tx.pin.history
	hash := from.Hash()
	slot := &h.ranges[hash%uint64(len(h.ranges))]
	fetched := slot.find(from, limit, tx.pin.stored.Tick)
	if fetched == nil {
		tx.countFetch()
		var err error
		fetched, err = h.store.FetchRange(tx.source, from, limit, patience)
		check(err)
		slot.offer(fetched, hash, limit, tx.pin.stored.Tick)
	}
	tx.memo.ranges = append(tx.memo.ranges, fetched)
	return fetched
}
