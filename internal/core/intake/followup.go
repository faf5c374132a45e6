package intake

import (
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/voter"
	"ledgerline/meta"
)

const (
	// followUpWaitTicks is how long a follow-up waits for its turn before it is refused.
	followUpWaitTicks = node.Second
	// followUpTicks ends a search through a directory that grows as fast as it is listed.
	followUpTicks = 60 * node.Second
	// maxSearches ends the pursuit of a file that keeps moving.
	maxSearches = 8
	// A connection's follow-ups count as a flood once it has fewFollowUps waiting.
	fewFollowUps = 8
)

// followUps are one caller's. They belong to the actor.
type followUps struct {
	// running never exceeds the caller's quota.
	running int
	// waiting has the floods apart from the rest, each oldest first. The two take turns, so that
	// one client of a name cannot have the others refused. The caller's quota of calls bounds them.
	waiting [2][]*followUp
	turn    int
	// waitingOf counts them by connection.
	waitingOf map[*Conn]int
}

func (f *followUps) add(e *followUp) {
	if f.waitingOf == nil {
		f.waitingOf = map[*Conn]int{}
	}
	line := min(f.waitingOf[e.who]/fewFollowUps, 1)
	f.waiting[line] = append(f.waiting[line], e)
	f.waitingOf[e.who]++
}

// take returns a follow-up that is late, or with room the one whose turn it is; or nil.
func (f *followUps) take(room bool) *followUp {
	for _, line := range [...]int{f.turn, 1 - f.turn} {
		waiting := f.waiting[line]
		if len(waiting) == 0 || !room && !waiting[0].isLate() {
			continue
		}
		e := waiting[0]
		waiting[0], f.waiting[line] = nil, waiting[1:]
		if f.waitingOf[e.who]--; f.waitingOf[e.who] == 0 {
			delete(f.waitingOf, e.who)
		}
		if !e.isLate() {
			f.turn = 1 - line
		}
		return e
	}
	return nil
}

// followUp is a request that is heavy, or that was answered NEEDS_HEAVY or
// PLACE_NEEDED (spec/SPEC.md §17). It belongs to the actor.
//
// While it runs it has exactly one call on its way, charged to its caller: the
// request itself, or a read that looks for its place. The request is sent again
// only after a vote has said that it had no effect, so a refusal is always true.
type followUp struct {
	who     *Conn
	request meta.Request
	// to is given exactly one reply, with tag.
	to       voter.Recipient
	tag      uint64
	since    node.Ticks
	searches int
	blockage blockage
	// next is run in a flush: when the follow-up's turn comes, and then after each reply.
	next  func()
	reply []byte
	// answered, unless nil, takes the request's answer in place of the client.
	answered func(*meta.Reply)
	// tookEffect says that the follow-up finishes a write that has begun (pins.go), and steps how far it has come.
	tookEffect bool
	steps      int
}

func newFollowUp(who *Conn, r voter.Request) *followUp {
	return &followUp{who: who, request: *who.RequestIn(r), to: r.To, tag: r.Tag, since: who.intake.ticks}
}

// submitHeavy is dispatch for a request that was heavy when it came.
func (in *Intake) submitHeavy(who *Conn, r voter.Request) {
	e := newFollowUp(who, r)
	e.next = e.sendRequest
	e.enqueue()
}

// Resend implements voter.Resender.
func (who *Conn) Resend(r voter.Request, why meta.Code) {
	if why == meta.Cached {
		newBlockedWrite(who, r).Resend(r, why)
		return
	}
	e := newFollowUp(who, r)
	e.reply = why.Reply()
	e.next = e.heedAnswer
	e.enqueue()
}

func (e *followUp) enqueue() {
	a := e.who.account
	a.followUps.add(e)
	e.who.intake.startFollowUps(a)
}

func (e *followUp) isLate() bool {
	return e.who.intake.ticks-e.since > followUpWaitTicks && !e.tookEffect
}

// startFollowUps gives a caller's free turns to the follow-ups that wait.
func (in *Intake) startFollowUps(a *Account) {
	for {
		e := a.followUps.take(a.followUps.running < a.quota.FollowUps)
		if e == nil {
			return
		}
		if e.isLate() {
			in.overQuota.Add(1)
			e.to.Deliver(e.tag, TooManyCalls.Reply())
			continue
		}
		a.followUps.running++
		in.ready = append(in.ready, e)
	}
}

