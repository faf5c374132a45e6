package gate

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/lab/load"
	"ledgerline/meta"
)

// depositor is an administrator, for its quotas, but not the superuser, so that every step is checked.
var depositor = meta.Caller{Name: "depositor", Admin: true, User: meta.User{UID: 7, GID: 7}}

// conn is a client's connection to the service.
type conn struct {
	service *service
	// prefix, unless 0, shortens the backlinks of new files as a bulk deposit does.
	prefix int
}

func (c conn) Go(request *meta.Request, done func(*meta.Reply, error)) {
	call := meta.Call{Caller: depositor, Request: *request}
	if call.Op == meta.OpCreate {
		call.Prefix = uint8(c.prefix)
	}
	c.service.send(call, done)
}

func await(sender load.Sender, request meta.Request) (session uint64, err error) {
	answered := make(chan struct{})
	sender.Go(&request, func(reply *meta.Reply, failure error) {
		err = failure
		if err == nil {
			session = reply.Session
		}
		close(answered)
	})
	<-answered
	return session, err
}

func (c conn) OpenSession(_ context.Context, ttl time.Duration) (load.Session, error) {
	number, err := await(c, meta.Request{Op: meta.OpOpenSession, TTL: uint32(ttl.Milliseconds())})
	if err != nil {
		return nil, err
	}
	opened := &session{conn: c, number: number}
	c.service.mu.Lock()
	defer c.service.mu.Unlock()
	c.service.sessions = append(c.service.sessions, opened)
	return opened, nil
}

// session takes the lowest free slot for each write, as the client library does, to keep retry records few.
type session struct {
	conn   conn
	number uint64
	ended  atomic.Bool

	mu   sync.Mutex
	laps uint64
	busy []bool
}

func (s *session) Go(request *meta.Request, done func(*meta.Reply, error)) {
	numbered := *request
	numbered.Session = s.number
	if !request.Op.NeedsID() {
		s.conn.Go(&numbered, done)
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	slot := slices.Index(s.busy, false)
	if slot < 0 && len(s.busy) == meta.RetrySlots {
		go done(nil, meta.Overloaded)
		return
	}
	if slot < 0 {
		slot = len(s.busy)
		s.busy = append(s.busy, false)
	}
	s.busy[slot] = true
	s.laps++
	numbered.ID = s.laps*meta.RetrySlots + uint64(slot)
	s.conn.Go(&numbered, func(reply *meta.Reply, err error) {
		s.mu.Lock()
		s.busy[slot] = false
		s.mu.Unlock()
		done(reply, err)
	})
}

func (s *session) Close(context.Context) error {
	s.Abandon()
	_, err := await(s, meta.Request{Op: meta.OpCloseSession})
	return err
}

func (s *session) Abandon() { s.ended.Store(true) }

func (s *session) Lost() <-chan struct{} { return nil }

// keepAlive renews each session about every five seconds.
func (s *service) keepAlive() {
	const turns = 500
	ticker := time.NewTicker(10 * time.Millisecond)
	defer ticker.Stop()
	for turn := 0; ; turn++ {
		select {
		case <-s.stop:
			return
		case <-ticker.C:
		}
		s.mu.Lock()
		sessions := s.sessions
		s.mu.Unlock()
		for i := turn % turns; i < len(sessions); i += turns {
			if !sessions[i].ended.Load() {
				sessions[i].Go(&meta.Request{Op: meta.OpKeepAlive}, func(*meta.Reply, error) {})
			}
		}
	}
}
