package checkpoint

import "ledgerline/internal/core/wire"

// The leader holds some standbys back, so that they can replay rounds whose certified result is disputed.

// heldBack reports whether the store may not take its next checkpoint. That stays off
// the checkpoint log too, since a restart applies all that is there.
func (mgr *Manager) heldBack() bool {
	self := mgr.view.Member(mgr.self.ID)
	return self != nil && self.HeldAt != nil && mgr.logged >= *self.HeldAt
}

// refuseRangesIfHeld lets those who wait for this store ask another.
func (mgr *Manager) refuseRangesIfHeld() {
	if len(mgr.server.ranges) == 0 || !mgr.heldBack() || mgr.certified <= mgr.logged+wire.BusyLag {
		return
	}
	for _, order := range mgr.server.ranges {
		mgr.refuseRange(order)
	}
	mgr.server.ranges = nil
}

// keepsWaiting reports whether a peer is held so far back that it would refuse a range, or never reach it.
func (mgr *Manager) keepsWaiting(peer *wire.Member) bool {
	return peer.HeldAt != nil && (*peer.HeldAt+wire.BusyLag < mgr.certified || *peer.HeldAt < mgr.certified && mgr.cellHasStopped())
}

// IsAt reports whether a checkpoint is the last that the store has been given.
func (mgr *Manager) IsAt(checkpoint uint64) bool { return mgr.logged == checkpoint }
