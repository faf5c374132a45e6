package client

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"time"
	"unsafe"

	"google.golang.org/grpc"

	"ledgerline/api"
	"ledgerline/meta"
)

const (
	// A gateway that owes replies and sends nothing is pinged, and then doubted.
	// It answers pings however slow its cell is, so overload moves nobody.
	pingAfter  = 160 * time.Millisecond
	doubtAfter = 500 * time.Millisecond
	// homeEvery is the mean time between tries to return to the preferred gateway.
	homeEvery = 5 * time.Second
	// drainTime is how long a link that was left may take over its last replies.
	drainTime = 3 * time.Second

	// While busyCalls await their replies, frames are paceGap apart: a frame costs
	// both ends more than the requests in it. A lone request never waits.
	busyCalls = 48
	paceGap   = time.Millisecond
)

// link is one bare pipeline to one gateway. It has a goroutine that receives, and
// one that sends only while there is something to send.
//
// A link that is in doubt remains in use until another is ready, and is kept if it
// recovers first. So a gateway that is merely slow loses no work to its clients'
// impatience.
type link struct {
	gateway int
	conn    *tls.Conn
	frames  api.BareReader
	// listed is what the gateway said of the cluster.
	listed []CellConfig
	// frame belongs to the sender.
	frame  []byte
	ctx    context.Context
	cancel context.CancelFunc
	// rivals takes a link to a gateway that is doing better than this one.
	rivals chan *link

	// The cell's lock guards the rest.
	inFlight int
	sending  bool
	// admin is a gRPC connection to the same gateway, once a status or an order has needed one.
	admin *grpc.ClientConn
	// silence is counted in sweeps, so that it skips the client's own stalls.
	silence  time.Duration
	wantPing bool
	// asked says that a request has been sent since the last frame came. Its caller may have given up.
	asked bool
	// cutOff is what the gateway said in its last frame.
	cutOff bool
	// stopSearch is not nil while the link is in doubt.
	stopSearch context.CancelFunc
}

func newLink(gateway int, conn *tls.Conn) *link {
	l := &link{gateway: gateway, conn: conn, frames: api.BareReader{From: conn, MaxBodyBytes: api.MaxReplyFrameBytes}, rivals: make(chan *link)}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	context.AfterFunc(l.ctx, func() { _ = conn.NetConn().Close() }) // TLS's farewell could block
	return l
}

