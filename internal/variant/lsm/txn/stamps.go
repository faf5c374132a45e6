package txn

import (
	"slices"
	"sync/atomic"

	"ledgerline/internal/variant/lsm/warm"
)

// These tables are small enough to stay in a processor's cache, and spare nearly every look at the history. Each has, for
// every few hashes, the last tick that changed such a key. So either may suspect a key wrongly, but never clears one wrongly.

// recent is about every change, and has only the low bits of each tick.
type recent [1 << 15]uint32

func (r *recent) slot(hash uint64) *uint32 { return &r[hash%uint64(len(r))] }

func (r *recent) note(hash uint64, tick Tick) { *r.slot(hash) = uint32(tick) }

func (r *recent) mayHaveChanged(hash uint64, since Tick) bool {
	return int32(*r.slot(hash)-uint32(since)) > 0
}

// reshaped is about the writes of directories' nodes, and so ignores what their entries do to their tallies.
//
// A trail is checked against it for each of its steps and over a long time, and one wrong suspicion costs a whole walk.
// So a slot also tells the last key that changed from all the others.
type reshaped struct {
	// last has the tick of a slot's last change, above the tag of its key.
	last [reshapedSlots]atomic.Uint64
	// others is no earlier than any change of a key with another tag. It is stored before last, and loaded after it.
	others [reshapedSlots]atomic.Uint64
	// coarse has the tick of the last change in each of far fewer slots. It stays in a processor's cache, and settles most questions about the last few ticks.
	coarse [coarseSlots]atomic.Uint64
	latest atomic.Uint64
}

const (
	reshapedSlots = 1 << 15
	coarseSlots   = 1 << 8
	tagBits       = 16
)

// slotAndTag looks only at the low half of a hash, which is all that marks and trails keep.
func slotAndTag(hash uint64) (slot uint64, tag uint16) {
	return hash % reshapedSlots, uint16(hash / reshapedSlots)
}

func (r *reshaped) note(hash uint64, tick Tick) {
	slot, tag := slotAndTag(hash)
	last := r.last[slot].Load()
	if last != 0 && uint16(last) != tag {
		r.others[slot].Store(last >> tagBits)
	}
	r.last[slot].Store(uint64(tick)<<tagBits | uint64(tag))
	r.coarse[hash%coarseSlots].Store(uint64(tick))
	r.latest.Store(uint64(tick))
}

// warm asks for a hash's slot.
func (r *reshaped) warm(hash uint64) { warm.Line(&r.last[hash%reshapedSlots]) }

func (r *reshaped) mayHaveChanged(hash uint64, since Tick) bool {
	if Tick(r.coarse[hash%coarseSlots].Load()) <= since {
		return false
	}
	slot, tag := slotAndTag(hash)
	last := r.last[slot].Load()
	return Tick(last>>tagBits) > since && (uint16(last) == tag || Tick(r.others[slot].Load()) > since)
}

// areIntact reports whether none of some directories has been made, changed or removed after a tick.
func (r *reshaped) areIntact(hashes []uint32, since Tick) bool {
	return Tick(r.latest.Load()) <= since || !slices.ContainsFunc(hashes, func(hash uint32) bool { return r.mayHaveChanged(uint64(hash), since) })
}
