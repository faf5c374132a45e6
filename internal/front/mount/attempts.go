package mount

import (
	"slices"

	"ledgerline/meta"
)

// This file keeps a change from taking effect after a lock that it began under has been given up. Another thread may be
// making it, or a release that nobody waits for. So the unlock waits. lease.send does so for one whose call has failed with EIO.

// attempt is a change from its first try to its last.
type attempt struct {
	users []*meta.User
	// unlocks says that it is a release which gives up locks itself. Two of those must not wait for each other.
	unlocks bool
	ended   chan struct{}
}

// beginAttempt returns the function that ends it.
func (c *cell) beginAttempt(a attempt) (end func()) {
	a.ended = make(chan struct{})
	number := c.attempts.add(&a)
	return func() {
		c.attempts.take(number)
		close(a.ended)
	}
}

// awaitAttempts comes before some locks are given up, by a release or by a call. No work lock may be held.
func (c *cell) awaitAttempts(ending locks, byRelease bool) {
	for _, l := range ending {
		for _, a := range c.attempts.after(l.since) {
			if slices.ContainsFunc(a.users, l.lease.binds) && !(byRelease && a.unlocks) {
				<-a.ended
			}
		}
	}
}

// beginRelease is beginAttempt for the save that a release may make.
func (fs *filesystem) beginRelease(h *handle) (end func()) {
	if !h.writes() || !h.node.hasDraft() {
		return func() {}
	}
	unlocks := h.node.heldLocks().any(func(l lock) bool { return l.handle == h })
	return fs.cell.beginAttempt(attempt{users: []*meta.User{h.user}, unlocks: unlocks})
}
