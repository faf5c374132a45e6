// Package client is the Go client of the Ledgerline metadata service.
//
// A Client pipelines every request over one connection. It keeps a spare to another
// gateway, and moves there when its own fails or is slow. Reads need only a Client. Writes belong in a
// Session, which numbers them so that each takes effect once, however often it
// has to be sent.
//
// # Cells
//
// A cluster of several cells is one tree. Each top-level directory lives in one
// cell, and the client finds it (docs/operating/CELLS.md). The numbers of inodes and
// leases are unique in the cluster. A rename or link from one cell to another
// fails with meta.CrossVolume. A cell is dialled when it is first needed, and its
// connections are closed when it has long been idle and no session is open there.
//
// # Errors
//
// Errors match a meta.Code with errors.Is, and tell the truth about a write:
// meta.OutcomeUnknown means that it may have taken effect, and any other error
// that it has not and never will. The exception is a keepalive that is answered
// meta.SessionEnded: an earlier attempt may have put that end off.
package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/daemon/pki"
	"ledgerline/meta"
)

var (
	// ErrClosed is the error for a request that outlived its client.
	ErrClosed = errors.New("the client is closed")
	// ErrUnreachable is the kind of meta.NoMajority that no gateway was there to give.
	ErrUnreachable = fmt.Errorf("%w: no gateway can be reached", meta.NoMajority)
)

const defaultPatience = 4 * time.Second

// Options adjust a client. The zero value is a good one.
type Options struct {
	// Gateway is the index of the preferred gateway, modulo their number.
	Gateway int
	// Patience is how long a request is retried. The default is 4 seconds. A change of a hold or
	// a retention is awaited for longer, while a gateway works through the file's many links.
	Patience time.Duration
	// ForLongJob makes that 30 seconds, for the first connection and a gateway's overload too. So the job outlasts
	// the restart of a cell, and a session's write that was on its way then is repeated until its outcome is known.
	ForLongJob bool
}

// Client is a connection to the service. Any number of goroutines may use it.
type Client struct {
	identity  *pki.Credentials
	preferred int
	patience  time.Duration
	// isForLongJob is Options.ForLongJob.
	isForLongJob bool
	// caller is whom the certificate names that was last taken up.
	caller atomic.Pointer[meta.Caller]
	// linked holds a value once any cell has had a link.
	linked chan struct{}
	// latest is the cell that last gave a voted reply, or else the first that had a link.
	latest atomic.Pointer[cell]
	// reporting is held, before a cell's lock, by whoever runs callbacks.
	reporting sync.Mutex
	// pairing is held, before a cell's lock, to fill a frame, and to queue two calls that must share one.
	pairing sync.Mutex
	// group is not 0 while such calls are being queued. Pairing guards groups, which counts those times.
	group  atomic.Uint64
	groups uint64
	// gathering is set between Gather and Flush.
	gathering atomic.Bool
	// cache is nil until it is asked for. Its lock comes after reporting, and before a cell's.
	cache  atomic.Pointer[Cache]
	opener opener

	// mu is held to change known, whose slices are never changed.
	mu     sync.Mutex
	closed bool
	known  atomic.Pointer[[]*cell]

	// These are used only among several cells.
	homes    homes
	siblings *siblings
	trips    atomic.Int64
	making   chan struct{} // holds a value while a volume is being made
	// offerTime is usualOfferTime, except in tests.
	offerTime time.Duration
}

// Dial connects to a gateway of any cell, and gives up when ctx or the patience
// ends. The client outlives ctx, and dials each other cell when it needs that.
func Dial(ctx context.Context, config *Config, options Options) (*Client, error) {
	identity, err := config.credentials()
	if err != nil {
		return nil, err
	}
	caller, _ := pki.CallerOf(identity.Certificate) // a gateway has the better error
	c := &Client{
		identity: identity, preferred: options.Gateway, patience: cmp.Or(options.Patience, defaultPatience),
		linked: make(chan struct{}, 1), making: make(chan struct{}, 1), offerTime: usualOfferTime,
	}
	if options.ForLongJob {
		c.isForLongJob, c.patience = true, bulkPatience
	}
	c.caller.Store(&caller)
	c.known.Store(new([]*cell))
	c.learn(config.Cells)
	c.siblings = siblingsIn(family{c.Cluster(), config.Certificate})
	cells := c.cells()
	first := c.siblings.firstToDial(len(cells))
	if c.awaitLink(ctx, slices.Concat(cells[first:], cells[:first])) {
		return c, nil
	}
	defer c.Close()
	cells[first].mu.Lock()
	defer cells[first].mu.Unlock()
	return nil, cells[first].unreachable()
}

// awaitLink dials the first of the cells, and twice as many each time that those seem to be down. It reports whether one has answered.
func (c *Client) awaitLink(ctx context.Context, cells []*cell) bool {
	ctx, cancel := context.WithTimeout(ctx, c.patience)
	defer cancel()
	for woken, began := 0, now(); ; {
		first := cells[0].gateways
		isQueueing := first.areAdmitting() || first.haveQueue() && now()-began < c.patience/2
		if woken == 0 || !isQueueing {
			for more := min(2*woken+1, len(cells)); woken < more; woken++ {
				cells[woken].hold()()
			}
		}
		select {
		case <-c.linked:
			return true
		case <-ctx.Done():
			return false
		case <-time.After(min(c.siblings.headStart, c.patience/4)):
		}
	}
}

// Cluster returns the fingerprint that names the cluster. No rotation of keys
// changes it, and a cluster that was restored from a backup has a new one.
func (c *Client) Cluster() [sha256.Size]byte { return c.identity.Trust.Fingerprint() }

// Do sends a request and waits for its reply, which is nil if there is an error.
// A write without a session is never sent again once it may have been ordered.
func (c *Client) Do(ctx context.Context, request *meta.Request) (*meta.Reply, error) {
	if cells := c.cells(); len(cells) == 1 {
		reply, err := cells[0].doUnrouted(ctx, nil, request)
		if err != errAgain {
			return reply, err
		}
	}
	return newTrip(c, nil, request).run(ctx)
}

// Go is Do without the wait. It encodes the request before it returns, and
// never blocks on the network or calls done itself.
//
// done is called exactly once. A client's callbacks run one at a time, and may
// call Go but must not wait for the client. The Reply is valid only during the call.
func (c *Client) Go(request *meta.Request, done func(*meta.Reply, error)) {
	if cells := c.cells(); len(cells) == 1 {
		cells[0].startWith((*Client).route, nil, request, done)
		return
	}
	c.route(nil, request, done)
}

// Close fails the outstanding requests and drops the connection. Sessions that
// are still open are left to expire.
func (c *Client) Close() {
	if cache := c.cache.Load(); cache != nil {
		cache.close()
	}
	c.mu.Lock()
	c.closed = true
	c.mu.Unlock()
	for _, cell := range c.cells() {
		cell.close()
	}
}
