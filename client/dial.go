package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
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

	// handshakeTime is long, because a crowd of clients that gave up sooner would
	// keep a gateway busy with handshakes that nobody waits for.
	handshakeTime = 10 * time.Second
	// maxHandshakes is how many a process has under way with one gateway, however many clients it has.
	maxHandshakes = 32
)

// handshakes holds a handshakeQueue for each address.
var handshakes sync.Map

type handshakeQueue struct {
	turns chan struct{}
	// movingUntil is a little after the latest that succeeded.
	movingUntil atomic.Int64
}

func queueAt(address string) *handshakeQueue {
	queue, _ := handshakes.LoadOrStore(address, &handshakeQueue{turns: make(chan struct{}, maxHandshakes)})
	return queue.(*handshakeQueue)
}

// haveQueue reports whether this process has more handshakes for one of them than it may make at once.
func (g gateways) haveQueue() bool {
	return slices.ContainsFunc(g.all(), func(address string) bool { return len(queueAt(address).turns) == maxHandshakes })
}

// areAdmitting reports whether the cell has just taken a link from this process, so that one which is slow is only queueing.
func (g gateways) areAdmitting() bool {
	return slices.ContainsFunc(g.all(), func(address string) bool { return int64(now()) < queueAt(address).movingUntil.Load() })
}

// gateways is the way to one cell. The first address is the preferred one.
type gateways struct {
	cell string
	// addresses is replaced and never changed. It never gets shorter.
	addresses *atomic.Pointer[[]string]
	// receipt is the latest that a gateway has sent. It too is replaced and never changed.
	receipt *atomic.Pointer[api.Receipt]
	tls     *tls.Config
}

func gatewaysAt(addresses []string) gateways {
	g := gateways{addresses: new(atomic.Pointer[[]string]), receipt: new(atomic.Pointer[api.Receipt])}
	g.receipt.Store(new(api.Receipt))
	g.addresses.Store(&addresses)
	return g
}

func (g gateways) all() []string { return *g.addresses.Load() }

func (g gateways) address(index int) string { return g.all()[index] }

// dialGateway makes every connection to a gateway. It heeds no proxy variable, which is set for the web or for a bucket.
func dialGateway(ctx context.Context, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

// open returns a gRPC connection, for the calls that are not pipelined. It is made at its first use.
func (g gateways) open(index int) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+g.address(index),
		grpc.WithContextDialer(dialGateway), grpc.WithNoProxy(),
		grpc.WithTransportCredentials(credentials.NewTLS(g.tls)),
		grpc.WithStaticStreamWindowSize(windowBytes), grpc.WithStaticConnWindowSize(windowBytes),
		grpc.WithReadBufferSize(0), // TLS has a buffer already
		grpc.WithDisableRetry(), grpc.WithDisableServiceConfig(), grpc.WithIdleTimeout(0))
}

// dial opens a link, and waits until the gateway has answered a ping. A handshake that
// has begun is finished even if it is no longer wanted, since the gateway has paid for it.
func (g gateways) dial(ctx, wanted context.Context, index int, spare bool) (*link, error) {
	queue := queueAt(g.address(index))
	select {
	case queue.turns <- struct{}{}:
		defer func() { <-queue.turns }()
	case <-wanted.Done():
		return nil, wanted.Err()
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTime)
	defer cancel()
	l, err := g.link(ctx, index, spare)
	if err != nil {
		if ctx.Err() != nil {
			err = errors.New("no answer")
		}
		return nil, fmt.Errorf("%s: %w", g.address(index), err)
	}
	queue.movingUntil.Store(int64(now() + headStart))
	return l, nil
}

func (g gateways) link(ctx context.Context, index int, spare bool) (*link, error) {
	raw, err := dialGateway(ctx, g.address(index))
	if err != nil {
		return nil, err
	}
	config := g.tls.Clone()
	config.NextProtos, config.DynamicRecordSizingDisabled = []string{api.BareProtocol, g.receipt.Load().String(), api.OpensMark}, true
	if spare {
		config.NextProtos = append(config.NextProtos, api.SpareMark)
	}
	s := newSocket(raw)
	l := newLink(index, tls.Client(s, config), s)
	l.noteCaller(config)
	stop := context.AfterFunc(ctx, l.cancel)
	err = l.greet()
	s.gathering = true
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		l.cancel()
		return nil, err
	}
	return l, nil
}

// greet pings a new link, and reads what the gateway says of the cluster and of itself.
func (l *link) greet() error {
	_, _ = l.conn.Write(api.AppendBare(nil, api.KindItems, nil)) // the read has the better error
	kind, cells, err := l.frames.Next()
	switch {
	case err != nil:
		return err
	case kind == api.KindFailure:
		return fmt.Errorf("it refuses this client: %q", cells)
	case kind != api.KindCells:
		return fmt.Errorf("its first frame is of kind %d", kind)
	}
	l.listed = cellsIn(string(cells))
	kind, _, err = l.frames.Next()
	for ; err == nil && kind == api.KindCrowded; kind, _, err = l.frames.Next() {
		l.crowded = true
	}
	l.cutOff = kind == api.KindCutOff
	return err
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
