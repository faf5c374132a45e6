package client

import (
	"context"
	"errors"
	"math"
	"math/bits"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"ledgerline/meta"
)

// cellSession is a session in one cell.
type cellSession struct {
	session *Session
	cell    *cell
	id      uint64
	ttl     time.Duration
	// root is the handle for markers (underlocks.go), or 0.
	root atomic.Uint64
	// live ends when it is lost, and its leases end with it, in the same step.
	live context.Context
	end  context.CancelCauseFunc

	// locks are those that end with it, and have not been released. isReplacement
	// says that the session had lost another in this cell. The session's lock guards both.
	locks         map[uint64]bool
	isReplacement bool
	// wantedAt is when its opening began, by leaseClock. It has the same guard.
	wantedAt time.Duration

	// The cell's lock guards the rest.
	slots slots
	ended bool
	// timer sends the keepalives, and is nil once they have stopped.
	timer *time.Timer
	// vouchedUntil is the TTL after the last keepalive that succeeded was sent, by leaseClock.
	vouchedUntil time.Duration
	// awaited is for noteAwaited.
	awaited map[int]uint64
}

func (c *cell) openCellSession(ctx context.Context, session *Session) (*cellSession, error) {
	if session.isLost() {
		return nil, meta.SessionEnded
	}
	sentAt, ttl := leaseClock(), session.ttl
	reply, err := c.do(ctx, nil, &meta.Request{Op: meta.OpOpenSession, TTL: millis(ttl)})
	if err != nil {
		return nil, err
	}
	s := &cellSession{session: session, cell: c, id: reply.Session, ttl: ttl, vouchedUntil: sentAt + ttl, locks: map[uint64]bool{}}
	s.live, s.end = context.WithCancelCause(session.live)
	s.cell.mu.Lock()
	defer s.cell.mu.Unlock()
	s.cell.cellSessions[s] = struct{}{}
	// The first wait is random, so that sessions opened together do not remain in step.
	s.timer = time.AfterFunc(rand.N(ttl/3), s.keepAlive)
	return s, nil
}

// millis rounds a TTL up, so that the cell never counts less than its holder.
func millis(ttl time.Duration) uint32 {
	return uint32(min(max((ttl+time.Millisecond-1).Milliseconds(), 0), math.MaxUint32))
}

func (s *cellSession) close(ctx context.Context) error {
	_, err := s.cell.do(ctx, s, &meta.Request{Op: meta.OpCloseSession})
	s.cell.mu.Lock()
	defer s.cell.mu.Unlock()
	if s.ended {
		return nil // by an earlier attempt, or before it
	}
	s.ended = true
	return err
}

func (s *cellSession) stopKeeping() {
	if s.timer != nil {
		s.timer.Stop()
		s.timer = nil
	}
	delete(s.cell.cellSessions, s)
}

func (s *cellSession) lose() {
	s.stopKeeping()
	s.ended = true
	s.session.loseIn(s)
}

// keepAlive sends a keepalive. The next is due whether or not this one is answered.
func (s *cellSession) keepAlive() {
	sentAt := leaseClock()
	s.cell.mu.Lock()
	if s.isLost() || s.session.abandoned.Load() {
		s.stopKeeping()
		s.cell.mu.Unlock()
		return
	}
	s.keepAliveIn(s.ttl / 3)
	s.cell.mu.Unlock()
	s.cell.start(s, &meta.Request{Op: meta.OpKeepAlive}, func(_ *meta.Reply, err error) {
		s.cell.mu.Lock()
		defer s.cell.mu.Unlock()
		switch {
		case err == nil:
			s.vouchedUntil = max(s.vouchedUntil, sentAt+s.ttl)
			s.noteAlive(sentAt)
		case errors.Is(err, ErrClosed):
			s.lose()
		case s.ttl/3 > leaseClock()-sentAt+longestRest:
			s.keepAliveIn(longestRest)
		}
	})
}

// keepAliveGrid lets the keepalives of many sessions share a frame, but is too fine to make a burst of them.
const keepAliveGrid = 2 * time.Millisecond

func (s *cellSession) keepAliveIn(wait time.Duration) {
	if s.timer != nil {
		at := now()
		s.timer.Reset((at + wait).Round(min(keepAliveGrid, wait/8)) - at)
	}
}

// passOn gives a slot to the call that has waited longest, or frees it.
func (s *cellSession) passOn(slot int) {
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
