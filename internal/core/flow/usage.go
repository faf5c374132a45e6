package flow

import (
	"cmp"
	"time"

	"ledgerline/internal/core/node"
)

// usage says how much of the cell's capacity is in use, for `status`. Its paces are in weight a tick,
// by the clock: the leader of a full cell misses ticks, and would overstate what that cell can do.
type usage struct {
	// done is all the weight as of doneAt.
	done   float64
	doneAt time.Duration
	// pace is the recent mean. capacity is what that was when the cell was last full, or any more since, or 0 if it never was.
	pace, capacity float64
}

// tick is told the least that the capacity can be.
func (u *usage) tick(w *window, now time.Duration, least float64) {
	ticks := max(float64(now-u.doneAt)/float64(node.Tick), 0)
	u.pace = (u.pace*float64(latelyTicks) + w.done - u.done) / (float64(latelyTicks) + ticks)
	u.done, u.doneAt = w.done, now
	switch {
	case w.limited.length > 2*latelyTicks && w.limited.gap == 0:
		u.capacity = max(u.pace, least)
	case u.capacity > 0:
		u.capacity = max(u.capacity, u.pace)
	}
}

// followUsage believes a capacity below the rating only on two variants' evidence, so that no liar sets it.
func (g *Gate) followUsage() {
	least := g.brake.rated()
	if g.Starved() {
		least = 0
	}
	g.usage.tick(&g.window, g.progress.Now, least)
}

// usedPercent goes by the rating until the cell has been full.
func (g *Gate) usedPercent() uint32 {
	if g.window.limited.length > provenTicks {
		return 100
	}
	return uint32(min(100*g.usage.pace/cmp.Or(g.usage.capacity, g.brake.rated()), 100))
}
