package checkpoint

import (
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

const (
	// An executor that lacks only the latest freshCheckpoints is keeping up, and fetches them at once.
	freshCheckpoints = 2
	// checkpointTicks is the usual time between two. The ranges of one are asked for together.
	checkpointTicks = node.Second / 4
)

// distantIn returns the executors on other machines than this one's. Only what they send is paid from the budget.
func distantIn(cell *node.Cell, self string) (distant []string) {
	own := slices.IndexFunc(cell.Executors, func(m node.Member) bool { return m.ID == self })
	for _, m := range cell.Executors {
		if own >= 0 && m.Machine != cell.Executors[own].Machine {
			distant = append(distant, m.ID)
		}
	}
	return distant
}

// isPaced reports whether what a peer sends has to wait for the budget. Nothing does that a third vote may need.
func (mgr *Manager) isPaced(peer string) bool {
	for i, s := range mgr.view.GetSeats() {
		if s.Executor == mgr.self.ID || i < wire.SeatCount && s.Empty() && !mgr.isChallenged(i) {
			return false
		}
	}
	return slices.Contains(mgr.distant, peer) && mgr.meetsProbes(peer)
}

// meetsProbes reports whether what a peer sends can share a link with the gauge's probes. If not, it is not the cause of any delay that they show.
func (mgr *Manager) meetsProbes(peer string) bool {
	siteOf := func(id string) string { return mgr.view.Member(id).GetProcess().GetSite() }
	return !slices.Contains(mgr.unprobed, peer) || !slices.Contains(mgr.unprobed, mgr.self.ID) || siteOf(peer) != siteOf(mgr.self.ID)
}

func (mgr *Manager) isChallenged(seat int) bool {
	return slices.ContainsFunc(mgr.view.Members, func(m *wire.Member) bool { return int(m.Challenges) == seat+1 })
}

func (mgr *Manager) isFresh(number uint64) bool {
	return number+freshCheckpoints > max(mgr.certified, mgr.view.GetCertified())
}

// mayAskForPart reports whether the budget lets a peer be asked for some of a checkpoint now.
func (mgr *Manager) mayAskForPart(peer string, number uint64) bool {
	return mgr.budget.Allows(0) || mgr.isFresh(number) || !mgr.isPaced(peer)
}

// pay takes some bytes from the budget, or gives them back.
func (mgr *Manager) pay(peer string, bytes int) {
	if mgr.isPaced(peer) {
		mgr.budget.Spend(bytes)
	}
}
