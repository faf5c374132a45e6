package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/meta"
)

// Session makes each of its writes take effect once, and owns handles and
// leases. It keeps itself alive until it is closed or abandoned. Any number of
// goroutines may use it.
//
// Among several cells, it is opened in each as it first needs it. If it ends in one,
// only that cell's leases, locks and handles are lost.
type Session struct {
	client *Client
	ttl    time.Duration
	// live ends when the session is lost, and its leases end with it, in the same step.
	live context.Context
	end  context.CancelCauseFunc
	// whole ends when it is first lost in any cell.
	whole    context.Context
	endWhole context.CancelFunc
	// forget undoes the watch on the client's closing, which a session that is open in no cell needs.
	forget func() bool
	// first is the cell session that was opened first. With one cell it is the only one.
	first     atomic.Pointer[cellSession]
	abandoned atomic.Bool
	// sendsUnanswered is set by SendUnanswered.
	sendsUnanswered atomic.Bool
	// lateOpen is nil until OnLateOpen is called.
	lateOpen atomic.Pointer[func(meta.Op, *meta.Reply)]

	mu sync.Mutex
	// cellSessions and opening are by cell. A channel of opening is closed when an attempt ends.
	cellSessions map[*cell]*cellSession
	opening      map[*cell]chan struct{}
	// handles has the cell session of each open handle, unless it was opened while the client knew of one cell.
	// Handles are random throughout, so they have no bits to spare for it.
	handles map[uint64]*cellSession
	// onRoot has those of them that are the root's.
	onRoot map[uint64]bool
	// aliveAt is when the last keepalive was sent that shows it never to have ended in every cell, by leaseClock.
	aliveAt time.Duration
}

// OpenSession opens a session that a cell ends once it has not heard from it for ttl.
// It also lasts until the TTL of each of its leases has passed.
func (c *Client) OpenSession(ctx context.Context, ttl time.Duration) (*Session, error) {
	s := &Session{client: c, ttl: ttl, cellSessions: map[*cell]*cellSession{}, onRoot: map[uint64]bool{}}
	s.live, s.end = context.WithCancelCause(context.Background())
	s.whole, s.endWhole = context.WithCancel(s.live)
	err := (&meta.Request{Op: meta.OpOpenSession, TTL: millis(ttl)}).Check()
	if cells := c.cells(); len(cells) == 1 {
		_, err = s.enter(ctx, cells[0], new(meta.Request))
	}
	if err != nil {
		return nil, err
	}
	s.forget = context.AfterFunc(c.cells()[0].ctx, s.lose)
	return s, nil
}

// sessionIn returns the latest cell session in a cell, or nil. The session may be nil.
func (s *Session) sessionIn(c *cell) *cellSession {
	if s == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.cellSessions[c]
}

// sessionFor returns the cell session that takes a request, or nil if one must be opened. The session may be nil.
func (s *Session) sessionFor(c *cell, r *meta.Request) *cellSession {
	if s == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.choose(c, r)
}

// choose is sessionFor with the lock. A handle stays with the cell session that opened it, which tells of its loss.
func (s *Session) choose(c *cell, r *meta.Request) *cellSession {
	if owner := s.handles[r.Handle]; owner != nil && owner.cell == c && usesHandle(r) {
		return owner
	}
	if latest := s.cellSessions[c]; latest != nil && !latest.mayBeReplaced() {
		return latest
	}
	return nil
}

