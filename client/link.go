package client

import (
	"context"
	"net"
	"time"
	"unsafe"

	"google.golang.org/grpc"

	"ledgerline/api"
	"ledgerline/meta"
)

const (
	// A gateway that owes replies and sends nothing is pinged, and then taken for silent.
	// It answers pings however slow its cell is.
	pingAfter   = 500 * time.Millisecond
	silentAfter = time.Second

	// While busyCalls await their replies, frames are paceGap apart: a frame costs
	// both ends more than the requests in it. A lone request never waits.
	busyCalls = 48
	paceGap   = time.Millisecond
)

// link is one bare pipeline to one gateway. It has a goroutine that receives, and
// one that sends only while there is something to send.
type link struct {
	gateway int
	conn    net.Conn
	frames  api.BareReader
	// listed is what the gateway said of the cluster.
	listed []CellConfig
	// frame belongs to the sender.
	frame  []byte
	ctx    context.Context
	cancel context.CancelFunc

	// The cell's lock guards the rest.
	inFlight int
	sending  bool
	// admin is a gRPC connection to the same gateway, once a status or an order has needed one.
	admin *grpc.ClientConn
	// silence is counted in sweeps, so that it skips the client's own stalls.
	silence  time.Duration
	wantPing bool
	heardAt  time.Duration
	// asked says that a request has been sent since the cell last answered one. Its caller may have given up.
	asked bool
	// cutOff is what the gateway said in its last frame.
	cutOff bool
	trial  trial
	// left holds the tags of the calls that were in flight when another link took over.
	left []uint64
}

// newLink takes a connection and the one beneath it, since TLS's farewell could block.
func newLink(gateway int, conn, raw net.Conn) *link {
	l := &link{gateway: gateway, conn: conn, frames: api.BareReader{From: conn, MaxBodyBytes: api.MaxReplyFrameBytes}}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	context.AfterFunc(l.ctx, func() { _ = raw.Close() })
	return l
}

func (l *link) isSilent() bool { return l.silence >= silentAfter }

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

func (c *cell) watchSilence(l *link) {
	if l.inFlight == 0 && !l.asked && !l.trial.pending {
		return
	}
	l.silence += sweepEvery
	if l.silence == pingAfter {
		l.wantPing = true
		c.wakeSender(l)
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
	l.sending = l.ctx.Err() == nil && (l.wantPing || l.trial.unsent || l == c.link && len(c.unsent) > 0)
	switch {
	case !l.sending:
		return false
	case l.wantPing:
		l.wantPing = false
		return true
	case l.trial.unsent:
		l.trial.unsent = false
		l.frame = api.AppendItem(l.frame, trialTag, trialRequest)
		return true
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
	c.report(func() { c.drop(l) })
}

func (c *cell) take(l *link, kind api.Kind, body []byte) {
	switch kind {
	case api.KindItems, api.KindCutOff:
		l.silence = 0
		l.cutOff = kind == api.KindCutOff
		c.takeReplies(l, body)
		c.sweepIfIdle()
	case api.KindProbe:
		l.wantPing = true
		c.wakeSender(l)
	default:
		l.cancel()
	}
}

func (c *cell) takeReplies(l *link, items []byte) {
	at := now()
	l.heardAt = at
	for len(items) > 0 {
		tag, reply, rest, ok := api.CutItem(items)
		if !ok || len(reply) == 0 {
			l.cancel()
			return
		}
		items = rest
		code := meta.Code(reply[0])
		l.asked = l.asked && !isFromCell(code)
		// Each frame's items are freshly allocated, and nothing changes them.
		text := unsafe.String(&reply[0], len(reply))
		switch k := c.calls[tag]; {
		case tag == trialTag:
			c.endTrial(l, code, at)
		case k == nil:
		case k.link == l:
			c.noteWait(l, code, at-k.sentAt)
			c.answered(k, text)
		case code == meta.OK && k.attempts > 0:
			c.end(k, text, nil) // an attempt that was given up has succeeded after all
		}
	}
}
