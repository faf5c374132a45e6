package checkpoint

import "ledgerline/internal/core/node"

// LateTicks is how many of the next ticks may come late: none while it waits for a peer, or a peer for it.
func (mgr *Manager) LateTicks() node.Ticks {
	switch {
	case !mgr.ready || mgr.surplus > 0 || mgr.resync != nil || len(mgr.fetcher.pending) > 0 || len(mgr.server.deferred) > 0 || !mgr.budget.Allows(0):
		return 0
	case mgr.waitsForTurn(mgr.certified):
		return mgr.certifiedAt + mgr.turn - mgr.ticks - 1
	}
	return node.Tenth
}
