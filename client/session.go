package client

import (
	"context"
	"errors"
	"math"
	"math/bits"
	"math/rand/v2"
	"time"

	"ledgerline/meta"
)

// Session makes each of its writes take effect once, and owns handles and
// leases. It keeps itself alive until it is closed or abandoned. Any number of
// goroutines may use it.
type Session struct {
	cell *cell
	id   uint64
	ttl  time.Duration
	lost chan struct{}

	// The cell's lock guards the rest.
	slots slots
	// keeper sends the keepalives, and is nil once they have stopped.
	keeper *time.Timer
	// vouchedUntil is the TTL after the last keepalive that succeeded was sent.
	vouchedUntil time.Duration
}

// OpenSession opens a session that the cell ends once it has not heard from it for ttl.
func (c *Client) OpenSession(ctx context.Context, ttl time.Duration) (*Session, error) {
	sentAt := now()
	reply, err := c.Do(ctx, &meta.Request{Op: meta.OpOpenSession, TTL: millis(ttl)})
	if err != nil {
		return nil, err
	}
	s := &Session{cell: c.home, id: reply.Session, ttl: ttl, lost: make(chan struct{}), vouchedUntil: sentAt + ttl}
	s.cell.mu.Lock()
	defer s.cell.mu.Unlock()
	s.cell.sessions[s] = struct{}{}
	// The first wait is random, so that sessions opened together do not stay in step.
	s.keeper = time.AfterFunc(rand.N(ttl/3), s.keepAlive)
	return s, nil
}

// millis rounds a TTL up, so that the cell never counts less than its holder.
func millis(ttl time.Duration) uint32 {
	return uint32(min(max((ttl+time.Millisecond-1).Milliseconds(), 0), math.MaxUint32))
}

// ID returns the session's number.
func (s *Session) ID() uint64 { return s.id }

// Do is Client.Do with the session and a request ID filled in. A write waits
// its turn while meta.RetrySlots others are outstanding.
func (s *Session) Do(ctx context.Context, request *meta.Request) (*meta.Reply, error) {
	return s.cell.do(ctx, s, request)
}

// Go is Client.Go with the session and a request ID filled in.
func (s *Session) Go(request *meta.Request, done func(*meta.Reply, error)) {
	s.cell.start(s, request, done)
}

// Lost is closed once the cell has said that the session has ended, or it or its
// client was closed. A cell that cannot be reached says nothing, so a holder of
// a lease must watch Lease.Lost instead.
func (s *Session) Lost() <-chan struct{} { return s.lost }

// Close ends the session, which releases all that it holds. If that fails, the
// session expires.
func (s *Session) Close(ctx context.Context) error {
	s.Abandon()
	_, err := s.Do(ctx, &meta.Request{Op: meta.OpCloseSession})
	s.cell.mu.Lock()
	defer s.cell.mu.Unlock()
	if s.isLost() {
		return nil // by an earlier attempt, or before it
	}
	s.lose()
	return err
}

// Abandon stops the keepalives, and leaves the session to expire.
func (s *Session) Abandon() {
	s.cell.mu.Lock()
	defer s.cell.mu.Unlock()
	s.stopKeeping()
}

func (s *Session) stopKeeping() {
	if s.keeper != nil {
		s.keeper.Stop()
		s.keeper = nil
	}
	delete(s.cell.sessions, s)
}

func (s *Session) isLost() bool {
	select {
	case <-s.lost:
		return true
	default:
		return false
	}
}

func (s *Session) lose() {
	s.stopKeeping()
	if !s.isLost() {
		close(s.lost)
	}
}

// keepAlive sends a keepalive. The next is due whether or not this one is answered.
func (s *Session) keepAlive() {
	sentAt := now()
	s.cell.mu.Lock()
	s.keepAliveIn(s.ttl / 3)
	s.cell.mu.Unlock()
	s.Go(&meta.Request{Op: meta.OpKeepAlive}, func(_ *meta.Reply, err error) {
		s.cell.mu.Lock()
		defer s.cell.mu.Unlock()
		switch {
		case err == nil:
			s.vouchedUntil = max(s.vouchedUntil, sentAt+s.ttl)
		case errors.Is(err, ErrClosed):
			s.lose()
		case s.ttl/3 > now()-sentAt+longestRest:
			s.keepAliveIn(longestRest)
		}
	})
}

// keepAliveIn sets the keeper to a coarse grid, so that many sessions share a frame.
func (s *Session) keepAliveIn(wait time.Duration) {
	if s.keeper != nil {
		at := now()
		s.keeper.Reset((at + wait).Round(min(sweepEvery, wait/8)) - at)
	}
}

// passOn gives a slot to the call that has waited longest, or frees it.
func (s *Session) passOn(slot int) {
	s.slots.used[slot/64] &^= 1 << (slot % 64)
	for len(s.slots.waiting) > 0 {
		k := s.cell.calls[s.slots.waiting[0]]
		s.slots.waiting = s.slots.waiting[1:]
		if k == nil {
			continue
		}
		var r meta.Request
		_ = r.Decode(string(k.request)) // start checked it
		r.ID, _ = s.slots.take(k)
		s.cell.callBytes -= len(k.request)
		k.request = r.Append(k.request[:0])
		s.cell.callBytes += len(k.request)
		s.cell.send(k)
		return
	}
}

const noSlot = -1

// slots deals out a session's request IDs (spec/SPEC.md §4). They rise, and each
// falls in the lowest free slot, so that the cell keeps few retry records.
type slots struct {
	count   uint64
	used    [meta.RetrySlots / 64]uint64
	waiting []uint64 // tags; there are none unless every slot is used
}

// take gives a call a slot and returns its ID. If none is free the call joins
// the queue, and the ID is only a stand-in.
func (s *slots) take(k *call) (id uint64, ok bool) {
	for i, word := range s.used {
		if bit := bits.TrailingZeros64(^word); bit < 64 {
			s.used[i] |= 1 << bit
			s.count++
			k.slot = 64*i + bit
			return s.count*meta.RetrySlots + uint64(k.slot), true
		}
	}
	s.waiting = append(s.waiting, k.tag)
	return 1, false
}
