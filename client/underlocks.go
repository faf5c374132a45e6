package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"ledgerline/meta"
)

// This file is about a lock that guards files in other cells than its own. Only the lock's cell knows when
// it ends, so another may still take a write that its former holder sent. The next holder therefore waits for such writes.
//
// The writer first takes a marker in the write's cell: a shared lock on that cell's root, at the byte whose number is the
// index of the lock's cell. It then checks that it still has its lock, and names the marker as the write's fence. Whoever gets
// the lock later does so after that check, and so finds the marker, unless the write has been made or never can be. No clock is relied on.

// markerPoll is the rest between two looks at the markers.
const markerPoll = 10 * time.Millisecond

// HeldLock is a lock that ends with its session.
type HeldLock struct {
	Session *Session
	ID      uint64
}

type locksKey struct{}

type heldLocks struct{ held, guarding []HeldLock }

// UnderLocks returns a context for Client.Do and Session.Do that extends some locks to every cell.
// A request waits until each write that was guarded by an earlier holder of one of held has been made, or never can be.
// A write in a session is guarded by guarding, so it must be one that a lease can fence. With one cell this takes no further request.
func UnderLocks(ctx context.Context, held, guarding []HeldLock) context.Context {
	if len(held)+len(guarding) == 0 {
		return ctx
	}
	return context.WithValue(ctx, locksKey{}, &heldLocks{held, guarding})
}

// doUnder is do for a context that has locks.
func (c *cell) doUnder(ctx context.Context, locks *heldLocks, s *cellSession, request *meta.Request) (*meta.Reply, error) {
	ctx = context.WithValue(ctx, locksKey{}, nil)
	isOwn := func(l HeldLock) bool { return meta.CellOf(l.ID) == c.index }
	for _, l := range locks.held {
		if isOwn(l) || l.isLost() {
			continue
		}
		err := c.awaitFormerHolders(ctx, l)
		if err != nil {
			return nil, unsent(err)
		}
	}
	if s == nil || request.Op.IsRead() {
		return c.do(ctx, s, request)
	}
	// The cell session was chosen before this, so it is no later than that of a lock which is still held.
	if slices.ContainsFunc(locks.guarding, HeldLock.isLost) {
		return nil, meta.SessionEnded
	}
	if !slices.ContainsFunc(locks.guarding, func(l HeldLock) bool { return !isOwn(l) }) {
		return locks.fence(request, func(r *meta.Request) (*meta.Reply, error) { return c.do(ctx, s, r) })
	}
	return s.doGuarded(ctx, locks.guarding, *request)
}

// fence sends a write that only locks of its own cell guard, and has it name the newest. A cell that loses its last rounds
// can lose a lock and keep its session, but keeps every older lock if it keeps that one. There may be no locks.
// A Close would release the lease that it names, so it is not fenced.
func (locks *heldLocks) fence(request *meta.Request, send func(*meta.Request) (*meta.Reply, error)) (*meta.Reply, error) {
	if locks == nil || len(locks.guarding) == 0 || request.Lease != 0 || request.Op < meta.OpCreate || request.Op > meta.OpUnhold {
		return send(request)
	}
	fenced := *request
	for _, l := range locks.guarding {
		fenced.Lease = max(fenced.Lease, l.ID)
	}
	reply, err := send(&fenced)
	if errors.Is(err, meta.LeaseLost) {
		return nil, fmt.Errorf("%w: lock %d was released meanwhile, or has been lost", meta.NoMajority, fenced.Lease)
	}
	return reply, err
}

// locksIn returns nil for a context that has none.
func locksIn(ctx context.Context) *heldLocks {
	locks, _ := ctx.Value(locksKey{}).(*heldLocks)
	return locks
}

