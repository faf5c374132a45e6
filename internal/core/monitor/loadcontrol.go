package monitor

import (
	"ledgerline/internal/core/flow"
	"ledgerline/internal/core/monitor/timeout"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

const (
	// maxLogBytes bounds the log when it cannot be trimmed.
	maxLogBytes = 1 << 30
	// deadlockTicks is how long two holders may agree on nothing before requests are refused. It rides out a pause.
	// Two round trips are added, in which a seat that stands in gets its rounds and votes.
	deadlockTicks = 7 * node.Tenth
)

// admit gives each bundle to the gate, or refuses it.
func (l *leader) admit(bundles []*wire.Bundle) {
	if l.lacksMajority() {
		l.refuse(wire.Refusal_NO_MAJORITY, bundles)
		return
	}
	for i, bundle := range bundles {
		if l.mayMisdate(bundle) || l.maySpreadDamage(bundle) {
			l.refuse(wire.Refusal_NO_MAJORITY, bundles[i:i+1])
			continue
		}
		admitted := l.gate.Admit(bundle)
		if !admitted {
			l.refuse(wire.Refusal_OVERLOADED, bundles[i:i+1])
		}
	}
}

// mayMisdate reports whether a bundle could begin a retention at a wall time that is in doubt.
func (l *leader) mayMisdate(bundle *wire.Bundle) bool {
	return l.clock.MayBeBehind() && needsDate(bundle)
}

// maySpreadDamage reports whether a bundle would build on a history that two variants contradict.
// Renewals and keepalives go on, so that no lease is lost while the operator decides.
func (l *leader) maySpreadDamage(bundle *wire.Bundle) bool {
	return l.state.HistoryIsTied() && !bundle.Reads && !bundle.Urgent
}

func (l *leader) lacksMajority() bool {
	switch {
	case l.refusing() || l.judge.DoubtsLeaseTime():
		return true
	case l.judge.Seated() < 2 || l.judge.Stalled() > deadlockTicks+2*min(l.fitness.Distance().Furthest, timeout.Most):
		return true
	}
	return l.logIsFull()
}

func (l *leader) logIsFull() bool {
	return l.past.size() > maxLogBytes || l.control.Certifier.Full()
}

// backlogs is what the gate goes by.
func (l *leader) backlogs() flow.Backlogs {
	third := l.judge.Third()
	second, slowest := l.readsOwed(third.Voted)
	return flow.Backlogs{Second: l.judge.Unsettled().Cost + second, Slowest: third.Backlog.Cost + slowest}
}

func (l *leader) hearDemand(gateway string, demand *wire.Demand) {
	if demand != nil {
		l.gate.Hear(gateway, demand)
	}
}

func (l *leader) tickGate() {
	holders, standbys := l.judge.StoreLags()
	progress := flow.Progress{
		Proposed: l.nextRound() - 1, Committed: l.state.Round, Settled: l.judge.Settled(),
		SecondStore: holders.Checkpoints, Standbys: standbys.Checkpoints,
		OldestOmission: l.judge.Third().Omission, Shorthanded: l.judge.Shorthanded(), Overtaxed: l.judge.Overtaxed(), Now: l.env.Now(),
	}
	for _, holder := range l.state.Seats[:wire.SeatCount] {
		progress.Holders += holder.Epoch
	}
	l.control.Certifier.MeasureLog(l.past.size())
	// What waits for want of a majority must not be called an overload, which clients hardly retry.
	if l.lacksMajority() || l.replica.isolation() >= silenceTicks {
		l.refuse(wire.Refusal_NO_MAJORITY, l.drain())
	}
	reason := wire.Refusal_OVERLOADED
	if l.commitsNothing() {
		reason = wire.Refusal_NO_MAJORITY
	}
	l.refuse(reason, l.gate.Tick(l.backlogs(), progress))
	l.roundDue = l.roundDue || l.gate.WantsRound()
	l.noteBrake()
}
