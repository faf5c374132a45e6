package pebble

import (
	"math/rand/v2"
	"sync/atomic"
)

// memoWays slots fill a line of the processor's cache.
const memoWays = 4

// A memo holds values that can be worked out again, and that say themselves whether
// they are still true. So it may forget any, or give an older one than the last put,
// and in return it takes no lock, and a search reads one line before the item.
//
// The items that it returns never change, and may be kept.
type memo struct {
	seed        uint64 // secret, so that clients cannot aim names at one bucket
	buckets     [][memoWays]memoSlot
	budgetBytes int64

	_         [lineBytes]byte
	sizeBytes atomic.Int64
	hand      atomic.Uint64 // the bucket that was last emptied to keep within the budget
}

// A slot's label is the top of its key's hash over the item's size. It is only a hint,
// since it is not written in one step with the item.
type memoSlot struct {
	label atomic.Uint64
	item  atomic.Pointer[item]
}

const labelSizeMask = 1<<24 - 1

func (s *memoSlot) isFor(hash uint64) bool { return s.label.Load()^hash <= labelSizeMask }

func newMemo(budgetBytes, usualItemBytes int64) *memo {
	buckets := make([][memoWays]memoSlot, budgetBytes/usualItemBytes/memoWays+1)
	return &memo{seed: rand.Uint64(), buckets: buckets, budgetBytes: budgetBytes}
}

func (m *memo) bucket(hash uint64) *[memoWays]memoSlot {
	return &m.buckets[filterWord(hash, len(m.buckets))]
}

// guess returns the item that a hash seems to stand for, or nil.
func (m *memo) guess(hash uint64) *item {
	b := m.bucket(hash)
	for i := range b {
		if b[i].isFor(hash) {
			return b[i].item.Load()
		}
	}
	return nil
}

// get returns k's item, or nil.
func (m *memo) get(k key) *item {
	it := m.guess(k.hash(m.seed))
	if it == nil {
		return nil
	}
	if it.touchUsual(); !it.holds(k) {
		return nil
	}
	return it
}

func (m *memo) put(k key, value []byte) *item {
	hash, e := k.hash(m.seed), entry{borrow(value), true}
	hint(m.bucket(hash))
	it := writeItem(make([]byte, itemBytes(k, e)), k, e)
	m.replace(m.slotFor(hash), hash&^labelSizeMask|uint64(it.sizeBytes()), it)
	for m.sizeBytes.Load() > m.budgetBytes && m.emptyNextBucket() {
	}
	return it
}

// slotFor prefers the hash's own slot, and then an empty one.
func (m *memo) slotFor(hash uint64) *memoSlot {
	b := m.bucket(hash)
	choice := &b[rand.N(memoWays)]
	for i := range b {
		if b[i].isFor(hash) {
			return &b[i]
		}
		if b[i].item.Load() == nil {
			choice = &b[i]
		}
	}
	return choice
}

func (m *memo) replace(slot *memoSlot, label uint64, it *item) {
	slot.item.Store(it)
	m.sizeBytes.Add(int64(label&labelSizeMask) - int64(slot.label.Swap(label)&labelSizeMask))
}

// emptyNextBucket reports false once in each turn through the buckets.
func (m *memo) emptyNextBucket() bool {
	next := m.hand.Add(1) % uint64(len(m.buckets))
	for i := range memoWays {
		m.replace(&m.buckets[next][i], 0, nil)
	}
	return next != 0
}

// touch reads the buckets of at most touchBatch keys, and then their items (see warm.go).
func (m *memo) touch(keys []key) {
	hashes := make([]uint64, 0, touchBatch)
	for _, k := range keys {
		hash := k.hash(m.seed)
		hashes = append(hashes, hash)
		hint(m.bucket(hash))
	}
	items := make([]*item, 0, touchBatch)
	for _, hash := range hashes {
		if it := m.guess(hash); it != nil {
			items = append(items, it)
			hint(it)
		}
	}
	touchItems(items)
}
