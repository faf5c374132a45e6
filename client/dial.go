package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"ledgerline/api"
)

const (
	// windowBytes is fixed, because gRPC's own estimate costs a ping for each burst.
	windowBytes = 4 << 20

	// A handshake that has taken headStart is joined by one with the next gateway.
	// It is not given up before handshakeTime: a crowd of clients that gave up
	// sooner would keep a gateway busy with handshakes that nobody waits for.
	headStart     = 250 * time.Millisecond
	handshakeTime = 10 * time.Second
	// The pause between tours of the gateways doubles, from firstPause to longestPause.
	firstPause   = 50 * time.Millisecond
	longestPause = 1600 * time.Millisecond
	// maxHandshakes is how many a process has under way with one gateway, however many clients it has.
	maxHandshakes = 32
)

// handshakes holds a semaphore for each address.
var handshakes sync.Map

// gateways is the way to one cell. The first address is the preferred one.
type gateways struct {
	cell      string
	addresses []atomic.Pointer[string]
	tls       *tls.Config
}

func (g gateways) address(index int) string { return *g.addresses[index].Load() }

// open returns a gRPC connection, for the calls that are not pipelined. It is made at its first use.
func (g gateways) open(index int) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+g.address(index),
		grpc.WithTransportCredentials(credentials.NewTLS(g.tls)),
		grpc.WithStaticStreamWindowSize(windowBytes), grpc.WithStaticConnWindowSize(windowBytes),
		grpc.WithReadBufferSize(0), // TLS has a buffer already
		grpc.WithDisableRetry(), grpc.WithDisableServiceConfig(), grpc.WithIdleTimeout(0))
}

// dial opens a link, and waits until the gateway has answered a ping. A choosy
// dialer has a link already, and wants none to a gateway that is cut off.
func (g gateways) dial(ctx context.Context, index int, choosy bool) (*link, error) {
	entry, _ := handshakes.LoadOrStore(g.address(index), make(chan struct{}, maxHandshakes))
	turns := entry.(chan struct{})
	select {
	case turns <- struct{}{}:
		defer func() { <-turns }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTime)
	defer cancel()
	l, err := g.link(ctx, index, choosy)
	if err != nil {
		if ctx.Err() != nil {
			err = errors.New("no answer")
		}
		return nil, fmt.Errorf("%s: %w", g.address(index), err)
	}
	return l, nil
}

func (g gateways) link(ctx context.Context, index int, choosy bool) (*link, error) {
	raw, err := new(net.Dialer).DialContext(ctx, "tcp", g.address(index))
	if err != nil {
		return nil, err
	}
	config := g.tls.Clone()
	config.NextProtos, config.DynamicRecordSizingDisabled = []string{api.BareProtocol}, true
	l := newLink(index, tls.Client(raw, config))
	stop := context.AfterFunc(ctx, l.cancel)
	cutOff, err := l.greet()
	if !stop() {
		err = ctx.Err()
	} else if choosy && cutOff {
		err = errors.New("it is cut off from the cell")
	}
	if err != nil {
		l.cancel()
		return nil, err
	}
	return l, nil
}

// greet pings a new link, and reads what the gateway says of the cluster and of itself.
func (l *link) greet() (cutOff bool, err error) {
	if err := l.conn.Handshake(); err != nil {
		return false, err
	}
	_, _ = l.conn.Write(api.AppendBare(nil, api.KindItems, nil)) // the read has the better error
	kind, cells, err := l.frames.Next()
	if err != nil {
		return false, err
	} else if kind != api.KindCells {
		return false, fmt.Errorf("its first frame is of kind %d", kind)
	}
	l.listed = cellsIn(string(cells))
	kind, _, err = l.frames.Next()
	return kind == api.KindCutOff, err
}

// connect tours the gateways, from the given one, until one answers. It returns
// nil if ctx ends first.
func (c *cell) connect(ctx context.Context, first int, choosy bool) *link {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	count := len(c.gateways.addresses)
	linked, failed := make(chan *link), make(chan int, count)
	dialling := make([]bool, count)
	due := time.NewTimer(0)
	defer due.Stop()
	for turn, pause := 0, firstPause; ; {
		select {
		case l := <-linked:
			return l
		case <-ctx.Done():
			return nil
		case index := <-failed:
			if dialling[index] = false; turn%count == 0 {
				continue // the pause after a tour stands
			}
		case <-due.C:
		}
		if index := (first + turn) % count; !dialling[index] {
			dialling[index] = true
			go func() {
				if !c.offer(ctx, index, choosy, linked) {
					failed <- index
				}
			}()
		}
		if turn++; turn%count != 0 {
			due.Reset(headStart)
		} else {
			due.Reset(pause + rand.N(pause))
			pause = min(2*pause, longestPause)
		}
	}
}

// offer dials one gateway, and reports whether the link was taken.
func (c *cell) offer(ctx context.Context, index int, choosy bool, to chan<- *link) bool {
	l, err := c.gateways.dial(ctx, index, choosy)
	if err != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		if ctx.Err() == nil {
			c.dialError = err
		}
		return false
	}
	return handOver(ctx, l, to)
}

// handOver reports whether a link was taken before ctx ended, and ends it if not.
func handOver(ctx context.Context, l *link, to chan<- *link) bool {
	if ctx.Err() == nil {
		select {
		case to <- l:
			return true
		case <-ctx.Done():
		}
	}
	l.cancel()
	return false
}

// sleep reports whether the time passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
