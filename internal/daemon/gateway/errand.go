package gateway

import (
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/voter"
	"ledgerline/meta"
)

const (
	// errandWaitTicks is how long an errand waits for its turn before it is refused.
	errandWaitTicks = node.Second
	// errandTicks ends a search through a directory that grows as fast as it is listed.
	errandTicks = 60 * node.Second
	// maxSearches ends the pursuit of a file that keeps moving.
	maxSearches = 8
)

// errands are one caller's. They belong to the actor.
type errands struct {
	// running never exceeds the caller's quota.
	running int
	// waiting is oldest first. The caller's quota of calls bounds it.
	waiting []*errand
}

// waitingSince returns now if none waits.
func (e *errands) waitingSince(now node.Ticks) node.Ticks {
	if len(e.waiting) == 0 {
		return now
	}
	return e.waiting[0].since
}

// errand is a request that is heavy, or that was answered NEEDS_HEAVY or
// PLACE_NEEDED (spec/SPEC.md §17). It belongs to the actor.
//
// While it runs it has exactly one call on its way, charged to its caller: the
// request itself, or a read that looks for its place. The request is sent again
// only after a vote has said that it had no effect, so a refusal is always true.
type errand struct {
	who     *identity
	request meta.Request
	// to is given exactly one reply, with tag.
	to       voter.Recipient
	tag      uint64
	since    node.Ticks
	searches int
	// next is run in a flush: when the errand's turn comes, and then after each reply.
	next  func()
	reply []byte
	// answered, unless nil, takes the request's answer in place of the client.
	answered func(*meta.Reply)
	// tookEffect says that the errand finishes a write that has begun (pins.go), and steps how far it has come.
	tookEffect bool
	steps      int
}

func newErrand(who *identity, r voter.Request) *errand {
	e := &errand{who: who, to: r.To, tag: r.Tag, since: who.gateway.ticks}
	// The call has passed check. Decoding it apart from its caller keeps its As.
	_ = e.request.Decode(string(r.Call[len(who.encoded):]))
	return e
}

// submitHeavy is submitNow for a request that was heavy when it came.
func (g *gateway) submitHeavy(who *identity, r voter.Request) {
	e := newErrand(who, r)
	e.next = e.sendRequest
	e.enqueue()
}

// Resend implements voter.Resender.
func (who *identity) Resend(r voter.Request, why meta.Code) {
	e := newErrand(who, r)
	e.reply = why.Reply()
	e.next = e.heedAnswer
	e.enqueue()
}

func (e *errand) enqueue() {
	a := e.who.account
	a.errands.waiting = append(a.errands.waiting, e)
	e.who.gateway.startErrands(a)
}

// startErrands gives a caller's free turns to the errands that have waited longest.
func (g *gateway) startErrands(a *account) {
	for len(a.errands.waiting) > 0 {
		e := a.errands.waiting[0]
		late := g.ticks-e.since > errandWaitTicks && !e.tookEffect
		if !late && a.errands.running >= a.quota.errands {
			return
		}
		a.errands.waiting[0] = nil
		a.errands.waiting = a.errands.waiting[1:]
		if late {
			g.overQuota.Add(1)
			e.to.Deliver(e.tag, meta.Overloaded.Reply())
			continue
		}
		a.errands.running++
		g.ready = append(g.ready, e)
	}
}

// Deliver implements voter.Recipient. The next call has to wait for the
// flush, because the voter cannot take requests while it answers.
func (e *errand) Deliver(_ uint64, reply []byte) {
	e.reply = reply
	g := e.who.gateway
	g.ready = append(g.ready, e)
}

func (g *gateway) runErrands() {
	for i := 0; i < len(g.ready); i++ {
		e := g.ready[i]
		e.next()
		g.startErrands(e.who.account)
	}
	clear(g.ready)
	g.ready = g.ready[:0]
}

func (e *errand) finish(reply []byte) {
	if e.tookEffect && codeOf(reply).Refused() {
		reply = meta.OutcomeUnknown.Reply()
	}
	e.who.account.errands.running--
	e.to.Deliver(e.tag, reply)
}

// progress gives the errand its time afresh, once for each link that a file can have.
func (e *errand) progress() {
	e.steps++
	if e.steps <= meta.MaxLinks {
		e.since = e.who.gateway.ticks
	}
}

// send submits a request for an encoded caller.
func (e *errand) send(caller []byte, request *meta.Request, next func()) {
	g := e.who.gateway
	if g.ticks-e.since > errandTicks {
		e.finish(meta.Overloaded.Reply())
		return
	}
	e.next = next
	call := request.Append(slices.Clone(caller))
	step := voter.Request{Op: request.Op, Weight: request.Weight(), Call: call, To: e}
	g.pace(pacedCall{who: e.who, request: step, ofErrand: true})
}

func (e *errand) sendRequest() { e.send(e.who.encoded, &e.request, e.heedAnswer) }

// pursue is sendRequest for a request whose answer is not the client's.
func (e *errand) pursue(then func(*meta.Reply)) {
	e.answered = then
	e.sendRequest()
}

func isByNumber(r *meta.Request) bool { return r.Path == "" && r.Handle == 0 }

// mayTryOtherLinks reports whether a lock's file, whose first link lies too deep, should be looked for by another.
func (e *errand) mayTryOtherLinks() bool {
	return (e.tookEffect || e.request.Op == meta.OpPin) && isByNumber(&e.request) && e.searches == 0
}

// heedAnswer acts on an answer to the request itself.
func (e *errand) heedAnswer() {
	code := codeOf(e.reply)
	switch {
	case code == meta.NeedsHeavy && e.request.Flags&meta.Heavy == 0:
		e.request.Flags |= meta.Heavy
		e.sendRequest()
	case code == meta.PlaceNeeded && e.searches < maxSearches, code == meta.Loop && e.mayTryOtherLinks():
		e.searches++
		s := &search{errand: e}
		s.askPlaces(meta.Place{})
	case code == meta.NeedsHeavy || code == meta.PlaceNeeded:
		e.finish(meta.Overloaded.Reply())
	case e.answered != nil:
		e.passOn(e.answered)
	default:
		e.finish(e.reply)
	}
}

// ask sends a read or a Pin, as heavy if it proves to need that, and passes on the voted reply.
func (e *errand) ask(caller []byte, request meta.Request, then func(*meta.Reply)) {
	e.send(caller, &request, func() {
		if codeOf(e.reply) == meta.NeedsHeavy && request.Flags&meta.Heavy == 0 {
			request.Flags |= meta.Heavy
			e.ask(caller, request, then)
			return
		}
		e.passOn(then)
	})
}

// passOn decodes the latest reply. If that is not a voted one, it finishes the errand instead.
func (e *errand) passOn(then func(*meta.Reply)) {
	var reply meta.Reply
	err := reply.Decode(string(e.reply))
	switch {
	case err != nil:
		e.finish(meta.NoMajority.Reply())
	case reply.Code.Refused() || reply.Code == meta.OutcomeUnknown:
		e.finish(e.reply)
	default:
		then(&reply)
	}
}

func codeOf(reply []byte) meta.Code {
	if len(reply) == 0 {
		return meta.OutcomeUnknown
	}
	return meta.Code(reply[0])
}
