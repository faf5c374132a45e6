package client

import (
	"context"
	"errors"
	"math"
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
	slots      slots
	ended      bool
	keepalives renewer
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
	s := &cellSession{session: session, cell: c, id: reply.Session, locks: map[uint64]bool{}}
	s.keepalives = renewer{session: s, op: meta.OpKeepAlive, ttl: ttl, answered: s.heedKeepalive, vouchedUntil: sentAt + ttl}
	s.live, s.end = context.WithCancelCause(session.live)
	s.cell.mu.Lock()
	defer s.cell.mu.Unlock()
	s.cell.cellSessions[s] = struct{}{}
	// The first wait is random, so that sessions opened together do not remain in step.
	s.keepalives.start(rand.N(ttl / 3))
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
	s.ended = err == nil
	return err
}

func (s *cellSession) stopKeeping() {
	s.keepalives.stop()
	delete(s.cell.cellSessions, s)
}

func (s *cellSession) lose() {
	s.stopKeeping()
	s.ended = true
	s.session.loseIn(s)
}

func (s *cellSession) heedKeepalive(sentAt time.Duration, err error) {
	if err == nil {
		s.noteAlive(sentAt)
	} else if errors.Is(err, ErrClosed) {
		s.lose()
	}
}
