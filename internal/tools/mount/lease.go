package mount

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgerline/client"
	"ledgerline/meta"
)

const (
	// lockTTL is how long the cell keeps the locks of a mount that is dead or cut off.
	lockTTL = 15 * time.Second
	// renewEvery leaves time to move to another gateway, several times over.
	renewEvery = lockTTL / 5
)

var errLockLost = errors.New("a lock on the file has expired, and another machine may have held it since")

// lease is the cell's side of a lock. It renews itself until it is released or lost.
//
// Only the cell's word makes it lost, and not this machine's clock as with a
// client.Lease. The cell checks it at each save, so a lock can safely outlast an outage.
type lease struct {
	id       uint64
	session  *client.Session
	released chan struct{}
	// lost is never cleared.
	lost atomic.Bool
}

// lockRequest asks the cell to take a lock, or to look for one in its way.
func lockRequest(op meta.Op, l lock) meta.Request {
	request := meta.Request{Op: op, Space: l.owner.space, LeaseMode: l.mode, Start: l.start}
	if l.end != endOfFile {
		request.Length = l.end - l.start
	}
	if op == meta.OpAcquire {
		request.TTL = uint32(lockTTL.Milliseconds())
	}
	return request
}

// acquire takes a lease for a lock. One whose outcome is unknown expires by itself.
func (fs *filesystem) acquire(l lock) (*lease, error) {
	reply, err := fs.through(l.handle, lockRequest(meta.OpAcquire, l))
	if err != nil {
		return nil, err
	}
	taken := &lease{id: reply.Lease.ID, session: l.handle.session, released: make(chan struct{})}
	go fs.keep(l.handle.node, taken)
	return taken, nil
}

func (fs *filesystem) keep(n *node, l *lease) {
	renewals := time.NewTicker(renewEvery)
	defer renewals.Stop()
	for !l.lost.Load() {
		select {
		case <-l.released:
			return
		case <-renewals.C:
		}
		n.renewing.RLock()
		err := l.send(meta.OpRenew)
		n.renewing.RUnlock()
		select {
		case <-l.released:
			return
		default:
		}
		if isLoss(err) {
			fs.lose(n, l)
		}
	}
}

func (l *lease) send(op meta.Op) error {
	_, err := l.session.Do(context.Background(), &meta.Request{Op: op, Lease: l.id, TTL: uint32(lockTTL.Milliseconds())})
	return err
}

func isLoss(err error) bool {
	return errors.Is(err, meta.LeaseLost) || errors.Is(err, meta.SessionEnded)
}

func (fs *filesystem) lose(n *node, l *lease) {
	wasLost := l.lost.Swap(true)
	if !wasLost {
		fs.Log.Error("a lock was lost; this machine cannot write to the file until its holder unlocks or closes it", "inode", n.inode)
	}
}

// releaseUnused releases those leases of some locks that no lock in use has, and
// reports whether any had been lost. One that cannot be released expires.
func releaseUnused(candidates, inUse locks) (lost bool) {
	used := map[*lease]bool{}
	for _, l := range inUse {
		used[l.lease] = true
	}
	for _, l := range candidates.leases() {
		if used[l] {
			continue
		}
		close(l.released)
		err := l.send(meta.OpRelease)
		lost = lost || l.lost.Load() || isLoss(err)
	}
	return lost
}

// fenced sends a write that the cell refuses unless all of the file's locks still hold.
//
// A write names only one lease. So the others are renewed first, and that one
// is not renewed meanwhile: it then ends no later than any of them.
func (fs *filesystem) fenced(h *handle, request meta.Request) (*meta.Reply, error) {
	n := h.node
	leases := n.locks.leases()
	if len(leases) == 0 {
		return fs.through(h, request)
	}
	if len(leases) > 1 {
		n.renewing.Lock()
		defer n.renewing.Unlock()
	}
	var renewals errgroup.Group
	for _, l := range leases[1:] {
		renewals.Go(func() error { return fs.confirm(n, l) })
	}
	err := renewals.Wait()
	if err != nil {
		return nil, err
	}
	request.Lease = leases[0].id
	reply, err := fs.through(h, request)
	if errors.Is(err, meta.LeaseLost) {
		fs.lose(n, leases[0])
		return nil, errLockLost
	}
	return reply, err
}

func (fs *filesystem) confirm(n *node, l *lease) error {
	err := l.send(meta.OpRenew)
	if isLoss(err) {
		fs.lose(n, l)
		return errLockLost
	}
	if err != nil {
		return meta.NoMajority // whatever became of the renewal, the write is not sent
	}
	return nil
}
