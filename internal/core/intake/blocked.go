package intake

import (
	"slices"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/voter"
	"ledgerline/meta"
)

// A write that is answered CACHED waits for cache leases to end (spec/SPEC.md §21), and is sent again until it has another
// answer. Each copy leaves only after a vote has said that the last had no effect. So it runs once at most, and a refusal is true.
const (
	// promptTries follow each other without a rest, since live holders release within a round trip or two.
	promptTries = 3
	// After those, a write rests for a quarter of the time that it has waited, up to LongestRestTicks.
	LongestRestTicks = node.Tenth / 4
	// blockedTicks is several times a cache lease's life. A write waits so long only while lease time stands still.
	blockedTicks = 2 * node.Second
)

var stillCached = meta.Refusal{Cause: meta.StillCached, Wait: 50 * time.Millisecond}

// blockage is how long one write has been blocked.
type blockage struct {
	tries int
	since node.Ticks
}

// restingWrite is sent again in the first flush of its tick.
type restingWrite struct {
	due  node.Ticks
	send func()
}

// blockedWrites belongs to the actor.
type blockedWrites struct {
	resting []restingWrite
	due     []func()
}

// rest has a blocked write sent again, unless it has waited too long or its client has left.
func (in *Intake) rest(who *Conn, b *blockage, send func()) (accepted bool) {
	if b.tries == 0 {
		b.since = in.ticks
	}
	b.tries++
	waited := in.ticks - b.since
	switch {
	case waited > blockedTicks || who.client.HasLeft():
		return false
	case b.tries <= promptTries:
		in.blocked.due = append(in.blocked.due, send)
	default:
		in.blocked.resting = append(in.blocked.resting, restingWrite{in.ticks + min(waited/4, LongestRestTicks), send})
	}
	return true
}

func (w *blockedWrites) tick(now node.Ticks) {
	w.resting = slices.DeleteFunc(w.resting, func(r restingWrite) bool {
		if r.due <= now {
			w.due = append(w.due, r.send)
		}
		return r.due <= now
	})
}

// sendDue is for a flush, because the voter cannot take requests while it answers.
func (w *blockedWrites) sendDue() {
	due := w.due
	w.due = nil
	for _, send := range due {
		send()
	}
}

// blockedWrite is a light write that is blocked. It takes none of its caller's few turns for follow-ups.
type blockedWrite struct {
	who     *Conn
	request voter.Request
	blockage
}

func newBlockedWrite(who *Conn, r voter.Request) *blockedWrite {
	w := &blockedWrite{who: who, request: r}
	w.request.Call = slices.Clone(r.Call)
	w.request.Resender = w
	return w
}

// Resend implements voter.Resender.
func (w *blockedWrite) Resend(r voter.Request, why meta.Code) {
	if why != meta.Cached {
		w.who.Resend(r, why)
		return
	}
	accepted := w.who.intake.rest(w.who, &w.blockage, w.send)
	if !accepted {
		r.To.Deliver(r.Tag, stillCached.Reply())
	}
}

func (w *blockedWrite) send() {
	w.who.intake.enqueue(queuedCall{who: w.who, request: w.request, ofFollowUp: true})
}

// awaitCacheLeases is for a follow-up whose request is blocked. It keeps its turn meanwhile.
func (e *followUp) awaitCacheLeases() {
	in := e.who.intake
	e.next = e.sendRequest
	accepted := in.rest(e.who, &e.blockage, func() { in.ready = append(in.ready, e) })
	if !accepted {
		e.finish(stillCached.Reply())
	}
}
