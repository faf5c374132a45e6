package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"ledgerline/meta"
)

var (
	// ErrUnvouched says that a lease's TTL, or its session's, passed on the
	// holder's own clock without a renewal. Another may hold the file by now.
	ErrUnvouched   = fmt.Errorf("%w: it could not be renewed in time", meta.LeaseLost)
	errSessionLost = fmt.Errorf("%w: its session has ended", meta.LeaseLost)
	errReleased    = fmt.Errorf("%w: it was released", meta.LeaseLost)
)

// Lease is a lease that renews itself, at a third of its TTL, until it is
// released or lost. Its ID is its fencing token.
//
// The cell promises that a lease lasts for its TTL after the holder sent the
// grant or renewal. That is as long as the holder can vouch for it, unless the
// same promise about the session runs out first.
type Lease struct {
	meta.Lease
	cellSession *cellSession
	held        context.Context
	end         context.CancelCauseFunc
	renewals    renewer
}

// Acquire takes a lease on a path. It fails with meta.Conflict if another is in the way.
func (s *Session) Acquire(ctx context.Context, path string, mode meta.LeaseMode, ttl time.Duration) (*Lease, error) {
	return s.acquire(ctx, meta.Request{Path: path, Flags: meta.Follow, LeaseMode: mode}, ttl)
}

func (s *Session) acquire(ctx context.Context, request meta.Request, ttl time.Duration) (*Lease, error) {
	request.Op = meta.OpAcquire
	request.TTL = millis(ttl)
	sentAt := leaseClock()
	reply, in, err := s.do(ctx, &request)
	if err != nil {
		return nil, err
	}
	l := newLease(in, reply.Lease, ttl, sentAt)
	go l.watch()
	return l, nil
}

// newLease begins to renew a lease whose grant was sent at a time by leaseClock.
func newLease(in *cellSession, granted meta.Lease, ttl, sentAt time.Duration) *Lease {
	l := &Lease{Lease: granted, cellSession: in}
	l.held, l.end = context.WithCancelCause(in.live)
	l.renewals = renewer{session: in, op: meta.OpRenew, lease: l.ID, ttl: ttl, answered: l.heedRenewal, vouchedUntil: sentAt + ttl}
	context.AfterFunc(l.held, in.cell.track(l))
	return l
}

// Lost is closed once the lease must no longer be relied on.
func (l *Lease) Lost() <-chan struct{} { return l.held.Done() }

// Err is nil while the lease is held, and then says why it is not. It reads the
// clock, so it is right even just after the process has been paused, or its machine suspended.
func (l *Lease) Err() error {
	if l.remaining() <= 0 {
		l.end(ErrUnvouched)
	}
	return context.Cause(l.held)
}

// Remaining is how much longer the holder can vouch for the lease without another renewal.
func (l *Lease) Remaining() time.Duration {
	if l.Err() != nil {
		return 0
	}
	return max(l.remaining(), 0)
}

// Release gives the lease up. If that fails, it expires.
func (l *Lease) Release(ctx context.Context) error {
	l.end(errReleased)
	return errorOf(l.cellSession.cell.do(ctx, l.cellSession, &meta.Request{Op: meta.OpRelease, Lease: l.ID}))
}

func (l *Lease) remaining() time.Duration {
	s := l.cellSession
	s.cell.mu.Lock()
	defer s.cell.mu.Unlock()
	return min(l.renewals.vouchedUntil, s.keepalives.vouchedUntil) - leaseClock()
}

// watch ends the lease when it can no longer be vouched for.
func (l *Lease) watch() {
	suspensions.join()
	defer suspensions.leave()
	for woken := suspensions.next(); l.Err() == nil; {
		select {
		case <-woken:
			woken = suspensions.next()
			if l.Err() == nil {
				l.renewals.renew() // its timer is late by as much
			}
		case <-time.After(l.remaining()):
		case <-l.held.Done():
		}
	}
}

func (l *Lease) heedRenewal(_ time.Duration, err error) {
	if errors.Is(err, meta.LeaseLost) {
		l.end(err)
	}
}

// Handle is an open file, which outlives its last name until it is closed.
type Handle struct {
	// ID goes in a request's Handle.
	ID uint64
	// Attr is the file as it was opened.
	Attr    meta.Attr
	session *Session
	lost    <-chan struct{}
}

func (s *Session) handleIn(reply *meta.Reply) *Handle {
	return &Handle{ID: reply.Handle, Attr: reply.Attr, session: s, lost: s.HandleLost(reply.Handle)}
}

// Lost is closed once the session has ended in the file's cell, and the handle with it.
func (h *Handle) Lost() <-chan struct{} { return h.lost }

// Open opens a path for reading, writing or both.
func (s *Session) Open(ctx context.Context, path string, access meta.Access) (*Handle, error) {
	reply, err := s.Do(ctx, &meta.Request{Op: meta.OpOpen, Path: path, Flags: meta.Follow, Access: access})
	if err != nil {
		return nil, err
	}
	return s.handleIn(reply), nil
}

// CreateOpen makes an empty file, which must not exist, and opens it in the same write.
func (s *Session) CreateOpen(ctx context.Context, path string, mode uint32, access meta.Access) (*Handle, error) {
	reply, err := s.Do(ctx, &meta.Request{Op: meta.OpCreate, Flags: meta.AndOpen, Path: path, Mode: mode, Access: access})
	if err != nil {
		return nil, err
	}
	return s.handleIn(reply), nil
}

// CloseWithContent points the file at new contents, and closes the handle in the
// same write. If that is refused, the handle remains open.
func (h *Handle) CloseWithContent(ctx context.Context, content Content) (*meta.Attr, error) {
	return attrOf(h.session.Do(ctx, &meta.Request{
		Op: meta.OpClose, Flags: meta.AndSet, Handle: h.ID,
		Set: meta.SetContent, Size: content.Size, Digest: content.Digest, Value: content.Locator,
	}))
}

// Stat returns the file as it is now.
func (h *Handle) Stat(ctx context.Context) (*meta.Attr, error) {
	return attrOf(h.session.Do(ctx, &meta.Request{Op: meta.OpStat, Handle: h.ID}))
}

// Lock takes a lock, which is a lease that conflicts only with other sessions'
// locks in the same space. It outlives the handle. Only meta.Fcntl takes a range.
// The longest TTL, meta.MaxTTLMillis, asks for a lock that ends with its session. Release it even if it is lost (see Session.Lost).
func (h *Handle) Lock(ctx context.Context, space meta.LockSpace, bytes meta.Range, mode meta.LeaseMode, ttl time.Duration) (*Lease, error) {
	request := meta.Request{Handle: h.ID, Space: space, Start: bytes.Start, Length: bytes.Length, LeaseMode: mode}
	return h.session.acquire(ctx, request, ttl)
}

// Close closes the handle.
func (h *Handle) Close(ctx context.Context) error {
	return errorOf(h.session.Do(ctx, &meta.Request{Op: meta.OpClose, Handle: h.ID}))
}
