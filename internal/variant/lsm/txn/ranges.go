package txn

import (
	"slices"
	"sync"
	"sync/atomic"

	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/internal/variant/lsm/lsm"
	"ledgerline/internal/variant/lsm/store"
)

const (
	// The shared ranges take this share of the memory, as a divisor, up to mostRangeBytes.
	rangeShare     = 32
	mostRangeBytes = 64 << 20
	// usualRangeBytes is what a page of a hundred entries takes.
	usualRangeBytes = 20 << 10
)

// sharedRanges lets the listings of a busy directory share what one of them has merged from the store.
//
// A range that was fetched under one pin serves any pin that is no later: the history then has every change that the range lacks.
// It serves later pins too, for as long as its family does not change.
type sharedRanges []rangeSlot

func newSharedRanges(memoryBytes int64) sharedRanges {
	room := new(atomic.Int64)
	room.Store(min(memoryBytes/rangeShare, mostRangeBytes))
	ranges := make(sharedRanges, room.Load()/usualRangeBytes+1)
	for i := range ranges {
		ranges[i].room = room
	}
	return ranges
}

type rangeSlot struct {
	sync.Mutex
	// room is how many more bytes all the slots together may keep.
	room *atomic.Int64
	// asked is the hash of the key that was last fetched. Most ranges are wanted once, so only a second fetch is kept.
	asked uint64
	// kept, unless nil, was fetched with this limit under a pin of this tick.
	kept   *store.Range
	limit  int
	stored Tick
}

// find returns a range that has every change through a tick, or nil. The caller must release it.
func (s *rangeSlot) find(from layout.Key, limit int, stored Tick) *store.Range {
	s.Lock()
	defer s.Unlock()
	if s.kept == nil || !s.kept.From.Equal(from) || s.limit < limit || s.stored < stored {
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
		s.room.Add(s.kept.Bytes())
		s.kept.Release()
		s.kept = nil
	}
	if s.room.Load() <= 0 {
		return
	}
	s.room.Add(-fetched.Bytes())
	s.kept = fetched.Share()
	s.limit = limit
	s.stored = stored
}

// knownRange returns a range of the memo that reaches from a key, or from before it, to beyond it. It may return nil.
func (tx *Tx) knownRange(from layout.Key) *store.Range {
	for _, known := range tx.memo.ranges {
		if known.Covers(from) {
			return known
		}
	}
	return nil
}

func (tx *Tx) dropLastRange() {
	last := len(tx.memo.ranges) - 1
	tx.memo.ranges[last].Release()
	tx.memo.ranges = slices.Delete(tx.memo.ranges, last, last+1)
}

// fetchRange adds a range to the memo.
func (tx *Tx) fetchRange(source lsm.Source, from layout.Key, limit, patience int) *store.Range {
	h := tx.pin.history
	hash := from.Hash()
	slot := &h.ranges[hash%uint64(len(h.ranges))]
	lastChange := Tick(h.order.shelfOf(from).tick.Load())
	fetched := slot.find(from, limit, min(tx.pin.stored.Tick, lastChange))
	if fetched == nil {
		tx.countFetch()
		var err error
		fetched, err = h.store.FetchRange(source, from, limit, patience)
		check(err)
		slot.offer(fetched, hash, limit, tx.pin.stored.Tick)
	}
	tx.memo.ranges = append(tx.memo.ranges, fetched)
	return fetched
}
