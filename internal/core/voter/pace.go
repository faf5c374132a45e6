package voter

import (
	"time"

	"ledgerline/internal/core/node"
)

// Each submission costs the leader and every seat more than the calls in it. So while busyCalls await answers,
// calls that come in a stream are gathered for gatherTime. A stream is bursts that are under streamGap apart on
// average, as from thousands of connections. Up to paceCredit of longer gaps is remembered, so a few clients
// that send in frames do not wait, even when their frames meet. See journal/where-a-request-waits.md.
const (
	busyCalls  = 64
	gatherTime = time.Millisecond
	streamGap  = 250 * time.Microsecond
	paceCredit = 8 * streamGap
)

// With more calls in flight than a few busy clients have, submissions are apart whether or not they
// come in a stream. The gap grows to ratedGap at ratedCalls, which a gateway has at the rated load.
const (
	ratedCalls = 256
	ratedGap   = 2 * time.Millisecond
)

// At least gapsPerTurnaround of either kind fit in the time that a bundle takes.
const gapsPerTurnaround = 10

// pace spaces a voter's submissions.
type pace struct {
	sentAt time.Duration
	// paidAt is when the bursts so far will have had their gaps.
	paidAt time.Duration
	// arrived says that the present burst has brought calls.
	arrived    bool
	turnaround node.Turnaround
}

func (p *pace) endBurst(now time.Duration) {
	if p.arrived {
		p.arrived = false
		p.paidAt = min(max(p.paidAt, now-paceCredit)+streamGap, now+gatherTime)
	}
}

// left is how long the next submission must wait. A clock that stands still or goes back holds nothing up.
func (p *pace) left(now time.Duration, inFlight int) time.Duration {
	if now <= p.sentAt || inFlight < busyCalls {
		return 0
	}
	gap := ratedGap * time.Duration(min(inFlight, ratedCalls)-busyCalls) / (ratedCalls - busyCalls)
	gap = max(gap, min(p.paidAt-p.sentAt, gatherTime))
	return max(p.sentAt+min(gap, p.turnaround.Part(gapsPerTurnaround))-now, 0)
}
