package client

import (
	"context"

	"ledgerline/meta"
)

// A client that knows of one cell sends everything there, unrouted. A gateway
// tells of the other cells before it takes any request, and the client must not
// send such a call after that: it could meet a forward, and act on it.

// router takes over a call that has had no effect, once there are several cells.
type router func(c *Client, s *Session, request *meta.Request, done func(*meta.Reply, error))

// doUnrouted is do for a client of one cell. It returns errAgain if the caller must route the request after all.
func (c *cell) doUnrouted(ctx context.Context, session *cellSession, request *meta.Request) (*meta.Reply, error) {
	return c.doWith(ctx, handBack, session, request)
}

func handBack(_ *Client, _ *Session, _ *meta.Request, done func(*meta.Reply, error)) {
	done(nil, errAgain)
}

// isMisrouted reports whether a call took the cell for the only one, and the client now knows better.
func (c *cell) isMisrouted(k *call) bool {
	return k.router != nil && k.withdrawn == nil && len(c.client.cells()) > 1
}

func (k *call) decoded() *meta.Request {
	r := new(meta.Request)
	_ = r.Decode(string(k.request)) // start checked it
	return r
}

// withdraw finds the way of a call that is misrouted. It is for use within report.
func (c *cell) withdraw(k *call) {
	r := k.decoded()
	_, places := placesOf(r)
	switch {
	case places == 0 && c.client.cellByNumber(nil, r) == c.index:
		k.router = nil
		c.send(k)
	case !k.unresolved:
		c.reroute(k, r)
	case k.slot == noSlot:
		c.fail(k, meta.NoMajority) // only a session of the client's own can give it a new ID
	default:
		k.withdrawn = r
		c.probe(k, r)
	}
}

// probe finds out what became of a write's earlier attempts. It sends one that can
// only fail, under the same ID. A success is then the earlier attempt's, from its
// retry record. After any other voted answer the write has had no effect, and never will.
func (c *cell) probe(k *call, r *meta.Request) {
	probe := meta.Request{Op: meta.OpUnlink, Session: r.Session, ID: r.ID, As: r.As}
	k.needs = probe.Needs()
	c.callBytes -= len(k.request)
	k.request = probe.Append(k.request[:0])
	c.callBytes += len(k.request)
	c.send(k)
}

// reroute ends a call in this cell, and gives its request to its router.
func (c *cell) reroute(k *call, r *meta.Request) {
	var session *Session
	if k.session != nil {
		session = k.session.session
	}
	router, done := k.router, k.done
	k.done = func(*meta.Reply, error) { router(c.client, session, r, done) }
	c.end(k, "", errAgain)
}