// Deliver implements voter.Recipient. The next call has to wait for the
// flush, because the voter cannot take requests while it answers.
func (e *followUp) Deliver(_ uint64, reply []byte) {
	e.reply = reply
	in := e.who.intake
	in.ready = append(in.ready, e)
}

func (in *Intake) runFollowUps() {
	for i := 0; i < len(in.ready); i++ {
		e := in.ready[i]
		e.next()
		in.startFollowUps(e.who.account)
	}
	clear(in.ready)
	in.ready = in.ready[:0]
}

func (e *followUp) finish(reply []byte) {
	if e.tookEffect && CodeOf(reply).Refused() {
		reply = meta.OutcomeUnknown.Reply()
	}
	e.who.account.followUps.running--
	e.to.Deliver(e.tag, reply)
}

// progress gives the follow-up its time afresh, once for each link that a file can have.
func (e *followUp) progress() {
	e.steps++
	if e.steps <= meta.MaxLinks {
		e.since = e.who.intake.ticks
	}
}

// send submits a request for an encoded caller.
func (e *followUp) send(caller []byte, request *meta.Request, next func()) {
	in := e.who.intake
	if in.ticks-e.since > followUpTicks {
		e.finish(KeepsChanging.Reply())
		return
	}
	e.next = next
	in.enqueue(queuedCall{who: e.who, request: callOf(caller, request, e), ofFollowUp: true})
}

func (e *followUp) sendRequest() { e.send(e.who.encoded, &e.request, e.heedAnswer) }

// pursue is sendRequest for a request whose answer is not the client's.
func (e *followUp) pursue(then func(*meta.Reply)) {
	e.answered = then
	e.sendRequest()
}

func isByNumber(r *meta.Request) bool { return r.Path == "" && r.Handle == 0 }

// mayTryOtherLinks reports whether a lock's file, whose first link lies too deep, should be looked for by another.
func (e *followUp) mayTryOtherLinks() bool {
	return (e.tookEffect || e.request.Op == meta.OpPin) && isByNumber(&e.request) && e.searches == 0
}

// heedAnswer acts on an answer to the request itself.
func (e *followUp) heedAnswer() {
	code := CodeOf(e.reply)
	switch {
	case code == meta.NeedsHeavy && e.request.Flags&meta.Heavy == 0:
		e.request.Flags |= meta.Heavy
		e.sendRequest()
	case code == meta.PlaceNeeded && e.searches < maxSearches, code == meta.Loop && e.mayTryOtherLinks():
		e.searches++
		s := &search{followUp: e}
		s.askPlaces(meta.Place{})
	case code == meta.NeedsHeavy || code == meta.PlaceNeeded:
		e.finish(KeepsChanging.Reply())
	case code == meta.Cached:
		e.awaitCacheLeases()
	case e.tookEffect && e.request.ID != 0 && (code == meta.SessionEnded || code == meta.StaleRequest):
		// No retry can ask for the answer any more, but the write must still be finished.
		e.request.Session, e.request.ID = 0, 0
		e.sendRequest()
	case e.answered != nil:
		e.passOn(e.answered)
	default:
		e.finish(e.reply)
	}
}

// ask sends a read or a Pin, as heavy if it proves to need that, and passes on the voted reply.
func (e *followUp) ask(caller []byte, request meta.Request, then func(*meta.Reply)) {
	e.send(caller, &request, func() {
		if CodeOf(e.reply) == meta.NeedsHeavy && request.Flags&meta.Heavy == 0 {
			request.Flags |= meta.Heavy
			e.ask(caller, request, then)
			return
		}
		e.passOn(then)
	})
}

// demand is ask for a read whose failure is the user's answer.
func (e *followUp) demand(caller []byte, read meta.Request, then func(*meta.Reply)) {
	e.ask(caller, read, func(reply *meta.Reply) {
		if reply.Code != meta.OK {
			e.finish(reply.Code.Reply())
			return
		}
		then(reply)
	})
}

// passOn decodes the latest reply. If that is not a voted one, it finishes the follow-up instead.
func (e *followUp) passOn(then func(*meta.Reply)) {
	var reply meta.Reply
	err := reply.Decode(string(e.reply))
	switch {
	case reply.Code.Refused() || reply.Code == meta.OutcomeUnknown:
		e.finish(e.reply)
	case err != nil:
		e.finish(meta.NoMajority.Reply())
	default:
		then(&reply)
	}
}

// CodeOf returns the code of an encoded reply.
func CodeOf(reply []byte) meta.Code {
	if len(reply) == 0 {
		return meta.OutcomeUnknown
	}
	return meta.Code(reply[0])
}