func (s *cellSession) doGuarded(ctx context.Context, guarding []HeldLock, request meta.Request) (*meta.Reply, error) {
	newest := map[*cellSession]uint64{}
	var indexes []int
	for _, l := range guarding {
		home, lost := l.holder()
		if lost {
			return nil, meta.SessionEnded
		}
		if home == nil || request.Lease != 0 {
			return nil, fmt.Errorf("%w: a write under another cell's lock needs that lock's session, and can name no lease", meta.Invalid)
		}
		newest[home] = max(newest[home], l.ID)
		if home.cell != s.cell {
			indexes = append(indexes, home.cell.index)
		}
	}
	marker, err := s.mark(ctx, slices.Min(indexes), slices.Max(indexes))
	if err != nil {
		return nil, unsent(err)
	}
	defer s.unmark(marker)
	for home, lock := range newest {
		_, err = home.cell.do(ctx, home, &meta.Request{Op: meta.OpRenew, Lease: lock, TTL: meta.MaxTTLMillis})
		if err != nil {
			return nil, unsent(err)
		}
	}
	request.Lease = marker
	reply, err := s.cell.do(ctx, s, &request)
	if errors.Is(err, meta.LeaseLost) {
		return nil, unsent(err)
	}
	return reply, err
}

// awaitFormerHolders waits for the markers that were taken before a lock was granted.
func (c *cell) awaitFormerHolders(ctx context.Context, l HeldLock) error {
	s, err := l.Session.enter(ctx, c, new(meta.Request))
	if err != nil {
		return err
	}
	home := meta.CellOf(l.ID)
	if s.noteAwaited(home, 0) >= l.ID {
		return nil
	}
	var younger uint64 // a marker whose number is at least this is too young to matter
	for {
		reply, err := s.atRoot(ctx, meta.Request{Op: meta.OpGetLease, LeaseMode: meta.Exclusive}, home, home)
		if err != nil {
			return err
		}
		if oldest := reply.Lease.ID; oldest == 0 || younger != 0 && oldest >= younger {
			s.noteAwaited(home, l.ID)
			return nil
		}
		if younger == 0 {
			younger, err = s.mark(ctx, home, home)
			if err != nil {
				return err
			}
			s.unmark(younger)
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("session %d still has a write under way: %w", reply.Session, ctx.Err())
		case <-time.After(markerPoll):
		}
	}
}

// noteAwaited returns the latest lock of another cell whose former holders have been waited for. That covers the earlier locks too.
func (s *cellSession) noteAwaited(home int, lock uint64) uint64 {
	s.cell.mu.Lock()
	defer s.cell.mu.Unlock()
	if s.awaited == nil {
		s.awaited = map[int]uint64{}
	}
	s.awaited[home] = max(s.awaited[home], lock)
	return s.awaited[home]
}

// mark takes a marker for a range of cells. It is never renewed, so one that was not released ends by itself.
func (s *cellSession) mark(ctx context.Context, first, last int) (uint64, error) {
	reply, err := s.atRoot(ctx, meta.Request{Op: meta.OpAcquire, LeaseMode: meta.Shared, TTL: millis(s.session.ttl)}, first, last)
	if err != nil {
		return 0, err
	}
	return reply.Lease.ID, nil
}

func (s *cellSession) unmark(marker uint64) {
	s.cell.start(s, &meta.Request{Op: meta.OpRelease, Lease: marker}, func(*meta.Reply, error) {})
}

// atRoot sends a request about the markers for a range of cells.
func (s *cellSession) atRoot(ctx context.Context, request meta.Request, first, last int) (*meta.Reply, error) {
	if s.root.Load() == 0 {
		reply, err := s.cell.do(ctx, s, &meta.Request{Op: meta.OpOpen}) // a marker needs no access
		if err != nil {
			return nil, err
		}
		if !s.root.CompareAndSwap(0, reply.Handle) {
			s.cell.start(s, &meta.Request{Op: meta.OpClose, At: meta.Root, Handle: reply.Handle}, func(*meta.Reply, error) {})
		}
	}
	request.At, request.Handle = meta.Root, s.root.Load()
	request.Space, request.Start, request.Length = meta.Fcntl, uint64(first), uint64(last-first+1)
	return s.cell.do(ctx, s, &request)
}

// unsent is the refusal of a request whose preparation failed. That failure's own code would be taken for the request's.
func unsent(why error) error {
	return fmt.Errorf("%w: a lock could not be extended to another cell: %v", meta.NoMajority, why)
}
