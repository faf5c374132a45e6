package monitor

import (
	"slices"

	"ledgerline/internal/core/monitor/clock"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// A write may begin a retention, so it is admitted only once two monitors have borne out the cell's time as of its
// arrival. Their last readings will do if the clocks of the leader and of a gateway on another machine show that they
// are fresh. Otherwise it waits here until a follower's clock shows that, or for the next readings (journal/time-in-doubt.md).

// maxUndated bounds the bundles that wait. They usually do so for one round trip.
const maxUndated = 4096

// undatedWrite is a bundle that arrived at a tick, when probe was the latest. The first check of the lead that follows it is check.
type undatedWrite struct {
	bundle *wire.Bundle
	at     node.Ticks
	probe  uint64
	check  uint64
}

// needsDate reports whether a bundle could begin a retention. Only the
// executors know which writes do, so that is all but renewals and keepalives.
func needsDate(bundle *wire.Bundle) bool { return !bundle.Reads && !bundle.Urgent }

// holdUndated keeps the writes that must wait for new readings, and returns the other bundles.
func (l *leader) holdUndated(gateway string, submission *wire.Submission) (others []*wire.Bundle) {
	if l.isWitness(gateway, submission) && l.isCurrent(submission.WallTime) || l.refusesWrites() {
		return submission.Bundles
	}
	for i, bundle := range submission.Bundles {
		switch {
		case !needsDate(bundle):
			others = append(others, bundle)
		case len(l.undated) >= maxUndated:
			l.refuse(wire.Refusal_OVERLOADED, submission.Bundles[i:i+1])
		default:
			l.undated = append(l.undated, undatedWrite{bundle: bundle, at: l.ticks, probe: l.clock.LastProbe(), check: l.checks.want()})
		}
	}
	return others
}

// isWitness reports whether a gateway's clock would show a pause through which the leader's stood still.
// One on the leader's machine would not, nor does one that sends no time.
// Where all monitors are on the leader's machine, no reading would do better.
func (l *leader) isWitness(gateway string, submission *wire.Submission) bool {
	here := l.cell.MonitorMachines[l.env.Self().ID]
	there := l.census.Of(gateway).Process.GetMachine()
	if there != "" && there != here && submission.WallTime != 0 {
		return true
	}
	return !slices.ContainsFunc(l.cell.Monitors, l.isElsewhere)
}

// isElsewhere reports whether a monitor is on another machine than this one.
func (l *leader) isElsewhere(monitor string) bool {
	return l.cell.MonitorMachines[monitor] != l.cell.MonitorMachines[l.env.Self().ID]
}

// isCurrent reports whether the last readings are fresh, by this machine's clocks and a witness's time of day.
func (l *leader) isCurrent(witnessWall int64) bool {
	return l.clock.IsCurrent(clock.Reading{Wall: l.env.Wall().UnixNano(), Elapsed: l.elapsed()}, witnessWall)
}

// admitWitnessed ends the wait of the writes that arrived before a check, if the follower that answers it is a witness for them.
func (l *leader) admitWitnessed(follower string, answer *wire.LeadAnswer) {
	if len(l.undated) == 0 || !l.isElsewhere(follower) || !l.isCurrent(answer.WallTime) {
		return
	}
	var dated []*wire.Bundle
	for _, w := range l.undated {
		if w.check <= answer.Nonce {
			dated = append(dated, w.bundle)
		}
	}
	l.undated = slices.Delete(l.undated, 0, len(dated))
	l.admit(dated)
}

// refusesWrites reports whether admit would turn away any write now.
func (l *leader) refusesWrites() bool { return l.clock.MayBeBehind() || l.lacksMajority() }

// admitDated ends the wait of the writes that can now be dated, or never will be.
func (l *leader) admitDated() {
	var dated, refused []*wire.Bundle
	l.undated = slices.DeleteFunc(l.undated, func(w undatedWrite) bool {
		switch {
		case l.clock.IsBorneOutAfter(w.probe):
			dated = append(dated, w.bundle)
		case l.clock.MayBeBehind() || l.ticks-w.at > clock.ReadingLifetime:
			refused = append(refused, w.bundle)
		default:
			return false
		}
		return true
	})
	l.refuse(wire.Refusal_NO_MAJORITY, refused)
	if len(dated) > 0 {
		l.admit(dated)
	}
}

// drain gives up every bundle that has yet to be ordered, or confirmed.
func (l *leader) drain() []*wire.Bundle {
	bundles := append(l.gate.Drain(), l.placed.abandonUnconfirmed()...)
	return append(bundles, l.drainUndated()...)
}

func (l *leader) drainUndated() (bundles []*wire.Bundle) {
	for _, w := range l.undated {
		bundles = append(bundles, w.bundle)
	}
	l.undated = nil
	return bundles
}
