package sim

import (
	"slices"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/meta"
)

const (
	// slowLoad is the requests a second that a SlowCase offers to a cell that is rated for slowRating.
	slowLoad, slowRating = 7000, 8000
	burstEvery           = 5 * time.Millisecond
	// Like the client library, the load leaves a gateway that delays it by more than gatewayPatience.
	gatewayPatience = 20 * time.Millisecond
)

// openLoad sends a write for each read, whether or not earlier ones have been answered, and repeats none.
// The writes fail, so the state stays small.
type openLoad struct {
	w                       *world
	stopped                 bool
	sent, answered, refused int
	// worstWait is that of an answered request, and worstGap the longest time without any.
	worstWait, worstGap, answeredAt time.Duration
}

func (l *openLoad) offer() {
	if l.stopped {
		return
	}
	w := l.w
	w.after(burstEvery, l.offer)
	gateway := pick(w, slices.DeleteFunc(w.sitesOf(node.Gateway), func(g *site) bool { return g.duty.stops+2*g.linkTakes > gatewayPatience })...).running
	requests := make([]meta.Request, slowLoad*burstEvery/time.Second)
	for i := range requests {
		r := meta.Request{Op: meta.OpStat, Path: "/absent"}
		if l.sent++; l.sent%2 == 0 {
			r = meta.Request{Op: meta.OpUnlink, Path: "/absent", Session: meta.Root, ID: 1}
		}
		r.Cursor = w.oracle.sent(&request{Request: r}).serial
		requests[i] = r
	}
	gateway.after(0, func() {
		for _, r := range requests {
			gateway.spent += submitCost
			gateway.voter.submit(meta.Caller{Name: "load", Admin: true}, r, l)
		}
	})
}

// Deliver implements voter.Recipient.
func (l *openLoad) Deliver(serial uint64, reply []byte) {
	now := l.w.now
	a := l.w.oracle.answered(serial, reply)
	switch code := meta.Code(reply[0]); {
	case code == meta.OutcomeUnknown:
	case fromGateway(code):
		l.refused++
	default:
		l.answered++
		l.worstWait = max(l.worstWait, now-a.sentAt)
		l.worstGap = max(l.worstGap, now-l.answeredAt)
		l.answeredAt = now
	}
}
