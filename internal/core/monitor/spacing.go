package monitor

import (
	"time"

	"ledgerline/internal/core/node"
)

// A spacing is a budget of processor time for batches whose cost hardly depends on what they hold. They
// are further apart the more work the seats have in hand, so that time which is saved is not spent on
// smaller batches. A lone client's next request comes later than its gap ends. See journal/paying-for-work.md.
type spacing struct {
	// The gap grows quickly up to the cost of a few busy clients, and then slowly up to that of the rated load.
	busy, rated gap
	// parts is how many gaps, at least, fit in the turnaround of a round.
	parts int
}

type gap struct {
	length time.Duration
	cost   uint64
}

var (
	// A round costs six syncs and some thirty messages.
	roundSpacing = spacing{busy: gap{1800 * time.Microsecond, 64}, rated: gap{4 * time.Millisecond, 512}, parts: 8}
	// A batch of reads costs a dozen messages and three signatures.
	readSpacing = spacing{busy: gap{900 * time.Microsecond, 32}, rated: gap{2 * time.Millisecond, 160}, parts: 16}
)

// busyRounds in flight get the gap of busy clients at least. A slow disk would otherwise be given many small ones.
const busyRounds = 2

// left is how much remains of the gap, so long after the last batch. A clock that
// stands still or goes back holds nothing up.
func (s spacing) left(since time.Duration, cost uint64, turnaround node.Turnaround) time.Duration {
	if since <= 0 {
		return 0
	}
	from, to := gap{}, s.busy
	if cost > s.busy.cost {
		from, to = s.busy, s.rated
	}
	length := from.length + (to.length-from.length)*time.Duration(min(cost, to.cost)-from.cost)/time.Duration(to.cost-from.cost)
	return max(min(length, turnaround.Part(s.parts))-since, 0)
}

// maxTimedRounds are more than a cell in good health has unsettled. An older one counts as if it were settled now.
const maxTimedRounds = 32

// roundTimes measures the turnaround of rounds, from their proposal until two holders have voted alike.
type roundTimes struct {
	// closedAt has the moments of the latest proposals, oldest first.
	closedAt   []time.Duration
	turnaround node.Turnaround
}

// settle takes how many of the latest rounds are unsettled.
func (r *roundTimes) settle(unsettled uint64, now time.Duration) {
	for uint64(len(r.closedAt)) > min(unsettled, maxTimedRounds) {
		r.turnaround.Note(now - r.closedAt[0])
		r.closedAt = r.closedAt[1:]
	}
}

// spacesRound reports whether the next round must wait. A full one gains nothing by that.
// What waits is no proof that it will be full, since in an overload the window lets in a little at a time.
func (l *leader) spacesRound() bool {
	if l.lastFull && l.gate.HasFullRound() {
		return false
	}
	cost := uint64(l.judge.Unsettled().Cost)
	if len(l.inFlight) >= busyRounds {
		cost = max(cost, roundSpacing.busy.cost)
	}
	return l.holdBack(roundSpacing.left(l.env.Now()-l.closedAt, cost, l.roundTimes.turnaround), l.gate.HoldsWrites())
}

// spacesReads reports whether the next batch of reads must wait.
func (l *leader) spacesReads() bool {
	return l.holdBack(readSpacing.left(l.env.Now()-l.placed.lastAt, l.placed.owed, l.roundTimes.turnaround), l.gate.HoldsReads())
}

// holdBack reports whether any of a gap is left, and asks for a flush at its end if requests are waiting.
func (l *leader) holdBack(left time.Duration, waiting bool) bool {
	if waiting && left > 0 && (l.flushIn == 0 || left < l.flushIn) {
		l.flushIn = left
	}
	return left > 0
}

// NextWake implements node.Sleeper. A monitor takes every tick on time.
func (m *Monitor) NextWake() node.Wake {
	if m.leader == nil {
		return node.Wake{}
	}
	return node.Wake{FlushIn: m.leader.flushIn}
}
