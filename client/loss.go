package client

import (
	"context"
	"sync"
	"time"

	"ledgerline/meta"
)

// This file is about a session that ends in one cell and lives on in the others.
//
// The next write in that cell opens a new cell session, with one exception. The holder of a lock that ends with
// its session relies on the cell to refuse its writes from then on. So a cell session that was lost keeps its
// place, and its refusals, until each such lock has been released.

// Lost is closed once the session has ended in every cell that it has used, or it or its client was closed.
// Until then it goes on where it has not ended, and its next write opens it again where it has. But a cell refuses
// it with meta.SessionEnded until it has released each lock of the longest TTL that it lost there.
//
// A cell that cannot be reached says nothing, so a holder of a lease must watch Lease.Lost instead.
func (s *Session) Lost() <-chan struct{} { return s.live.Done() }

// LostAnywhere is closed with Lost, or once the session has ended in any one cell.
func (s *Session) LostAnywhere() <-chan struct{} { return s.whole.Done() }

// HandleLost is Handle.Lost for a handle that Do or Go has opened, and that has not been closed.
func (s *Session) HandleLost(handle uint64) <-chan struct{} {
	owner := s.ownerOf(handle)
	if owner == nil {
		owner = s.first.Load()
	}
	if owner == nil {
		return s.Lost()
	}
	return owner.live.Done()
}

// EndIn ends the session in the cell of an index, as from meta.CellOf. All that it holds there is lost at once.
// It waits for no answer: if the cell does not hear of it, the session expires there.
func (s *Session) EndIn(index int) {
	cellSession := s.sessionAt(index)
	if cellSession != nil {
		cellSession.discard()
	}
}

// discard loses a cell session, and tells its cell without waiting.
func (s *cellSession) discard() {
	s.cell.mu.Lock()
	s.lose()
	s.cell.mu.Unlock()
	s.cell.start(s, &meta.Request{Op: meta.OpCloseSession}, func(*meta.Reply, error) {})
}

func (s *Session) lose() { s.end(errSessionLost) }

func (s *Session) isLost() bool { return s.live.Err() != nil }

func (s *cellSession) isLost() bool { return s.live.Err() != nil }

// loseIn ends the widest context first, so that whoever sees a lease lost also sees what became of its session.
func (s *Session) loseIn(lost *cellSession) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if lost.isLost() {
		return
	}
	survives := false
	for _, other := range s.cellSessions {
		survives = survives || other != lost && other.sustains()
	}
	if !survives {
		s.lose()
	}
	s.endWhole()
	lost.end(errSessionLost)
}

// sustains reports whether a cell session keeps its session from being lost. One that replaced another
// does so only once a third is known to have outlived that. It needs the session's lock.
func (s *cellSession) sustains() bool {
	return !s.isLost() && (!s.isReplacement || s.session.aliveAt >= s.wantedAt)
}

// noteAlive is told of a keepalive that succeeded, and reports whether that shows the whole session to be alive.
func (s *cellSession) noteAlive(sentAt time.Duration) bool {
	s.session.mu.Lock()
	defer s.session.mu.Unlock()
	if !s.sustains() {
		return false
	}
	s.session.aliveAt = max(s.session.aliveAt, sentAt)
	return true
}

// askIfAlive loses a session that has ended in all its cells, though some have yet to say so.
// It does not wait long for a cell that may be down, which must not stop the others.
func (s *Session) askIfAlive(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, s.client.patience/4)
	defer cancel()
	sentAt := leaseClock()
	var asking sync.WaitGroup
	for _, other := range s.allCellSessions() {
		if other.isLost() {
			continue
		}
		asking.Go(func() {
			_, err := other.cell.doWith(ctx, nil, other, &meta.Request{Op: meta.OpKeepAlive})
			if err == nil && other.noteAlive(sentAt) {
				cancel()
			}
		})
	}
	asking.Wait()
}

// mayBeReplaced needs the session's lock.
func (s *cellSession) mayBeReplaced() bool { return s.isLost() && len(s.locks) == 0 }

// lockChange is what a call may do to the locks that end with its session.
type lockChange struct {
	takes    bool
	releases uint64
}

// lockChangeOf takes a request in its cell's own numbers.
func lockChangeOf(r *meta.Request) lockChange {
	switch r.Op {
	case meta.OpAcquire:
		return lockChange{takes: r.Space != 0 && r.TTL == meta.MaxTTLMillis}
	case meta.OpRelease, meta.OpClose:
		return lockChange{releases: r.Lease}
	}
	return lockChange{}
}

// noteLocks is told how such a call ended. Even a Release that failed shows that nobody relies on the lock.
func (s *cellSession) noteLocks(k *call, answer string, err error) {
	s.session.mu.Lock()
	defer s.session.mu.Unlock()
	if !k.locks.takes {
		if err == nil || k.op == meta.OpRelease || s.isLost() {
			delete(s.locks, meta.InCell(s.cell.index, k.locks.releases))
		}
		return
	}
	var reply meta.Reply
	if err == nil {
		err = reply.Decode(answer)
	}
	if err == nil {
		s.locks[meta.InCell(s.cell.index, reply.Lease.ID)] = true
	}
}

// holder returns the cell session of a lock, and whether the lock has ended with that or an earlier one.
func (l HeldLock) holder() (holder *cellSession, lost bool) {
	holder = l.Session.sessionAt(meta.CellOf(l.ID))
	if holder == nil {
		return nil, l.Session.isLost()
	}
	l.Session.mu.Lock()
	defer l.Session.mu.Unlock()
	return holder, holder.isLost() || holder.isReplacement && !holder.locks[l.ID]
}

func (l HeldLock) isLost() bool {
	_, lost := l.holder()
	return lost
}
