package main

import (
	"context"
	"errors"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	etcd "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/lab/load"
	"ledgerline/internal/lab/report"
	"ledgerline/meta"
)

// A conn is a connection to one member. It turns the generator's requests into etcd's.
type conn struct {
	*cluster
	client *etcd.Client

	mu sync.Mutex
	// idle holds the sessions that the generator has closed.
	idle []*session
}

// A session is a lease of etcd that is kept alive.
type session struct {
	*conn
	id          etcd.LeaseID
	stopKeeping context.CancelFunc
	lost        chan struct{}
	// leases holds a lease by its fencing token, from its grant until its release or the session's end.
	leases sync.Map
}

// An operation carries a request out. It returns a meta.Code for a plain "no".
type operation func(context.Context, *meta.Request) (*meta.Reply, error)

func (c *conn) Go(request *meta.Request, done func(*meta.Reply, error)) {
	go perform(c.onTree, request, done)
}

func (s *session) Go(request *meta.Request, done func(*meta.Reply, error)) {
	go perform(s.inSession, request, done)
}

func perform(do operation, request *meta.Request, done func(*meta.Reply, error)) {
	ctx, cancel := context.WithTimeout(context.Background(), report.Timeout)
	defer cancel()
	reply, err := do(ctx, request)
	switch {
	case err == nil:
		done(reply, nil)
	case errors.Is(err, rpctypes.ErrTooManyRequests):
		done(nil, meta.Overloaded)
	case errors.Is(err, rpctypes.ErrLeaseNotFound):
		done(nil, meta.LeaseLost)
	default:
		done(nil, err)
	}
}

func (c *conn) onTree(ctx context.Context, r *meta.Request) (*meta.Reply, error) {
	if r.Op == meta.OpList {
		return c.list(ctx, r)
	}
	at, err := c.directories.locate(r.At, r.Path)
	if err != nil {
		return nil, err
	}
	switch r.Op {
	case meta.OpStat, meta.OpGetXattr:
		return c.stat(ctx, at)
	case meta.OpCreate, meta.OpMkdir:
		return c.create(ctx, at, r)
	case meta.OpUnlink, meta.OpRmdir:
		return c.remove(ctx, at)
	case meta.OpSetAttr:
		return c.update(ctx, at, func(e *entry) { e.Size, e.Digest = r.Size, r.Digest })
	case meta.OpSetXattr:
		return c.update(ctx, at, func(e *entry) { e.Xattrs, e.xattr = 1, r.Value })
	case meta.OpRename, meta.OpLink:
		return c.move(ctx, at, r)
	}
	return nil, meta.Invalid
}

func (s *session) inSession(ctx context.Context, r *meta.Request) (*meta.Reply, error) {
	switch r.Op {
	case meta.OpOpen, meta.OpAcquire:
		return s.open(ctx, r)
	case meta.OpRenew:
		return s.renew(ctx, r.Lease)
	case meta.OpRelease:
		return &meta.Reply{}, s.release(ctx, r.Lease)
	case meta.OpClose:
		return &meta.Reply{}, s.close(ctx, r)
	}
	return s.onTree(ctx, r)
}

func (c *conn) OpenSession(ctx context.Context, ttl time.Duration) (load.Session, error) {
	if s := c.takeIdle(); s != nil {
		return s, nil
	}
	granted, err := c.client.Grant(ctx, int64(ttl.Seconds()))
	if err != nil {
		return nil, err
	}
	keeping, stop := context.WithCancel(context.Background())
	renewals, err := c.client.KeepAlive(keeping, granted.ID)
	if err != nil {
		stop()
		return nil, err
	}
	s := &session{conn: c, id: granted.ID, stopKeeping: stop, lost: make(chan struct{})}
	go func() {
		for range renewals {
		}
		close(s.lost)
	}()
	return s, nil
}

func (c *conn) takeIdle() (s *session) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.idle) > 0 {
		s, c.idle = c.idle[0], c.idle[1:]
	}
	return s
}

// Close keeps the session for the next rate, whose measurement would otherwise
// begin with etcd still revoking tens of thousands of them.
func (s *session) Close(context.Context) error {
	s.leases.Clear()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.idle = append(s.idle, s)
	return nil
}

func (s *session) Abandon() { s.stopKeeping() }

func (s *session) Lost() <-chan struct{} { return s.lost }
