package mount

import (
	"context"
	"errors"
	"time"

	"ledgerline/internal/daemon/uptime"
	"ledgerline/meta"
)

// A cell that loses its last rounds, as an operator may accept, can lose a lock and keep its session. If it still has the mount's newest
// lock, it has them all. So each change names that one as its fence, a new lock counts only once the one before is confirmed, and the mount
// keeps asking for the newest, so that a holder who only reads is told too.

const (
	// confirmEvery bounds how long a holder goes on reading under such a lock.
	confirmEvery = sessionTTL / 3
	// No cell goes down, is admitted or recovered, and serves again within shortestLoss.
	shortestLoss = 250 * time.Millisecond
)

// newestByCell leaves out the leases that are lost or released.
func (t *leases) newestByCell() map[int]*lease {
	newest := map[int]*lease{}
	for _, l := range t.matching(func(l *lease) bool { return !l.isLost() && !l.isReleased() }) {
		if other := newest[l.cell]; other == nil || l.id > other.id {
			newest[l.cell] = l
		}
	}
	return newest
}

// confirmLocks gives up the session in a cell that no longer has the mount's locks, and then returns errLockLost.
func (c *cell) confirmLocks(ctx context.Context, index int) error {
	for {
		l, sentAt := c.leases.newestByCell()[index], uptime.Now()
		if l == nil || sentAt < time.Duration(l.confirmedAt.Load())+shortestLoss {
			return nil
		}
		_, err := c.client.Do(ctx, &meta.Request{Op: meta.OpGetLease, Lease: l.id})
		if err == nil {
			l.confirmedAt.Store(int64(sentAt))
		}
		if !errors.Is(err, meta.LeaseLost) {
			return err
		}
		if !l.isReleased() {
			c.giveUp(l, err)
			return errLockLost
		}
	}
}

// watchLocks runs from the mount's first lock on. No cell that is down delays the others.
func (c *cell) watchLocks() {
	for ; !c.closed.Load(); time.Sleep(confirmEvery) {
		for index := range c.leases.newestByCell() {
			go func() {
				ctx, cancel := context.WithTimeout(context.Background(), confirmEvery)
				defer cancel()
				_ = c.confirmLocks(ctx, index) // the next turn asks again
			}()
		}
	}
}
