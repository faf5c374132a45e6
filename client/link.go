package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"
	"unsafe"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"ledgerline/api"
	"ledgerline/meta"
)

const (
	// windowBytes is fixed, because gRPC's own estimate costs a ping for each burst.
	windowBytes = 4 << 20

	// A gateway that owes replies and sends nothing is pinged, and then left. A
	// gateway answers pings however slow its cell is, so overload moves nobody.
	pingAfter  = 160 * time.Millisecond
	leaveAfter = 500 * time.Millisecond
	// Links that keep failing young are given up to maxStretch times as long,
	// so that a crowd of clients cannot drive each other from gateway to gateway.
	youngLink  = 5 * time.Second
	maxStretch = 4

	// firstDialTime is the time for a handshake. It doubles with each tour of the gateways.
	firstDialTime   = 400 * time.Millisecond
	longestDialTime = 8 * firstDialTime
	// cutOffStay is the least time spent with a gateway that cannot hear its monitor.
	cutOffStay = 2 * time.Second
	// homeEvery is the mean time between tries to return to the preferred gateway.
	homeEvery = 5 * time.Second
)

// gateways is the way to one cell. The first address is the preferred one.
type gateways struct {
	cell      string
	addresses []string
	tls       *tls.Config
}

// open returns a connection, which is made at its first use.
func (g gateways) open(index int) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+g.addresses[index],
		grpc.WithTransportCredentials(credentials.NewTLS(g.tls)),
		grpc.WithStaticStreamWindowSize(windowBytes), grpc.WithStaticConnWindowSize(windowBytes),
		grpc.WithReadBufferSize(0), // TLS has a buffer already
		grpc.WithDisableRetry(), grpc.WithDisableServiceConfig(), grpc.WithIdleTimeout(0))
}

// link is one Pipeline to one gateway. The cell's lock guards its counts.
type link struct {
	gateway  int
	conn     *grpc.ClientConn
	stream   api.Metadata_PipelineClient
	ctx      context.Context
	cancel   context.CancelFunc
	openedAt time.Duration

	inFlight int
	// silence is counted in sweeps, so that it skips the client's own stalls.
	silence  time.Duration
	stretch  time.Duration
	wantPing bool
	// retired says that the link takes no more attempts, and ends with its last reply.
	retired bool
}

// dial opens a link, and waits until the gateway has answered a ping.
func (g gateways) dial(ctx context.Context, index int, limit time.Duration) (*link, error) {
	conn, err := g.open(index)
	if err != nil {
		return nil, err
	}
	l := &link{gateway: index, conn: conn, stretch: 1}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	context.AfterFunc(l.ctx, func() { _ = conn.Close() })
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	stop := context.AfterFunc(ctx, l.cancel)
	if l.stream, err = api.NewMetadataClient(conn).Pipeline(l.ctx); err == nil {
		_ = l.stream.Send(new(api.Frame)) // Recv has the better error
		_, err = l.stream.Recv()
	}
	if !stop() {
		err = errors.New("no answer")
	}
	if err != nil {
		l.cancel()
		return nil, fmt.Errorf("%s: %s", g.addresses[index], status.Convert(err).Message())
	}
	l.openedAt = now()
	return l, nil
}

// connect tours the gateways until one answers. It returns nil if ctx ends first.
func (c *cell) connect(ctx context.Context, first int) *link {
	count := len(c.gateways.addresses)
	for limit := firstDialTime; ; limit = min(2*limit, longestDialTime) {
		for i := range count {
			l, err := c.gateways.dial(ctx, (first+i)%count, limit)
			if err == nil || ctx.Err() != nil {
				return l
			}
			c.mu.Lock()
			c.dialError = err
			c.mu.Unlock()
		}
		if !sleep(ctx, rand.N(limit/4)) {
			return nil
		}
	}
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

// run keeps the cell linked until it is closed.
func (c *cell) run(l *link) {
	for l != nil {
		next := c.serve(l)
		if next == nil {
			c.setLink(nil)
			if next = c.connect(c.ctx, l.gateway+1); next != nil && now() < l.openedAt+youngLink {
				next.stretch = min(2*l.stretch, maxStretch)
			}
		}
		l = next
		c.setLink(l)
	}
}

func (c *cell) setLink(l *link) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.link, c.dialError = l, nil
}