// wakeSender is for use under the cell's lock.
func (c *cell) wakeSender(l *link) {
	if !l.sending {
		l.sending = true
		go c.transmit(l)
	}
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// run keeps the cell linked until it is closed.
func (c *cell) run() {
	l := c.connect(c.ctx, 0, false)
	c.adopt(l)
	signal(c.client.linked)
	for l != nil {
		home := make(chan *link)
		if l.gateway != 0 {
			go c.seekHome(l.ctx, home)
		}
		var next *link
		select {
		case next = <-l.rivals:
			c.desert(l, next)
			l = next
			continue
		case next = <-home:
			time.AfterFunc(drainTime, l.cancel)
		case <-l.ctx.Done():
			c.adopt(nil)
			next = c.connect(c.ctx, l.gateway+1, false)
		}
		l = next
		c.adopt(l)
	}
}

// adopt makes l, which may be nil, the link that takes new attempts.
func (c *cell) adopt(l *link) {
	if l != nil {
		c.client.learn(l.listed)
		c.client.followMoves(l.listed)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.link, c.dialError = l, nil; l != nil {
		c.wakeSender(l)
		go c.receive(l)
	}
}

// desert leaves a link that is in doubt for its rival. A gateway that says it is cut off may only
// be waiting for a stall of the whole cell, so the calls that cannot be sent again still await its answers.
func (c *cell) desert(l, rival *link) {
	c.adopt(rival)
	c.report(func() {
		if !l.cutOff {
			l.cancel()
			return
		}
		c.recallIf(l, func(k *call) bool { return k.repeatable })
		time.AfterFunc(drainTime, l.cancel)
	})
}

// seekHome offers a link to the preferred gateway once that is back, so that
// the load evens out again after a failure.
func (c *cell) seekHome(ctx context.Context, home chan<- *link) {
	for sleep(ctx, homeEvery/2+rand.N(homeEvery)) && !c.offer(ctx, 0, true, home) {
	}
}

// doubt searches for a better gateway than the link's own.
func (c *cell) doubt(l *link) {
	if l.stopSearch != nil {
		return
	}
	ctx, stop := context.WithCancel(l.ctx)
	l.stopSearch = stop
	go func() {
		rival := c.connect(ctx, l.gateway+1, true)
		if rival == nil {
			return
		}
		if rival.gateway == l.gateway {
			sleep(ctx, doubtAfter) // it has woken, so the old link will speak unless that is broken
		}
		handOver(ctx, rival, l.rivals)
	}()
}

func (c *cell) watchSilence(l *link) {
	if l.inFlight == 0 && !l.asked && l.silence < pingAfter {
		l.silence = 0
		return
	}
	switch l.silence += sweepEvery; l.silence {
	case pingAfter:
		l.wantPing = true
		c.wakeSender(l)
	case doubtAfter:
		c.doubt(l)
	}
}

func (c *cell) transmit(l *link) {
	for c.fill(l) {
		if _, err := l.conn.Write(api.SealBare(l.frame, api.KindItems)); err != nil {
			l.cancel()
		} else if c.busy(l) {
			time.Sleep(paceGap)
		}
	}
}

// busy reports whether requests are coming fast enough to be worth gathering,
// and not so fast that a frame's worth is waiting.
func (c *cell) busy(l *link) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return l.inFlight >= busyCalls && len(c.unsent) < busyCalls
}

// fill moves unsent calls into the link's frame, and reports whether it should be sent.
// If not, the sender must end.
func (c *cell) fill(l *link) bool {
	c.client.pairing.Lock()
	defer c.client.pairing.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	l.frame = append(l.frame[:0], make([]byte, api.BareHeaderBytes)...)
	l.sending = l == c.link && l.ctx.Err() == nil && (l.wantPing || len(c.unsent) > 0)
	if !l.sending || l.wantPing {
		l.wantPing = false
		return l.sending
	}
	at, taken := now(), 0
	for ; taken < min(len(c.unsent), api.MaxFrameItems) && len(l.frame) < api.MaxFrameBytes-meta.MaxRequestBytes; taken++ {
		switch k := c.calls[c.unsent[taken]]; {
		case k == nil:
		case c.isMisrouted(k):
			c.resting = append(c.resting, k.tag) // only a sweep can end it
		default:
			l.frame = api.AppendItem(l.frame, k.tag, k.request)
			k.link, k.sentAt = l, at
			k.attempts++
			l.inFlight++
			l.asked = true
		}
	}
	c.unsent = c.unsent[:copy(c.unsent, c.unsent[taken:])]
	return true
}

// receive takes a link's replies, and recalls its other attempts when it ends.
func (c *cell) receive(l *link) {
	defer context.AfterFunc(c.ctx, l.cancel)()
	for {
		kind, body, err := l.frames.Next()
		if err != nil {
			break
		}
		c.report(func() { c.take(l, kind, body) })
	}
	l.cancel()
	c.report(func() { c.recall(l) })
}

func (c *cell) take(l *link, kind api.Kind, body []byte) {
	switch kind {
	case api.KindItems, api.KindCutOff:
		c.heard(l, kind == api.KindCutOff)
		c.takeReplies(l, body)
		c.sweepIfIdle()
	case api.KindProbe:
		l.wantPing = true
		c.wakeSender(l)
	default:
		l.cancel()
	}
}

// heard takes a frame as a sign of life.
func (c *cell) heard(l *link, cutOff bool) {
	l.silence = 0
	l.asked = false
	l.cutOff = cutOff
	if cutOff && l == c.link {
		c.doubt(l)
	} else if l.stopSearch != nil {
		l.stopSearch()
		l.stopSearch = nil
	}
}

func (c *cell) takeReplies(l *link, items []byte) {
	for len(items) > 0 {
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
}
