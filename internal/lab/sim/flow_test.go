package sim

import (
	"testing"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/fault"
	"ledgerline/meta"
)

// stream is one administrator's requests, which are sent whether or not earlier ones have been answered.
type stream struct {
	w                 *world
	answered, refused int
	// longestWait is that of an answered request.
	longestWait time.Duration
}

// offer begins a stream of one write for each read, in bursts that are 10 ms apart. The writes fail, so the state stays small.
func (c cast) offer(name string, perSecond int, span time.Duration) *stream {
	const gap = 10 * time.Millisecond
	s := &stream{w: c.world}
	caller := meta.Caller{Name: name, Admin: true}
	gateways := c.sitesOf(node.Gateway)
	for burst := range int(span / gap) {
		c.after(time.Duration(burst)*gap, func() {
			gateway := gateways[burst%len(gateways)].running
			gateway.after(0, func() {
				for i := range perSecond / int(time.Second/gap) {
					r := meta.Request{Op: meta.OpStat, Path: "/absent"}
					if i%2 == 0 {
						r = meta.Request{Op: meta.OpUnlink, Path: "/absent", Session: meta.Root, ID: 1}
					}
					r.Cursor = c.oracle.sent(&request{Request: r}).serial
					gateway.voter.submit(caller, r, s)
				}
			})
		})
	}
	return s
}

func (s *stream) Deliver(serial uint64, reply []byte) {
	a := s.w.oracle.answered(serial, reply)
	if fromGateway(meta.Code(reply[0])) {
		s.refused++
		return
	}
	s.answered++
	s.longestWait = max(s.longestWait, s.w.now-a.sentAt)
}

func TestAStepInLatencyIsNotRefused(t *testing.T) {
	const span, step = 4 * time.Second, 150 * time.Millisecond
	for name, slow := range map[string]func(cast){
		"every sync":            func(c cast) { c.set(fault.Setting{Kind: fault.SlowSyncs, Span: step}, span, c.sites...) },
		"the leader's messages": func(c cast) { c.set(fault.Setting{Kind: fault.Dawdle, Span: step}, span, c.leader) },
	} {
		t.Run(name, func(t *testing.T) {
			stage(t, func(c cast) {
				load := c.offer("load", 3000, span+time.Second)
				c.runUntil(c.now + time.Second)
				slow(c)
				c.runUntil(c.now + span + 2*time.Second)
				if load.refused > 0 || load.longestWait < step {
					c.violate(Serves, "%d requests were refused and %d answered, within %v", load.refused, load.answered, load.longestWait)
				}
			})
		})
	}
}

func TestACellOfferedTwiceItsCeilingAnswersNearlyThat(t *testing.T) {
	const (
		writeTime = time.Millisecond
		ceiling   = 2 * int(time.Second/writeTime)
		span      = 4 * time.Second
	)
	stage(t, func(c cast) {
		ends := c.now + 2*span + 2*time.Second
		c.set(fault.Setting{Kind: fault.SlowWrites, Span: writeTime}, ends-c.now, c.seats...)
		flood, modest := c.offer("flood", 2*ceiling, 2*span), c.offer("modest", 200, 2*span)
		c.runUntil(c.now + span)
		flood.answered, flood.longestWait, modest.answered = 0, 0, 0
		c.runUntil(c.now + span)
		answered := (flood.answered + modest.answered) / int(span.Seconds())
		if answered < ceiling*9/10 || flood.refused == 0 || modest.refused > 0 || flood.longestWait > time.Second {
			c.violate(Serves, "%d a second were answered of %d, the flood within %v; %d of it and %d others were refused",
				answered, ceiling, flood.longestWait, flood.refused, modest.refused)
		}
		c.runUntil(ends)
	})
}
