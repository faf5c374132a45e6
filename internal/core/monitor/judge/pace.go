package judge

import (
	"cmp"
	"slices"
	"time"

	"ledgerline/internal/core/node"
)

// A challenger starts from a fresh checkpoint, and so is level once however slow it is. One that keeps the pace
// comes back to its least lag again and again, whatever its distance and its stalls. One that is slower never does.

const (
	// trialTenths is for how many tenths of a second a challenger must have voted, to overtake a holder that still votes.
	trialTenths = 15
	// It keeps the pace if its least lag in the last recentTenths of those is within marginTicks of its least in all.
	recentTenths = 3
	// It may lose more than that, if its seat's holder is behind and has lost betterFactor times as much in the same time.
	marginTicks  = node.Tenth / 2
	betterFactor = 3
	// It lags once it has failed that for slipTicks, which one short stall does not bring about, and until it has passed for steadyTicks.
	// By then a holder that is its equal has shown that it gains.
	slipTicks   = 3 * node.Tenth
	steadyTicks = gainTenths * node.Tenth
	// A holder gains if in gainTenths its backlog has become marginTicks younger, or lighter by the work that arrives in marginTicks.
	// Age alone would not do: after the load falls, it goes on rising until the heavy rounds are done.
	gainTenths = 5
)

// pace is how an executor's votes have moved beside the others' in each of the last tenths of a second, oldest first.
type pace struct {
	// lags are the least by which its backlog has been older than the two fastest holders'.
	lags [trialTenths]node.Ticks
	// costs are the least cost of its backlog, and ordered is the cost of all rounds when the tenth began.
	costs, ordered [gainTenths + 1]uint64
	// levelAt is when it was last back at its least lag.
	levelAt node.Ticks
}

// noteLeast keeps the least value of each tenth.
func noteLeast[T cmp.Ordered](tenths []T, value T, now node.Ticks) {
	last := len(tenths) - 1
	if now%node.Tenth == 0 {
		copy(tenths, tenths[1:])
		tenths[last] = value
	}
	tenths[last] = min(tenths[last], value)
}

// loss is the ground that it has lost, and not made up.
func (p *pace) loss() node.Ticks {
	return slices.Min(p.lags[trialTenths-recentTenths:]) - slices.Min(p.lags[:])
}

// followPace comes to the holders first.
func (j *Judge) followPace(t *tenure) {
	p := &t.pace
	backlog := j.votes.backlogAfter(t.voted, j.now)
	noteLeast(p.lags[:], max(backlog.Age-j.Unsettled().Age, 0), j.now)
	t.Lag += (backlog.Age.Duration() - t.Lag) / time.Duration(node.Second)
	noteLeast(p.costs[:], backlog.Cost, j.now)
	noteLeast(p.ordered[:], j.votes.cost, j.now)

	margin, holder := marginTicks, j.tenures[t.Challenges]
	holderIsSlow := holder != nil && holder.Slow()
	if holderIsSlow {
		margin = max(margin, holder.pace.loss()/betterFactor)
	}
	level := !t.Behind && p.loss() <= margin
	if level {
		p.levelAt = j.now
	}
	tried := t.Proved && j.now-t.ProvedAt >= trialTenths*node.Tenth
	if tried && j.now-p.levelAt >= slipTicks {
		t.LaggedAt = j.now
	}
	t.Lags = j.Within(steadyTicks, t.LaggedAt)
	t.KeepsPace = tried && level && !t.Lags
	if t.Slow() && p.gains() {
		t.GainedAt = j.now
	}
	if t.Lags && holderIsSlow && holder.Variant != t.Variant {
		holder.TwoLaggedAt = j.now
	}
}

// gains looks at the last two tenths, since the last may have only just begun.
func (p *pace) gains() bool {
	younger := slices.Min(p.lags[trialTenths-2:])+marginTicks <= p.lags[trialTenths-1-gainTenths]
	margin := (p.ordered[gainTenths] - p.ordered[0]) / uint64(gainTenths*node.Tenth/marginTicks)
	return younger || slices.Min(p.costs[gainTenths-1:])+margin < p.costs[0]
}

// Within reports whether one of a Standing's times, which is 0 for never, was less than so long ago.
func (j *Judge) Within(span, at node.Ticks) bool { return at != 0 && j.now-at < span }
