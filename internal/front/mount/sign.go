package mount

import (
	"context"
	"time"

	"ledgerline/meta"
)

// A sign tells the other mounts of something that this one is doing with a file. It is a short fcntl
// lock on one of the last two bytes that a lock can cover, which the mount keeps out of its programs' locks.
type sign uint64

const (
	// signOfClosing says that a lock may be about to end, since a descriptor of its holder has been closed.
	signOfClosing sign = endOfLocks + iota
	// signOfSaving asks others to let a save go first.
	signOfSaving
)

const (
	// endOfLocks is where a program's lock ends in the cell, if it reaches that far.
	endOfLocks = endOfFile - 2
	// signTTL is how long the sign of a mount that is dead, paused or cut off stays up.
	signTTL = 3 * time.Second
)

func (s sign) request(op meta.Op, mode meta.LeaseMode) meta.Request {
	return meta.Request{Op: op, Space: meta.Fcntl, LeaseMode: mode, Start: uint64(s), Length: 1}
}

// putUp shows a sign until ctx ends. It needs the work lock, and fails with meta.Conflict as a lock does.
func (fs *filesystem) putUp(ctx context.Context, h *handle, s sign, mode meta.LeaseMode) error {
	request := s.request(meta.OpAcquire, mode)
	request.TTL = uint32(signTTL.Milliseconds())
	reply, err := fs.through(h, request)
	if err != nil {
		return err
	}
	session, id := h.session, reply.Lease.ID
	go func() {
		// If either request fails, the sign ends by itself.
		defer session.Go(&meta.Request{Op: meta.OpRelease, Lease: id}, func(*meta.Reply, error) {})
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(signTTL / 3):
				session.Go(&meta.Request{Op: meta.OpRenew, Lease: id, TTL: request.TTL}, func(*meta.Reply, error) {})
			}
		}
	}()
	return nil
}

// sees reports whether another mount shows a sign that is in the way of some mode. It needs the work lock.
func (fs *filesystem) sees(h *handle, s sign, mode meta.LeaseMode) (bool, error) {
	reply, err := fs.through(h, s.request(meta.OpGetLease, mode))
	if err != nil {
		return false, err
	}
	return reply.Range.Start == uint64(s), nil // any other is the lock of a client that knows no signs
}
