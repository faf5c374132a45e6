package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/voter"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/fault"
	"ledgerline/meta"
)

// pagesPerSecond is what a link to the gateway carries in these tests.
const pagesPerSecond = 80

// lister asks for a full page again as soon as it has an answer, and soon after a refusal.
type lister struct {
	*stream
	gateway *site
	name    string
	ends    time.Duration
}

func (l *lister) send(r meta.Request, to voter.Recipient) {
	r.Cursor = l.w.oracle.sent(&request{Request: r}).serial
	gateway := l.gateway.running
	gateway.after(0, func() { gateway.voter.submit(meta.Caller{Name: l.name, Admin: true}, r, to) })
}

func (l *lister) list() {
	if l.w.now < l.ends {
		l.send(meta.Request{Op: meta.OpList, Path: "/page", Limit: meta.MaxList}, l)
	}
}

func (l *lister) Deliver(serial uint64, reply []byte) {
	l.stream.Deliver(serial, reply)
	pause := time.Millisecond
	if fromGateway(meta.Code(reply[0])) {
		pause = 200 * time.Millisecond
	}
	l.w.after(pause, l.list)
}

// floodPages keeps the executors' links to one gateway full. The first seat's link has half the speed of the others.
func (c cast) floodPages(span time.Duration) *stream {
	const nameBytes, names, listingsEach = 240, 8, 16
	gateway := c.sitesOf(node.Gateway)[0]
	filler := &lister{stream: &stream{w: c.world}, gateway: gateway, name: "filler"}
	filler.send(meta.Request{Op: meta.OpMkdir, Path: "/page"}, filler.stream)
	c.runUntil(c.now + 300*time.Millisecond)
	for i := range meta.PageBytes / nameBytes {
		filler.send(meta.Request{Op: meta.OpCreate, Path: fmt.Sprint("/page/", strings.Repeat("n", nameBytes), i)}, filler.stream)
	}
	c.runUntil(c.now + time.Second)

	for _, executor := range c.sitesOf(node.Executor) {
		c.network.path(executor, gateway).share.bytesPerSecond = pagesPerSecond * meta.PageBytes
	}
	c.network.path(c.seats[0], gateway).share.bytesPerSecond /= 2
	flood := &stream{w: c.world}
	for i := range names * listingsEach {
		(&lister{stream: flood, gateway: gateway, name: fmt.Sprint("lister", i%names), ends: c.now + span}).list()
	}
	return flood
}

// The oracle fails this run if anybody is ejected.
func TestAFloodOfPagesCostsTheSeatWithTheSlowestLinkNothing(t *testing.T) {
	stage(t, func(c cast) {
		const span = 5 * time.Second
		flood := c.floodPages(span)
		relayed := 0
		c.intercept = func(_ *process, m *wire.Message) *wire.Message {
			for _, reply := range m.GetRelay().GetReplies() {
				relayed += len(reply.Replies)
			}
			return m
		}
		c.runUntil(c.now + span)
		if flood.answered < pagesPerSecond*int(span.Seconds())*9/10 || relayed >= meta.PageBytes {
			c.violate(Serves, "%d pages were answered in %v, and the leader relayed %d bytes", flood.answered, span, relayed)
		}
	})
}

func TestAFloodOfPagesHidesNoLiar(t *testing.T) {
	stage(t, func(c cast) {
		const span = 6 * time.Second
		c.floodPages(span)
		c.runUntil(c.now + time.Second)
		liar := c.seats[0]
		liar.lied = true
		c.set(fault.Setting{Kind: fault.WithholdReplies}, span, liar)
		c.expectThreeVotes(liar)
	})
}
