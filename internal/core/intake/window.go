package intake

import (
	"cmp"
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/voter"
	"ledgerline/meta"
)

const (
	// A read takes a place in the gateway's window for each pageBytes that its
	// connection's latest replies have held. Together they still fit a seat's link.
	pageBytes    = 16 << 10
	GatewayBulky = 3584
	// A connection whose replies are no larger than that has room to ride out a
	// slow moment of the cell. Any other may have only largeBytes on their way,
	// so that a flood does not delay the rounds.
	connectionBulky = 1024
	largeBytes      = 2 << 20
	// bulkyTicks is how long a read waits for its turn before it is refused.
	bulkyTicks = node.Second
)

// window bounds the bulky reads that are with the voter, since a few bytes of
// request can ask for 112 KiB from each seat. It belongs to the actor.
//
// A read takes a place in its connection's window, then in its caller's, then in
// the gateway's, and keeps them while it waits for the next. So in each queue
// it finds at most one window's worth of anybody else's reads ahead of it.
type window struct {
	places, taken int
	// waiting is oldest first. The callers' quotas of calls bound it.
	waiting []*bulkyRead
}

// bulkyRead is a request on its way through the windows, and then the voter's recipient for it.
type bulkyRead struct {
	intake  *Intake
	who     *Conn
	request voter.Request
	since   node.Ticks
	// passed counts the windows in which it has a place.
	passed int
	// pages is what it takes of the gateway's, which is one place elsewhere.
	pages int
}

func (r *bulkyRead) windows() [3]*window {
	return [...]*window{&r.who.window, &r.who.account.window, &r.intake.window}
}

func (r *bulkyRead) placesIn(w *window) int {
	if w == &r.intake.window {
		return r.pages
	}
	return 1
}

// submitBulky is dispatch for a read that may have to wait.
func (in *Intake) submitBulky(who *Conn, request voter.Request) {
	r := &bulkyRead{intake: in, who: who, request: request, since: in.ticks, pages: who.expectedBytes()/pageBytes + 1}
	if !r.advance() {
		r.request.Call = slices.Clone(request.Call) // or it would keep its whole frame in memory
	}
}

// advance takes places until it must wait for one, and reports whether it got them all.
func (r *bulkyRead) advance() bool {
	for windows := r.windows(); r.passed < len(windows); r.passed++ {
		w := windows[r.passed]
		if w.taken >= w.places || len(w.waiting) > 0 {
			w.waiting = append(w.waiting, r)
			return false
		}
		w.taken += r.placesIn(w)
	}
	request := r.request
	request.To = r
	r.intake.dispatch(r.who, request)
	return true
}

// Deliver implements voter.Recipient.
func (r *bulkyRead) Deliver(tag uint64, reply []byte) {
	if CodeOf(reply) == meta.OK {
		r.who.noteReply(len(reply))
	}
	windows := r.windows()
	for _, w := range windows[:r.passed] {
		if w.taken -= r.placesIn(w); len(w.waiting) > 0 {
			r.intake.eased = append(r.intake.eased, w)
		}
	}
	r.request.To.Deliver(tag, reply)
}

// expectedBytes expects the worst of a connection that has had no bulky reply.
func (who *Conn) expectedBytes() int { return cmp.Or(who.bulkyBytes, meta.MaxReplyBytes) }

func (who *Conn) noteReply(bytes int) {
	mean := cmp.Or(who.bulkyBytes, bytes)
	who.bulkyBytes = mean + (bytes-mean)/16
	who.sizeWindow()
}

func (who *Conn) sizeWindow() {
	if who.window.places = connectionBulky; who.expectedBytes() > pageBytes {
		who.window.places = largeBytes / who.expectedBytes()
	}
}

// admitWaiting fills the places that replies have freed. It is not done in
// Deliver, because the voter cannot take requests while it answers.
func (in *Intake) admitWaiting() {
	for i := 0; i < len(in.eased); i++ {
		w := in.eased[i]
		for len(w.waiting) > 0 && w.taken < w.places {
			r := w.waiting[0]
			w.waiting[0], w.waiting = nil, w.waiting[1:]
			if in.ticks-r.since > bulkyTicks {
				in.overQuota.Add(1)
				r.Deliver(r.request.Tag, TooManyCalls.Reply())
				continue
			}
			w.taken += r.placesIn(w)
			r.passed++
			r.advance()
		}
	}
	clear(in.eased)
	in.eased = in.eased[:0]
}
