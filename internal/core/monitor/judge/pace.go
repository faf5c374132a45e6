package judge

import (
	"slices"

	"ledgerline/internal/core/node"
)

// A challenger starts from a fresh checkpoint, and so is level once however slow it is. One that keeps the pace
// comes back to its least lag again and again, whatever its distance and its stalls. One that is slower never does.

const (
	// trialTenths is for how many tenths of a second a challenger must have voted, to overtake a holder that still votes.
	trialTenths = 15
	// It keeps the pace if its least lag in the last recentTenths of those is within marginTicks of its least in all.
	recentTenths = 3
	// A holder gains if its backlog has become marginTicks younger in gainTenths.
	gainTenths  = 5
	marginTicks = node.Tenth / 2
)

// pace is how an executor's votes have moved beside the others' in each of the last tenths of a second, oldest first.
type pace struct {
	// lags are the least for which a vote has been due, and backlogs the least age of its backlog.
	lags     [trialTenths]node.Ticks
	backlogs [gainTenths + 1]node.Ticks
}

// noteLeast keeps the least value of each tenth.
func noteLeast(tenths []node.Ticks, value, now node.Ticks) {
	last := len(tenths) - 1
	if now%node.Tenth == 0 {
		copy(tenths, tenths[1:])
		tenths[last] = value
	}
	tenths[last] = min(tenths[last], value)
}

// followPace takes for how long a vote has been due.
func (j *Judge) followPace(t *tenure, lag node.Ticks) {
	lags, backlogs := t.pace.lags[:], t.pace.backlogs[:]
	noteLeast(lags, lag, j.now)
	noteLeast(backlogs, j.votes.backlogAfter(t.voted, j.now).Age, j.now)
	tried := t.Proved && j.now-t.ProvedAt >= trialTenths*node.Tenth
	t.KeepsPace = tried && !t.Behind && slices.Min(lags[trialTenths-recentTenths:]) <= slices.Min(lags)+marginTicks
	t.Lags = tried && !t.KeepsPace
	if t.Lags {
		t.LaggedAt = j.now
	}
	// The last tenth may have only just begun.
	t.Gains = t.Slow() && slices.Min(backlogs[gainTenths-1:])+marginTicks <= backlogs[0]
}
