package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/meta"
)

const (
	clientCount = 5
	// Most requests go to the first few files, so that clients contend.
	hotFiles, allFiles = 4, 120
	// idStride makes a session reuse its retry slots, which keeps the state in
	// proportion to the tiny ranges of a simulated resync.
	idStride = meta.RetrySlots / 16
	// attemptLimit is how long a client waits for a gateway that may be gone.
	attemptLimit = 3 * time.Second
)

// client has one request under way at a time, and repeats it with the same ID
// until executors have answered it.
type client struct {
	w        *world
	caller   meta.Caller
	session  uint64
	lastID   uint64
	lease    uint64
	keptAt   time.Duration
	servedAt time.Duration
	waiting  *attempt
	// silent is the gateway that left its last attempt unanswered for attemptLimit, or nil.
	silent *site
	// script, unless it is nil, has the writes that it has yet to send. It draws none then.
	script []meta.Request
}

// request is one operation, over all its attempts.
type request struct {
	meta.Request
	// outcome is the reply of the attempt that ran, once one has.
	outcome []byte
}

// attempt is one sending of a request. It travels with its serial in the Cursor
// field, which none of these operations reads, so that the oracle knows it again.
type attempt struct {
	*request
	serial uint64
	sentAt time.Duration
	// confirmed is the last round with a write that any client had been answered by then.
	confirmed uint64
	verdict
}

func (w *world) startClients() {
	for i := range clientCount {
		c := &client{w: w, caller: meta.Caller{Name: fmt.Sprint("client", i)}}
		w.clients = append(w.clients, c)
		w.after(0, c.next)
	}
}

func (c *client) next() {
	switch {
	case c.script == nil:
		c.send(&request{Request: c.draw()})
	case len(c.script) > 0:
		r := c.script[0]
		c.script = c.script[1:]
		if r.Op.NeedsID() {
			c.number(&r)
		}
		c.send(&request{Request: r})
	}
}

func (c *client) draw() meta.Request {
	w := c.w
	switch {
	case c.session == 0:
		return meta.Request{Op: meta.OpOpenSession, TTL: pick[uint32](w, 1500, 5000, 30_000)}
	case w.now-c.keptAt > time.Second:
		c.keptAt = w.now
		return meta.Request{Op: meta.OpKeepAlive, Session: c.session}
	}
	file := func() string { return fmt.Sprint("/f", w.random.IntN(pick(w, hotFiles, allFiles))) }
	ttl := pick[uint32](w, meta.MinTTLMillis, 100, 400, 1500)
	r := pick(w,
		meta.Request{Op: meta.OpStat}, meta.Request{Op: meta.OpStat}, meta.Request{Op: meta.OpStat},
		meta.Request{Op: meta.OpGetLease, Lease: c.lease},
		meta.Request{Op: meta.OpCreate, Mode: 0o666}, meta.Request{Op: meta.OpCreate, Mode: 0o666},
		meta.Request{Op: pick(w, meta.OpUnlink, meta.OpNonce)},
		meta.Request{Op: meta.OpRename, ToPath: file()},
		meta.Request{Op: meta.OpSetAttr, Set: meta.SetSize, Size: c.lastID},
		meta.Request{Op: meta.OpSetXattr, Name: "user.a", Value: strings.Repeat("v", w.random.IntN(200))},
		meta.Request{Op: meta.OpOpen, Access: meta.Read, LeaseMode: meta.Shared, TTL: ttl},
		meta.Request{Op: meta.OpAcquire, LeaseMode: pick(w, meta.Shared, meta.Exclusive), TTL: ttl},
		meta.Request{Op: meta.OpRenew, Lease: c.lease, TTL: ttl}, meta.Request{Op: meta.OpRenew, Lease: c.lease, TTL: ttl},
	)
	r.Path = file()
	if !r.Op.IsRead() {
		c.number(&r)
	}
	return r
}

// number gives a write its ID. Every third also sends Unanswered, so that late attempts of those before it are refused.
func (c *client) number(r *meta.Request) {
	c.lastID += idStride
	r.Session, r.ID = c.session, c.lastID
	if c.session != 0 && c.lastID%3 == 0 {
		r.Unanswered = r.ID
	}
}

func (c *client) send(r *request) { c.sendTo(c.chooseGateway(), r) }

func (c *client) sendTo(chosen *site, r *request) {
	w := c.w
	a := w.oracle.sent(r)
	c.waiting = a
	tagged := r.Request
	tagged.Cursor = a.serial
	gateway := chosen.running
	if gateway == nil {
		w.after(w.about(50*time.Millisecond), func() { c.hear(a, meta.Reply{Code: meta.NoMajority}) })
		return
	}
	gateway.after(w.about(w.pace.message), func() { gateway.voter.submit(c.caller, tagged, c) })
	// An impatient client has two attempts under way at once.
	limit := attemptLimit
	if w.oneIn(30) {
		limit = w.about(2 * w.pace.sync)
	}
	w.after(limit, func() {
		if c.waiting == a && limit == attemptLimit {
			c.silent = chosen
		}
		c.hear(a, meta.Reply{Code: meta.OutcomeUnknown})
	})
}

// chooseGateway draws any, but like the client library it does not turn straight back to one that was silent.
func (c *client) chooseGateway() *site {
	gateways := c.w.sitesOf(node.Gateway)
	chosen := pick(c.w, gateways...)
	if chosen == c.silent {
		chosen = gateways[(slices.Index(gateways, chosen)+1)%len(gateways)]
	}
	c.silent = nil
	return chosen
}

// Deliver implements voter.Recipient.
func (c *client) Deliver(serial uint64, encoded []byte) {
	a := c.w.oracle.answered(serial, encoded)
	if _, refused := meta.RefusalIn(encoded); refused {
		encoded = meta.Overloaded.Reply()
	}
	var reply meta.Reply
	if err := reply.Decode(string(encoded)); err != nil {
		c.w.violate(Voted, "the reply to %v is malformed", a)
	}
	c.w.after(c.w.about(c.w.pace.message), func() { c.hear(a, reply) })
}

func (c *client) hear(a *attempt, reply meta.Reply) {
	if c.waiting != a {
		return
	}
	c.waiting = nil
	switch {
	case fromGateway(reply.Code):
		c.w.after(c.w.about(50*time.Millisecond), func() { c.send(a.request) })
		return
	case reply.Code == meta.SessionEnded:
		c.session = 0
	case a.Op == meta.OpOpenSession:
		c.session = reply.Session
	case reply.Lease.ID != 0:
		c.lease = reply.Lease.ID
	}
	if !a.Op.IsRead() {
		c.servedAt = c.w.now
	}
	c.w.after(pick(c.w, 0, c.w.between(0, 300*time.Millisecond)), c.next)
}

// fromGateway reports whether a code is a gateway's own, which no seat voted on.
// The state here is too small for an executor to answer Overloaded.
func fromGateway(code meta.Code) bool {
	return code == meta.NoMajority || code == meta.Overloaded || code == meta.OutcomeUnknown
}

func (a *attempt) String() string {
	return fmt.Sprintf("attempt %d (%v %s, session %d, ID %d, sent at %.3fs)", a.serial, a.Op, a.Path, a.Session, a.ID, a.sentAt.Seconds())
}
