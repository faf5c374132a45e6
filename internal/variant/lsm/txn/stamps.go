package txn

import (
	"slices"
	"sync/atomic"
)

// These tables are small enough to stay in a processor's cache, and spare nearly every look at the history. Each has, for
// every few hashes, the last tick that changed such a key. So either may suspect a key wrongly, but never clears one wrongly.

// recent is about every change, and has only the low bits of each tick.
type recent [1 << 15]uint32

func (r *recent) note(hash uint64, tick Tick) { r[hash%uint64(len(r))] = uint32(tick) }

func (r *recent) mayHaveChanged(hash uint64, since Tick) bool {
	return int32(r[hash%uint64(len(r))]-uint32(since)) > 0
}

// reshaped is about the writes of directories' nodes, and so ignores what their entries do to their tallies.
type reshaped struct {
	ticks  [1 << 15]atomic.Uint64
	latest atomic.Uint64
}

func (r *reshaped) note(hash uint64, tick Tick) {
	r.ticks[hash%uint64(len(r.ticks))].Store(uint64(tick))
	r.latest.Store(uint64(tick))
}

func (r *reshaped) mayHaveChanged(hash uint64, since Tick) bool {
	return Tick(r.ticks[hash%uint64(len(r.ticks))].Load()) > since
}

// areIntact reports whether none of some directories has been made, changed or removed after a tick.
func (r *reshaped) areIntact(hashes []uint32, since Tick) bool {
	return Tick(r.latest.Load()) <= since || !slices.ContainsFunc(hashes, func(hash uint32) bool { return r.mayHaveChanged(uint64(hash), since) })
}
