// Package client is the Go client of the Ledgerline metadata service.
//
// A Client pipelines every request over one connection, and moves to another
// gateway when its own fails. Reads need only a Client. Writes belong in a
// Session, which numbers them so that each takes effect once, however often it
// has to be sent.
//
// # Errors
//
// Errors match a meta.Code with errors.Is, and tell the truth about a write:
// meta.OutcomeUnknown means that it may have taken effect, and any other error
// that it has not and never will.
package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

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
	// Patience is how long a request is retried. The default is 4 seconds.
	Patience time.Duration
}

// Client is a connection to the service. Any number of goroutines may use it.
type Client struct {
	cells []gateways
	// home is the first cell, where every request goes.
	home *cell
}

// Dial connects to a gateway, and gives up when ctx or the patience ends.
// The client outlives ctx.
func Dial(ctx context.Context, config *Config, options Options) (*Client, error) {
	cells, err := config.gateways(options.Gateway)
	if err != nil {
		return nil, err
	}
	home, err := dialCell(ctx, cells[0], cmp.Or(options.Patience, defaultPatience))
	if err != nil {
		return nil, err
	}
	return &Client{cells: cells, home: home}, nil
}

// Do sends a request and waits for its reply, which is nil if there is an error.
// A write without a session is never sent again once it may have been ordered.
func (c *Client) Do(ctx context.Context, request *meta.Request) (*meta.Reply, error) {
	return c.home.do(ctx, nil, request)
}

// Go is Do without the wait. It encodes the request before it returns, and
// never blocks on the network or calls done itself.
//
// done is called exactly once. A client's callbacks run one at a time, and may
// call Go but must not wait for the client. The Reply is valid only during the call.
func (c *Client) Go(request *meta.Request, done func(*meta.Reply, error)) {
	c.home.start(nil, request, done)
}

// Close fails the outstanding requests and drops the connection. Sessions that
// are still open are left to expire.
func (c *Client) Close() { c.home.close() }