// enter is sessionFor, but opens the cell session if need be.
func (s *Session) enter(ctx context.Context, c *cell, r *meta.Request) (*cellSession, error) {
	if s == nil {
		return nil, nil
	}
	for {
		s.mu.Lock()
		cellSession, awaited := s.choose(c, r), s.opening[c]
		if cellSession == nil && awaited == nil {
			return s.open(ctx, c)
		}
		s.mu.Unlock()
		if cellSession != nil {
			return cellSession, nil
		}
		select {
		case <-awaited: // if that failed, it may have been for its own caller's context
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// open is called with the lock, and releases it.
func (s *Session) open(ctx context.Context, c *cell) (*cellSession, error) {
	if s.isLost() {
		s.mu.Unlock()
		return nil, meta.SessionEnded
	}
	ended := make(chan struct{})
	defer close(ended)
	if s.opening == nil {
		s.opening = map[*cell]chan struct{}{}
	}
	s.opening[c] = ended
	isReplacement, began := s.cellSessions[c] != nil, leaseClock()
	s.mu.Unlock()

	if isReplacement {
		s.askIfAlive(ctx)
	}
	cellSession, err := c.openCellSession(ctx, s)
	s.mu.Lock()
	defer s.mu.Unlock()
	if delete(s.opening, c); err == nil {
		cellSession.isReplacement, cellSession.wantedAt = isReplacement, began
		s.cellSessions[c] = cellSession
		s.first.CompareAndSwap(nil, cellSession)
	}
	if err == nil && s.isLost() {
		go cellSession.discard() // Close may have missed it
		return nil, meta.SessionEnded
	}
	return cellSession, err
}

// ID returns the session's number in the first cell that it used. Among several
// cells, that is 0 until its first write, and changes if it is opened there again.
func (s *Session) ID() uint64 {
	if first := s.first.Load(); first != nil {
		return s.sessionIn(first.cell).id
	}
	return 0
}

// Do is Client.Do with the session and a request ID filled in. A write waits
// its turn while 960 others are outstanding. The rest of meta.RetrySlots is kept for renewals.
func (s *Session) Do(ctx context.Context, request *meta.Request) (*meta.Reply, error) {
	reply, _, err := s.do(ctx, request)
	return reply, err
}

// do also returns the cell session in which a write succeeded.
func (s *Session) do(ctx context.Context, request *meta.Request) (*meta.Reply, *cellSession, error) {
	if cells := s.client.cells(); len(cells) == 1 {
		reply, err := locksIn(ctx).fence(request, func(r *meta.Request) (*meta.Reply, error) { return cells[0].doUnrouted(ctx, s.first.Load(), r) })
		if err != errAgain {
			return reply, s.first.Load(), err
		}
	}
	t := newTrip(s.client, s.unlessNeedless(request), request)
	reply, err := t.run(ctx)
	return reply, t.sentIn, err
}

// Go is Client.Go with the session and a request ID filled in.
func (s *Session) Go(request *meta.Request, done func(*meta.Reply, error)) {
	if cells := s.client.cells(); len(cells) == 1 {
		cells[0].startWith((*Client).route, s.first.Load(), request, done)
		return
	}
	s.client.route(s.unlessNeedless(request), request, done)
}

// unlessNeedless opens no cell session that only reads would use.
func (s *Session) unlessNeedless(r *meta.Request) *Session {
	if r.Op.IsRead() && r.Handle == 0 && r.Session == 0 {
		return nil
	}
	return s
}

// KeptAlive reports whether the cell of an index, as from meta.CellOf, cannot yet have let
// the session expire: it answered a keepalive that was sent less than the TTL ago.
func (s *Session) KeptAlive(index int) bool {
	cellSession := s.sessionAt(index)
	if cellSession == nil {
		return false
	}
	cellSession.cell.mu.Lock()
	defer cellSession.cell.mu.Unlock()
	return !cellSession.isLost() && leaseClock() < cellSession.keepalives.vouchedUntil
}

// KeepAliveNow sends the cell of an index its next keepalive at once, if the session is open there. It waits for no answer.
func (s *Session) KeepAliveNow(index int) {
	cellSession := s.sessionAt(index)
	if cellSession != nil {
		cellSession.keepalives.renew()
	}
}

// sessionAt is sessionIn for a cell's index.
func (s *Session) sessionAt(index int) *cellSession {
	cells := s.client.cells()
	if index < 0 || index >= len(cells) {
		return nil
	}
	return s.sessionIn(cells[index])
}

// Close ends the session, which releases all that it holds. If that fails, the
// session expires. Its leases are lost at once, since the cell frees them before it answers.
func (s *Session) Close(ctx context.Context) error {
	s.lose()
	s.Abandon()
	cellSessions := s.allCellSessions()
	errs := make([]error, len(cellSessions))
	var closing sync.WaitGroup
	for i, cellSession := range cellSessions {
		closing.Go(func() { errs[i] = cellSession.close(ctx) })
	}
	closing.Wait()
	if len(errs) == 1 {
		return errs[0]
	}
	var steps progress
	for i, err := range errs {
		steps.note(cellSessions[i].cell, err)
	}
	return steps.err()
}

// Abandon stops the keepalives, and leaves the session to expire.
func (s *Session) Abandon() {
	s.abandoned.Store(true)
	s.forget()
	for _, cellSession := range s.allCellSessions() {
		cellSession.cell.mu.Lock()
		cellSession.stopKeeping()
		cellSession.cell.mu.Unlock()
	}
}

func (s *Session) allCellSessions() (cellSessions []*cellSession) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, cellSession := range s.cellSessions {
		cellSessions = append(cellSessions, cellSession)
	}
	return cellSessions
}

// noteHandle learns from an answer which cell session a handle is in. The session may be nil.
func (s *Session) noteHandle(r *meta.Request, in *cellSession, reply *meta.Reply, err error) {
	opens := opensHandle(r)
	if s == nil || !opens && r.Op != meta.OpClose {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case opens && err == nil:
		if s.handles == nil {
			s.handles = map[uint64]*cellSession{}
		}
		s.handles[reply.Handle] = in
		if reply.Attr.Inode == meta.Root {
			s.onRoot[reply.Handle] = true
		}
	case r.Op == meta.OpClose && (err == nil || err == meta.BadHandle || in.isLost()):
		delete(s.handles, r.Handle)
		delete(s.onRoot, r.Handle)
	}
}

// isBelowRoot reports whether a handle is known not to be the root's. The session may be nil.
func (s *Session) isBelowRoot(handle uint64) bool {
	if s == nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.handles[handle] != nil && !s.onRoot[handle]
}

func (s *Session) ownerOf(handle uint64) *cellSession {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.handles[handle]
}

func (s *Session) cellOfHandle(handle uint64) int {
	if owner := s.ownerOf(handle); owner != nil {
		return owner.cell.index
	}
	return 0
}
