//go:build known

package sim

import (
	"testing"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/fault"
)

// F2g: see journal/rare-failures.md.
func TestAnOverloadOnSlowDisksCostsASlowerHolderNoSeat(t *testing.T) {
	t.Parallel()
	plot := func(c cast) {
		const span, write = 9 * time.Second, 200 * time.Microsecond
		c.set(fault.Setting{Kind: fault.SlowWrites, Span: write}, span, c.seats[:2]...)
		c.set(fault.Setting{Kind: fault.SlowWrites, Span: 2 * write}, span, c.seats[2])
		c.set(fault.Setting{Kind: fault.SlowSyncs, Span: 100 * time.Millisecond}, 7*time.Second, c.sites...)
		c.offer("flood", 20_000, 7*time.Second)
		c.runUntil(c.now + span)
	}
	for seed := range *plotSeeds {
		// A leader reads the rating when it is elected.
		w := newWorld(seed, plotTrace(t))
		w.rated = 32_000
		if _, err := w.simulate(staged(plot)); err != nil {
			t.Error(err)
		}
	}
}

// F2h: see journal/replies-that-fill-the-links.md.
func TestALinkThatBreaksInAFloodOfPagesCostsNoSeat(t *testing.T) {
	stage(t, func(c cast) {
		const span = 8 * time.Second
		c.floodPages(span)
		c.runUntil(c.now + 2*time.Second)
		gateway := c.sitesOf(node.Gateway)[0].running
		gateway.after(0, gateway.ends[c.seats[0].index].close)
		c.runUntil(c.now + span - 2*time.Second)
	})
}
