package checkpoint

import "ledgerline/internal/core/wire"

// The leader holds some standbys back, so that they can replay rounds whose certified result is disputed.

// busyLag is how far behind one that is held back still serves ranges. Whoever asks waits for it, and would take it for a dawdler.
const busyLag = 2

// heldBack reports whether the store may not take its next checkpoint. That stays off
// the shelf too, since a restart applies all that is there.
func (k *Keeper) heldBack() bool {
	self := k.view.Member(k.self.ID)
	return self != nil && self.HeldAt != nil && k.shelved >= *self.HeldAt
}

// refuseRangesIfHeld lets those who wait for this store ask another.
func (k *Keeper) refuseRangesIfHeld() {
	if len(k.server.ranges) == 0 || !k.heldBack() || k.certified <= k.shelved+busyLag {
		return
	}
	for _, order := range k.server.ranges {
		k.refuseRange(order)
	}
	k.server.ranges = nil
}

// keepsWaiting reports whether a peer is held so far back that it would refuse a range, or never reach it.
func (k *Keeper) keepsWaiting(peer *wire.Member) bool {
	return peer.HeldAt != nil && (*peer.HeldAt+busyLag < k.certified || *peer.HeldAt < k.certified && k.cellHasStopped())
}

// IsAt reports whether a checkpoint is the last that the store has been given.
func (k *Keeper) IsAt(checkpoint uint64) bool { return k.shelved == checkpoint }