// serve sends on a link until it ends, or until there is one to the preferred
// gateway again, which it returns.
func (c *cell) serve(l *link) *link {
	go c.receive(l)
	home := make(chan *link)
	if l.gateway != 0 {
		go c.seekHome(l.ctx, home)
	}
	var frame api.Frame
	for {
		for l.ctx.Err() == nil && c.fill(l, &frame) {
			if l.stream.Send(&frame) != nil {
				l.cancel()
			}
		}
		select {
		case <-c.wake:
		case <-l.ctx.Done():
			return nil
		case next := <-home:
			c.retire(l)
			return next
		}
	}
}

// seekHome offers a link to the preferred gateway once that is back, so that
// the load evens out again after a failure.
func (c *cell) seekHome(ctx context.Context, home chan<- *link) {
	for sleep(ctx, homeEvery/2+rand.N(homeEvery)) {
		if l, err := c.gateways.dial(ctx, 0, firstDialTime); err == nil {
			select {
			case home <- l:
			case <-ctx.Done():
				l.cancel()
			}
			return
		}
	}
}

// retire lets a link finish the attempts that it has.
func (c *cell) retire(l *link) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if l.retired = true; l.inFlight == 0 {
		l.cancel()
	}
	time.AfterFunc(leaveAfter, l.cancel)
}

// fill moves unsent calls into a frame, and reports whether it should be sent.
func (c *cell) fill(l *link, frame *api.Frame) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if l.retired {
		return false
	}
	frame.Items = frame.Items[:0]
	if l.wantPing {
		l.wantPing = false
		return true
	}
	at, taken := now(), 0
	for ; taken < min(len(c.unsent), api.MaxFrameItems) && len(frame.Items) < api.MaxFrameBytes-meta.MaxRequestBytes; taken++ {
		if k := c.calls[c.unsent[taken]]; k != nil {
			frame.Items = api.AppendItem(frame.Items, k.tag, k.request)
			k.link, k.sentAt = l, at
			k.attempts++
			l.inFlight++
		}
	}
	c.unsent = c.unsent[:copy(c.unsent, c.unsent[taken:])]
	return taken > 0
}

// receive takes a link's replies, and recalls its other attempts when it ends.
func (c *cell) receive(l *link) {
	defer context.AfterFunc(c.ctx, l.cancel)()
	var frame api.Frame
	take := func() { c.take(l, &frame) }
	for l.stream.RecvMsg(&frame) == nil {
		c.report(take)
	}
	l.cancel()
	c.report(func() {
		l.retired = true
		c.recall(l)
	})
}

func (c *cell) take(l *link, frame *api.Frame) {
	l.silence = 0
	for items := frame.Items; len(items) > 0; {
		tag, reply, rest, ok := api.CutItem(items)
		if !ok || len(reply) == 0 {
			l.cancel()
			return
		}
		if k := c.calls[tag]; k != nil && k.link == l {
			// Each frame's items are freshly allocated, and nothing changes them.
			c.answered(k, unsafe.String(&reply[0], len(reply)))
		}
		items = rest
	}
	stranded := frame.CutOff && len(c.gateways.addresses) > 1 && now() > l.openedAt+cutOffStay*l.stretch
	if stranded || l.retired && l.inFlight == 0 {
		l.cancel()
	}
}

func (c *cell) watchSilence(l *link) {
	if l.inFlight == 0 && l.silence < pingAfter {
		l.silence = 0
		return
	}
	l.silence += sweepEvery
	if l.silence == pingAfter {
		l.wantPing = true
		c.wakeSender()
	}
	if now() > l.openedAt+youngLink {
		l.stretch = 1
	}
	if l.silence >= leaveAfter*l.stretch {
		l.cancel()
	}
}
