package voter

import (
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// A probe is a bundle that the seats must answer through the monitor too. A gateway
// cannot prove that a seat left it without a reply; the monitor can see that for itself.
const (
	// probeTicks is the least time between probes for one missing ballot.
	probeTicks = node.Tenth
	// lingerTicks is how long such a probe waits for that ballot. The monitor lets a seat
	// trail by up to twice its limit on lateness with a vote, and as much again with the reply.
	lingerTicks = 10 * node.Second
)

// makesProbe reports whether a bundle's replies should also come through the monitor.
func (v *Voter) makesProbe(b *box) bool {
	if v.probeOnce && v.ticks-v.probedAt >= probeTicks {
		v.probeOnce, v.probedAt, b.closesAt = false, v.ticks, v.ticks+lingerTicks
		return true
	}
	return v.ticks < v.probeAllUntil || v.outOfEarshot()
}

// outOfEarshot reports whether the seats that this gateway has no link to leave it
// short of a majority, as just after a start or a partition. Replies must then
// come through the monitor.
func (v *Voter) outOfEarshot() bool {
	heard := 0
	for i, seat := range v.view.Seats {
		if i < wire.SeatCount && v.linked[seat.Executor] {
			heard++
		}
	}
	return heard < 2
}
