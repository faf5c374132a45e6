package monitor

import (
	"ledgerline/internal/core/monitor/judge"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

const (
	// costPerOperation turns the rated load into bundle cost. It allows for a mix
	// in which half the operations write to the tree and some list it, with keepalives on top.
	costPerOperation = 2.5

	// Within the rated load, work is admitted until the second-fastest seat is
	// ratedLag behind, which rides out a pause. Above it, only while every seat
	// is within surplusLag. Renewals and keepalives get urgentLag.
	ratedLag   = 7 * node.Tenth
	urgentLag  = 12 * node.Tenth
	surplusLag = 15 * node.Tenth / 10

	// Once work is being refused, a long queue spares nobody a refusal, and
	// would outlast the overload. So until a whole calmTicks have passed without
	// one, the queue holds only shedLag of the rated load.
	shedLag   = node.Tenth
	calmTicks = 2 * node.Tenth

	// How many checkpoints the stores may be behind, within the rated load and above it.
	ratedStoreLag   = 60
	surplusStoreLag = 10

	// maxLogBytes bounds the log when it cannot be trimmed.
	maxLogBytes = 1 << 30
)

// gate admits bundles. Up to the rated load it follows the second-fastest seat,
// so that a compromised executor cannot throttle the cell by dawdling. Above
// that it follows the slowest, so that a slower variant is not left behind.
type gate struct {
	costPerTick float64
	// credit is the cost that the rated load still allows.
	credit float64
	// uncommitted is the cost admitted and not yet committed.
	uncommitted uint64
	// shedding counts down from the last refusal for the second-fastest seat's sake.
	shedding                  node.Ticks
	secondStore, slowestStore uint64
}

func newGate(ratedLoad int) gate {
	g := gate{costPerTick: float64(ratedLoad) * costPerOperation / float64(node.Second)}
	g.credit = g.costOf(ratedLag)
	return g
}

// costOf is the rated load's cost over some time, and at least a few bundles'.
func (g *gate) costOf(t node.Ticks) float64 {
	return max(g.costPerTick*float64(t), 8*wire.MaxBundleCalls)
}

func (g *gate) tick(j *judge.Judge) {
	g.credit = min(g.credit+g.costPerTick, g.costOf(ratedLag))
	g.secondStore, g.slowestStore = j.StoreLags()
	g.shedding = max(g.shedding-1, 0)
}

func (g *gate) committed(round *wire.Round) {
	for _, bundles := range [][]*wire.Bundle{round.Reads, round.Writes} {
		for _, bundle := range bundles {
			g.uncommitted -= uint64(bundle.Cost)
		}
	}
}

func (g *gate) exceeds(backlog judge.Backlog, lag node.Ticks) bool {
	return backlog.Age > lag || float64(backlog.Cost+g.uncommitted) > g.costOf(lag)
}

// full reports whether the two fastest seats have all the work that they should.
func (g *gate) full(unsettled judge.Backlog) bool {
	return g.exceeds(unsettled, ratedLag) ||
		g.shedding > 0 && float64(unsettled.Cost+g.uncommitted) > g.costOf(shedLag)
}

// admit queues each bundle for a round, or refuses it.
func (l *leader) admit(bundles []*wire.Bundle) {
	g := &l.gate
	for i, bundle := range bundles {
		if reason, refused := l.refusal(bundle); refused {
			l.refuse(reason, bundles[i:i+1])
			if reason == wire.Refusal_OVERLOADED && g.full(l.judge.Unsettled()) {
				g.shedding = calmTicks
				l.judge.Strained()
			}
			continue
		}
		g.credit = max(g.credit-float64(bundle.Cost), 0)
		g.uncommitted += uint64(bundle.Cost)
		l.waiting = append(l.waiting, bundle)
	}
}

func (l *leader) refusal(bundle *wire.Bundle) (reason wire.Refusal_Reason, refused bool) {
	g := &l.gate
	switch {
	case l.refusing() || l.judge.DoubtsLeaseTime():
		return wire.Refusal_NO_MAJORITY, true
	case l.judge.Seated() < 2 || l.judge.Stalled() > ratedLag || l.past.size() > maxLogBytes:
		return wire.Refusal_NO_MAJORITY, true
	case bundle.Urgent:
		refused = g.exceeds(l.judge.Unsettled(), urgentLag)
	case g.full(l.judge.Unsettled()), !bundle.Reads && g.secondStore > ratedStoreLag:
		refused = true
	case g.credit < float64(bundle.Cost):
		refused = g.exceeds(l.judge.Slowest(), surplusLag) || !bundle.Reads && g.slowestStore > surplusStoreLag
	}
	return wire.Refusal_OVERLOADED, refused
}
