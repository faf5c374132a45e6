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
)

// link is one bare pipeline to one gateway. It has a goroutine that receives, and
// one that sends only while there is something to send.
type link struct {
	gateway int
	conn    net.Conn
	socket  *socket
	frames  api.BareReader
	// listed is what the gateway said of the cluster.
	listed []CellConfig
	// caller is whom the certificate names that it has shown.
	caller *meta.Caller
	// frame belongs to the sender.
	frame  []byte
	ctx    context.Context
	cancel context.CancelFunc

	// The cell's lock guards the rest.
	inFlight int
	sending  bool
	// givenUp counts the replies that it still owes to calls which waited all their patience for their first.
	givenUp int
	intake  intake
	// group is that of the latest call sent that had one.
	group uint64
	// refusingUntil is calmAfter past its last meta.Overloaded.
	refusingUntil time.Duration
	// framedAt is when calls were last sent, and heardAt when a frame last came.
	framedAt, heardAt time.Duration
	// admin is a gRPC connection to the same gateway, once a status or an order has needed one.
	admin *grpc.ClientConn
	// silence is counted in sweeps, so that it skips the client's own stalls.
	silence  time.Duration
	wantPing bool
	// asked says that a request has been sent since the cell last answered one. Its caller may have given up.
	asked bool
	// cutOff is what the gateway said in its last frame.
	cutOff bool
	// crowded says that the gateway wants the link back whenever it is a spare.
	crowded bool
	// answeredAll says that the gateway has ended it, and never took the calls that are in flight.
	answeredAll bool
	trial       trial
	// left holds the tags of the calls that were in flight when another link took over.
	left []uint64
}

// newLink takes a connection and the socket beneath it.
func newLink(gateway int, conn net.Conn, s *socket) *link {
	l := &link{gateway: gateway, conn: conn, socket: s, refusingUntil: now(), intake: intake{since: now()}, frames: api.BareReader{From: conn, MaxBodyBytes: api.MaxReplyFrameBytes}}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	openLinks.Add(1)
	context.AfterFunc(l.ctx, func() {
		_ = s.Close() // TLS's farewell could block
		openLinks.Add(-1)
	})
	return l
}

func (l *link) isSilent() bool { return l.silence >= silentAfter }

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

// receive takes a link's replies, and recalls its other attempts when it ends.
func (c *cell) receive(l *link) {
	defer context.AfterFunc(c.ctx, l.cancel)()
	for {
		kind, body, err := l.frames.Next()
		if err != nil {
			break
		}
		if kind == api.KindCells {
			c.client.follow(cellsIn(string(body)), false)
			continue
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
		c.resume(l)
		c.sweepIfIdle()
	case api.KindReceipt:
		c.takeReceipt(body)
	case api.KindProbe:
		l.wantPing = true
		c.wakeSender(l)
	case api.KindCrowded:
		l.crowded = true
		c.giveBackSpares()
	case api.KindFarewell:
		l.answeredAll = true
		l.cancel()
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
		l.intake.count(at)
		if isFromCell(code) {
			c.service.noteAnswer(at)
		}
		l.asked = l.asked && !isFromCell(code)
		// Each frame's items are freshly allocated, and nothing changes them.
		text := unsafe.String(&reply[0], len(reply))
		if code == meta.Overloaded {
			c.noteOverload(text, at)
		}
		switch k := c.calls[tag]; {
		case tag == trialTag:
			c.endTrial(l, code, at)
		case tag == api.RecallTag:
			c.takeRecall(text[1:])
		case k == nil:
			l.givenUp = max(l.givenUp-1, 0)
		case k.link == l:
			c.noteWait(l, code, at-k.sentAt)
			c.answered(k, text)
		case code == meta.OK && k.attempts > 0:
			c.end(k, text, nil) // an attempt that was given up has succeeded after all
		case k.leftOn == l:
			k.unresolved, k.leftOn = code != meta.Overloaded && code != meta.NoMajority, nil
		}
	}
}
