// Package voter is the heart of a gateway: it packs requests into bundles,
// sends them to the monitor's leader, and releases a reply once two seats of
// different variants have sent the same bytes for the same round.
//
// It never sends a write again that may have been ordered. When it loses track
// of one it says so, and the client retries by request ID.
package voter

import (
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/flow"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/revocation"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

// Time is counted in ticks, so that a stall of the gateway expires nothing.
const (
	// boxTicks is how long a bundle waits for its majority.
	boxTicks = 2 * node.Second
	// leaderTicks is how long a bundle waits for there to be a leader.
	leaderTicks = node.Second
	// doubtTicks is how long it waits after its ballots differ.
	doubtTicks = node.Tenth

	// maxPendingCalls and maxPendingBytes bound the requests that await an answer.
	maxPendingCalls = 200_000
	maxPendingBytes = 64 << 20
)

// Request is one checked call on its way to the executors.
type Request struct {
	Op     meta.Op
	Weight meta.Weight
	// Call is the encoded caller followed by the encoded request. Submit copies it.
	Call []byte
	// To is given exactly one reply, with Tag.
	To  Recipient
	Tag uint64
	// Resender, unless nil, takes over that job if the answer is NeedsHeavy, PlaceNeeded or Cached.
	Resender Resender
	// Account, unless nil, includes the request's Weight until the voter is done with it.
	Account *flow.Account
	// Caller, unless nil, is asked each time before the request is sent.
	Caller Caller
	// Proves has a read that succeeds answered with its proof (proof.go).
	Proves bool
}

// Resender takes back a request that had no effect, and must be sent in another form. So nobody
// but the voter need keep the calls that await a vote. Resend is called as Deliver is, and must
// copy the request's Call.
type Resender interface {
	Resend(r Request, why meta.Code)
}

// Recipient takes replies. Deliver is called by the actor and must not block.
// It may keep the reply, but not change it.
type Recipient interface {
	Deliver(tag uint64, reply []byte)
}

// Voter is a gateway's actor. All its methods are events of that actor.
type Voter struct {
	// Closed tells the monitors that no client can renew through this gateway any more.
	Closed bool
	// Queueing tells them that many clients wait for their handshakes.
	Queueing bool
	// Cells is how many its gateway tells clients of. The leader serves none that tells of too few.
	Cells uint32

	env     node.Env
	ticks   node.Ticks
	view    *wire.View
	history *wire.History
	// told is each monitor's latest history. A new leader's comes before its view, and a deposed one's may come after.
	told   map[string]*wire.History
	viewAt node.Ticks
	// leader is where bundles go; empty while the view's leader cannot be reached.
	leader string
	links  map[string]*link

	// nextID is that of the newest bundle. All reads below answeredBelow, which is never 0, are answered.
	nextID, answeredBelow uint64

	filling [classes]*box
	unsent  []*box
	boxes   map[uint64]*box
	// byAge holds every box until it has been swept, oldest first.
	byAge        []*box
	pendingCalls int
	pendingBytes int
	pace         pace

	spareCalls   spares[byte]
	spareWaiters spares[waiter]
	spareReplies spares[[]byte]

	// minorityUntil is how long it takes itself to be short of links after a bundle found only a minority.
	minorityUntil node.Ticks
	// relayUntil is how long it asks for relays after a bundle needed a holder that is out of earshot.
	relayUntil node.Ticks
	// toldOfOmissions says that the last receipt named some.
	toldOfOmissions bool

	commands []command
	alarms   []alarm
	traffic  Traffic

	highWater highWater
}

// New returns a voter that knows no leader yet.
func New(env node.Env) *Voter {
	// Bundle IDs start at random, so that no reply meant for an earlier instance fits.
	v := &Voter{env: env, nextID: node.Draw(env) >> 1, boxes: map[uint64]*box{}, links: map[string]*link{}, told: map[string]*wire.History{}}
	v.answeredBelow = v.nextID + 1
	return v
}

// Submit adds a request to the bundle of its class.
func (v *Voter) Submit(r Request) {
	if v.full(r.Op) {
		v.traffic.Overloaded++
		r.To.Deliver(r.Tag, flow.CellFull)
		return
	}
	class := classOf(r.Op)
	b := v.filling[class]
	if b == nil || !b.fits(r) || r.Proves {
		v.nextID++
		b = newBox(v.env.Self().ID, v.nextID, class, v.ticks)
		b.arrivedAt = v.env.Now()
		b.calls = v.spareCalls.take()
		b.draft = true
		b.waiting = v.spareWaiters.take()
		v.filling[class] = b
		v.queue(b)
	}
	b.add(r)
	if r.Proves {
		v.filling[class] = nil // a proof shows all of a bundle's calls and replies
	}
	v.pace.arrived = true
	if r.Account != nil {
		r.Account.Sent(r.Weight, class == urgent)
	}
	v.pendingCalls++
	v.pendingBytes += len(r.Call)
}

// queue has a new box sent with the next submission.
func (v *Voter) queue(b *box) {
	v.boxes[b.id] = b
	v.byAge = append(v.byAge, b)
	v.unsent = append(v.unsent, b)
}

func (v *Voter) full(op meta.Op) bool {
	return v.pendingCalls >= meta.Allowance(op, maxPendingCalls*3/4) || v.pendingBytes >= meta.Allowance(op, maxPendingBytes*3/4)
}

// Flush sends the bundles that have gathered.
func (v *Voter) Flush() {
	if v.leader == "" || len(v.unsent) == 0 {
		return
	}
	now := v.env.Now()
	v.pace.endBurst(now)
	if v.untilSubmission(now) > 0 {
		return
	}
	v.filling = [classes]*box{}
	v.pace.sentAt = now
	for boxes := range slices.Chunk(v.unsent, wire.MaxMessageBytes/wire.MaxBundleBytes/2) {
		submission := new(wire.Submission)
		for _, b := range boxes {
			v.dropBarred(b)
			if !b.answered {
				v.endDraft(b)
				submission.Bundles = append(submission.Bundles, b.send(v.view, v.wantsRelay()))
			}
		}
		v.submit(submission)
	}
	v.unsent = nil
}

func (v *Voter) untilSubmission(now time.Duration) time.Duration {
	return v.pace.left(now, v.pendingCalls-v.unsentCalls())
}

// submit adds how far the gateway has answered, which tells the leader whose reads it may let go.
func (v *Voter) submit(submission *wire.Submission) {
	for v.answeredBelow <= v.nextID && !v.awaits(v.answeredBelow) {
		v.answeredBelow++
	}
	submission.AnsweredBelow = v.answeredBelow
	submission.Term = v.view.Term
	submission.Cells = v.Cells
	if v.history != nil {
		submission.Revocations = revocation.Edition(v.history.Revoked)
	}
	submission.WallTime = v.env.Wall().UnixNano()
	v.env.Send(v.leader, &wire.Message{Body: &wire.Message_Submission{Submission: submission}})
}

// Tell sends the leader what the gateway's queue has to say, unless that is nil.
func (v *Voter) Tell(news *wire.Submission) {
	if news == nil || v.leader == "" {
		return
	}
	if news.Callers != nil {
		news.Callers.Gateway = v.env.Self().ID
	}
	v.submit(news)
}

func (v *Voter) awaits(id uint64) bool {
	b := v.boxes[id]
	return b != nil && b.class.reads() && !b.answered
}

func (v *Voter) unsentCalls() (n int) {
	for _, b := range v.unsent {
		n += len(b.waiting)
	}
	return n
}

// Receive implements node.Actor.
func (v *Voter) Receive(from *node.Peer, m *wire.Message) {
	switch body := m.Body.(type) {
	case *wire.Message_Replies:
		v.linkTo(from.ID).hear(body.Replies.Replies, v.ticks)
		v.cast(from, body.Replies.Statement, body.Replies.Replies, false)
	case *wire.Message_Relay:
		v.cast(&node.Peer{ID: body.Relay.Executor, Incarnation: body.Relay.Incarnation}, body.Relay.Statement, body.Relay.Replies, true)
	case *wire.Message_Confirmation:
		v.confirm(from.ID, body.Confirmation)
	case *wire.Message_Spared:
		v.spare(body.Spared)
	case *wire.Message_View:
		v.see(body.View)
	case *wire.Message_History:
		v.hearHistory(from.ID, body.History)
	case *wire.Message_Refusal:
		v.refused(from.ID, body.Refusal)
	case *wire.Message_Ping:
		echo := body.Ping.Echo()
		echo.GetEcho().Closed, echo.GetEcho().Queueing = v.Closed, v.Queueing
		v.env.Send(from.ID, echo)
	case *wire.Message_Alarm:
		v.alarmed(from.ID, body.Alarm)
	case *wire.Message_Outcome:
		v.concluded(body.Outcome)
	}
}

// see takes the leader and the seats from a view. A ballot may have come before
// the news that its sender is seated, so a new epoch recounts every box.
func (v *Voter) see(view *wire.View) {
	// Monitors that have all lost their disks lead in an old term, and still have to be heard on that.
	_, _, fresh := v.View()
	if !fresh && view.Term < v.view.GetTerm() && len(view.Alarms) > 0 {
		v.alarmed(view.Leader, strings.Join(view.Alarms, "; "))
	}
	// The epoch may fall with a new term, if an operator has admitted a stale log.
	if !view.Supersedes(v.view) || view.Term == v.view.GetTerm() && view.Epoch < v.view.GetEpoch() {
		return
	}
	old, wasLost := v.view, v.leader == ""
	if old != nil && v.ticks-v.viewAt >= leaderTicks {
		v.doubtLinks()
	}
	v.view, v.viewAt, v.leader = view, v.ticks, view.Leader
	v.adoptHistory()
	if old != nil && view.Term != old.Term {
		v.excuseOmissions()
	}
	if view.Epoch != old.GetEpoch() || view.Term != old.GetTerm() {
		for _, b := range v.byAge {
			v.count(b)
		}
	}
	if wasLost || view.Term != old.GetTerm() {
		v.meetLeader()
	}
}

// hearHistory leaves out one that adds to what this gateway has not heard. The link is then new, and the whole is on its way.
func (v *Voter) hearHistory(from string, history *wire.History) {
	known := v.told[from].GetRevoked()
	switch history.AddedTo {
	case 0:
		v.told[from] = history
	case revocation.Edition(known):
		v.told[from] = proto.CloneOf(history)
		v.told[from].Revoked = append(known, history.Revoked...)
	}
	v.adoptHistory()
}

// adoptHistory takes the history of the monitor whose view this gateway goes by, once that has told one.
func (v *Voter) adoptHistory() {
	if history := v.told[v.view.GetLeader()]; history != nil {
		v.history = history
	}
}

// Link implements node.Actor.
func (v *Voter) Link(peer *node.Peer, up bool) {
	if up {
		v.relayOverNewLink(peer.ID)
	}
	v.linkTo(peer.ID).change(up, v.ticks)
	if !up && peer.ID == v.view.GetLeader() {
		v.loseLeader()
		v.excuseOmissions()
	}
}

// Tick gives up on the bundles whose time has run out.
func (v *Voter) Tick() {
	v.ticks++
	v.beginHighWater()
	v.tickLinks()
	v.byAge = slices.DeleteFunc(v.byAge, func(b *box) bool {
		v.noteShortage(b)
		if !b.answered && v.ticks >= b.deadline {
			v.giveUp(b)
		}
		if !b.closed && b.answered && v.ticks >= b.closesAt {
			v.close(b)
		}
		return b.closed
	})
	v.unsent = slices.DeleteFunc(v.unsent, func(b *box) bool { return b.answered })
	v.expireCommands()
	v.sendReceipt()
}

// giveUp tells the truth about a bundle without a majority: only a write that
// reached a leader can have taken effect.
func (v *Voter) giveUp(b *box) {
	if len(b.ballots) > 0 {
		v.minorityUntil = v.ticks + boxTicks
	}
	if b.sentTo != "" && !b.class.reads() {
		v.fail(b, meta.OutcomeUnknown)
	} else {
		v.fail(b, meta.NoMajority)
	}
}

func (v *Voter) fail(b *box, code meta.Code) {
	v.traffic.failed(code, len(b.waiting))
	reply := code.Reply()
	if code == meta.Overloaded {
		reply = flow.CellFull
	}
	v.answer(b, slices.Repeat([][]byte{reply}, len(b.waiting)))
	// Ballots that differ stay, so that a third can still show which was wrong.
	if len(b.ballots) < 2 {
		v.close(b)
	}
}

func (v *Voter) answer(b *box, replies [][]byte) {
	for i, w := range b.waiting {
		if w.account != nil {
			w.account.Answered(w.weight, b.class == urgent, b.agreed != nil)
			w.account.Carried(len(replies[i]))
		}
		if w.resender != nil && asksForResend(replies[i]) {
			r := Request{Op: w.op, Weight: w.weight, Call: b.calls[w.start:w.end], To: w.to, Tag: w.tag}
			w.resender.Resend(r, meta.Code(replies[i][0]))
		} else {
			w.to.Deliver(w.tag, replies[i])
		}
	}
	v.pendingCalls -= len(b.waiting)
	v.pendingBytes -= b.callBytes
	clear(b.waiting)
	v.spareWaiters.give(b.waiting, mostSpareWaiters)
	b.answered, b.waiting, b.calls = true, nil, nil
	if v.filling[b.class] == b {
		v.filling[b.class] = nil
	}
}

func asksForResend(reply []byte) bool {
	return len(reply) == 1 && meta.Code(reply[0]) >= meta.NeedsHeavy && meta.Code(reply[0]) <= meta.Cached
}

func (v *Voter) close(b *box) {
	b.closed = true
	b.ballots = nil
	b.agreed = nil
	delete(v.boxes, b.id)
}

// View returns the leader's last picture of the cell, which is nil before the
// first, and whether it is fresh. Neither it nor the history may be changed.
func (v *Voter) View() (view *wire.View, history *wire.History, fresh bool) {
	return v.view, v.history, v.leader != "" && v.ticks-v.viewAt < leaderTicks
}
