package checkpoint

import (
	"slices"

	"ledgerline/internal/core/wire"
)

const (
	// An executor scans or loads so many ranges at one checkpoint: the first, unless they would take from work that is behind.
	rangesOnStandby   = 8
	rangesWhenPressed = 2
	// trailMs is by how much a seat's backlog may be older than the usual round, before it is spared.
	trailMs = 50
)

// rangesServed is how many an executor serves at one checkpoint. Its scans take turns with its checkpoints,
// and share its processors with its rounds. A missing vote matters more than a holder's ease, but may depend on a challenger's.
func (mgr *Manager) rangesServed(m *wire.Member) int {
	view := mgr.view
	backlog := view.GetBudget().GetFull() || m.GetLagMs() > view.GetWaitMs()+trailMs
	if m.GetChallenges() != 0 || m.GetRole() == wire.Member_ACTIVE && backlog && view.Voting == wire.SeatCount ||
		m.GetStatus().GetApplied()+rangeLag/2 < view.GetCertified() {
		return rangesWhenPressed
	}
	return rangesOnStandby
}

// rangesWanted is how many a resync asks for at the next checkpoint. It gives way to a seat on its own machine, once rounds take longer
// than the distance explains: work waits at the leader now and then in any busy cell. That goes by the second-fastest seat, so no liar can bring it about.
func (mgr *Manager) rangesWanted() int {
	view := mgr.view
	isBeside := func(s *wire.Seat) bool { return !s.Empty() && !slices.Contains(mgr.distant, s.Executor) }
	if view.GetBudget().GetFull() && view.WaitMs > 2*view.DistanceMs+trailMs && slices.ContainsFunc(view.Seats, isBeside) {
		return rangesWhenPressed
	}
	return rangesOnStandby
}
