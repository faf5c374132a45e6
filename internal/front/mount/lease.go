package mount

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/uptime"
	"ledgerline/meta"
)

const (
	// lockTTL is the longest that the cell allows, so that a lock ends only with its session.
	lockTTL = meta.MaxTTLMillis * time.Millisecond
	// renewEvery leaves time for many renewals to fail.
	renewEvery = time.Minute
)

var errLockLost = errors.New("a lock has ended with the mount's session, and another machine may have held it since; unlock or close its file")

// lease is the cell's side of a lock. It ends with its session, and so in the very round from
// which the cell refuses all of the session's writes. That fences every file, and not only the locked one.
type lease struct {
	id uint64
	// session is nil if the file lives only on this mount. The cell then knows nothing of the lease.
	session *client.Session
	// cell is the index of its cell, and lost is closed once the session has ended there.
	cell int
	lost <-chan struct{}
	// holders are the user who took the lock and the one who opened its file.
	holders  []*meta.User
	released chan struct{}
	// renewedAt is when the grant, or the last renewal that succeeded, was sent, by uptime.Now.
	renewedAt atomic.Int64
	// confirmedAt is the same for the grant or the last confirmLocks.
	confirmedAt atomic.Int64
	// unsaved has as its keys the handles whose mapped writes it is to outlast.
	unsaved sync.Map
}

func (l *lease) isLost() bool     { return isClosed(l.lost) }
func (l *lease) isReleased() bool { return isClosed(l.released) }

// mayHaveEnded goes by this machine's clock. Lease time stands still in an outage, so the doubt may pass.
func (l *lease) mayHaveEnded() bool {
	return l.session != nil && (!l.session.KeptAlive(l.cell) || uptime.Now() >= time.Duration(l.renewedAt.Load())+lockTTL)
}

// lockRequest asks the cell to take a lock, or to look for one in its way.
func lockRequest(op meta.Op, l lock) meta.Request {
	request := meta.Request{Op: op, Space: l.owner.space, LeaseMode: l.mode}
	if l.owner.space == meta.Fcntl {
		request.Start = min(l.start, endOfLocks-1)
		request.Length = min(l.end, endOfLocks) - request.Start
	}
	if op == meta.OpAcquire {
		request.TTL = meta.MaxTTLMillis
	}
	return request
}

// acquire takes a lease for a lock.
func (fs *filesystem) acquire(l lock) (*lease, error) {
	if session := fs.cell.adopt(nil); session != nil {
		session.KeepAliveNow(meta.CellOf(l.handle.node.inode)) // so that a new lock has the session's whole TTL
	}
	sentAt := uptime.Now()
	reply, err := fs.through(l.handle, lockRequest(meta.OpAcquire, l))
	if fs.livesOnlyHere(l.handle, err) {
		return &lease{released: make(chan struct{})}, nil
	}
	taken := &lease{
		session: l.handle.session, cell: meta.CellOf(l.handle.node.inode), lost: l.handle.lost,
		holders: []*meta.User{l.user, l.handle.user}, released: make(chan struct{}),
	}
	if errors.Is(err, meta.OutcomeUnknown) {
		fs.cell.giveUp(taken, err)
	}
	if err != nil {
		return nil, err
	}
	taken.id = reply.Lease.ID
	taken.renewedAt.Store(int64(sentAt))
	taken.confirmedAt.Store(int64(sentAt))
	_, err = persist(func() (*meta.Reply, error) { return nil, fs.cell.confirmLocks(context.Background(), taken.cell) })
	if err != nil {
		fs.cell.giveUp(taken, err)
		taken.acknowledgeLoss()
		return nil, errLockLost
	}
	fs.cell.leases.add(taken)
	fs.cell.leases.watching.Do(func() { go fs.cell.watchLocks() })
	go fs.keep(taken)
	return taken, nil
}

// keep renews a lease until it is released or lost.
func (fs *filesystem) keep(l *lease) {
	for rest := renewEvery; ; {
		select {
		case <-l.released:
			return
		case <-l.lost:
			l.acknowledgeLoss()
			return
		case <-time.After(rest):
		}
		sentAt := uptime.Now()
		err := l.send(meta.OpRenew)
		rest = longestRest
		if err == nil {
			l.renewedAt.Store(int64(sentAt))
			rest = renewEvery
		} else if errors.Is(err, meta.LeaseLost) && !l.isReleased() {
			fs.cell.giveUp(l, err)
		}
	}
}

// acknowledgeLoss lets the session go on in the lease's cell, for other users. Its holders are stopped by leases.permit.
func (l *lease) acknowledgeLoss() {
	l.session.Go(&meta.Request{Op: meta.OpRelease, Lease: l.id}, func(*meta.Reply, error) {})
}

// awaitInquiries returns nil once no change that got no answer can still take effect in a cell.
func awaitInquiries(session *client.Session, cell int) error {
	_, err := persist(func() (*meta.Reply, error) {
		if session.IsInquiring(cell) {
			return nil, meta.NoMajority
		}
		return nil, nil
	})
	return err
}

func (l *lease) send(op meta.Op) error {
	if op == meta.OpRelease && !l.isLost() {
		err := awaitInquiries(l.session, l.cell)
		if err != nil {
			return err
		}
	}
	_, err := persist(func() (*meta.Reply, error) {
		if l.isLost() {
			return nil, errLockLost
		}
		return l.session.Do(context.Background(), &meta.Request{Op: op, Lease: l.id, TTL: meta.MaxTTLMillis})
	})
	return err
}

// releaseUnused releases those leases of some locks that no lock in use has, and reports
// whether any may have been lost. If so, forgetLostLeases must follow.
func (fs *filesystem) releaseUnused(candidates, inUse locks) (lost bool) {
	used := map[*lease]bool{}
	for _, l := range inUse {
		used[l.lease] = true
	}
	for _, l := range candidates.leases() {
		switch {
		case used[l]:
		case l.guardsUnsaved():
			go fs.releaseOnceSaved(l)
		default:
			lost = fs.releaseLease(l) || lost
		}
	}
	return lost
}

func (fs *filesystem) releaseLease(l *lease) (mayBeLost bool) {
	close(l.released)
	if l.session == nil {
		return false
	}
	err := l.send(meta.OpRelease)
	if err != nil {
		fs.cell.giveUp(l, err)
		l.acknowledgeLoss()
		return true
	}
	fs.cell.leases.remove(l)
	return false
}
