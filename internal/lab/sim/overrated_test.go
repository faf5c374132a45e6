package sim

import (
	"slices"
	"testing"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/fault"
)

// The load is within the rating throughout. Writes grow costlier until two variants cannot do it, and then until none can.
// The oracle sees to it that nobody is ejected.
func TestACellThatFallsBelowItsRatingStaysWholeAndSteady(t *testing.T) {
	const offered, settling, seconds = 2500, 12, 18
	stage(t, func(c cast) {
		variantOf := func(seats []*site, e *site) bool {
			return slices.ContainsFunc(seats, func(s *site) bool { return s.Variant == e.Variant })
		}
		if !slices.ContainsFunc(c.standbys, func(e *site) bool { return !variantOf(c.seats, e) }) {
			return // only a fourth variant can bear out a slow holder
		}
		load := c.offer("load", offered, seconds*time.Second)
		var shares []int
		for second := range seconds {
			slower := time.Duration(720+24*second) * time.Microsecond
			for _, e := range c.sitesOf(node.Executor) {
				writeTime := slower
				if variantOf(c.seats[:2], e) {
					writeTime = slower * 4 / 5
				}
				c.set(fault.Setting{Kind: fault.SlowWrites, Span: writeTime}, time.Second, e)
			}
			load.answered = 0
			c.runUntil(c.now + time.Second)
			shares = append(shares, 100*load.answered/int(2*time.Second/slower))
		}
		steady, sum := shares[settling:], 0
		for _, share := range steady {
			sum += share
		}
		// Rounds take time too, so the slower variants can do up to a tenth less than their writes suggest.
		if sum < 85*len(steady) || slices.Min(steady) < 65 {
			c.violate(Serves, "it answered %v percent of what the slower variants can do", shares)
		}
		c.runUntil(c.now + 3*time.Second)
	})
}
