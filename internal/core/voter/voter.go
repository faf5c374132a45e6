// Package voter is the heart of a gateway: it packs requests into bundles,
// sends them to the monitor's leader, and releases a reply once two seats of
// different variants have sent the same bytes for the same round.
//
// It never sends a bundle that may have been proposed a second time. When it
// loses track of one it says so, and the client retries by request ID.
package voter

import (
	"slices"
	"strings"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

// Time is counted in ticks, so that a stall of the gateway expires nothing.
const (
	// boxTicks is how long a bundle waits for its majority, and then for the third ballot.
	boxTicks = 2 * node.Second
	// leaderTicks is how long a bundle waits for there to be a leader.
	leaderTicks = node.Second
	// doubtTicks is how long it waits after its ballots differ, and orphanTicks after its
	// leader is gone: less than an election, so that its retry meets the next leader.
	doubtTicks  = node.Tenth
	orphanTicks = node.Tenth / 4
	// secondReadTicks is how long reads wait for a second ballot. One seat may have withheld
	// its own while another was spared them. The retry, as a probe, must still be in time.
	secondReadTicks = 8 * node.Tenth

	// While busyCalls are awaiting answers, submissions are at least paceGap apart.
	// Those answers keep the actor awake, so no timer is needed to end the wait.
	busyCalls = 64
	paceGap   = 400 * time.Microsecond

	// maxPendingCalls and maxPendingBytes bound the requests that await an answer.
	maxPendingCalls = 200_000
	maxPendingBytes = 64 << 20
)

// Request is one checked call on its way to the executors.
type Request struct {
	Op meta.Op
	// Call is the encoded caller followed by the encoded request. Submit copies it.
	Call []byte
	// To is given exactly one reply, with Tag.
	To  Recipient
	Tag uint64
}

// Recipient takes replies. Deliver is called by the actor and must not block.
// It may keep the reply, but not change it.
type Recipient interface {
	Deliver(tag uint64, reply []byte)
}

// Voter is a gateway's actor. All its methods are events of that actor.
type Voter struct {
	env     node.Env
	ticks   node.Ticks
	view    *wire.View
	history *wire.History
	viewAt  node.Ticks
	// leader is where bundles go; empty while the view's leader cannot be reached.
	leader string
	linked map[string]bool

	nextID  uint64
	filling [classes]*box
	sizes   [classes]size
	unsent  []*box
	boxes   map[uint64]*box
	// byAge holds every box until it has been swept, oldest first.
	byAge        []*box
	pendingCalls int
	pendingBytes int
	sentAt       time.Duration

	// Bundles are probes until probeAllUntil, and once more if probeOnce is set.
	probeAllUntil node.Ticks
	probeOnce     bool
	probedAt      node.Ticks

	commands []command
	alarms   []alarm
	traffic  Traffic
}

// New returns a voter that knows no leader yet.
func New(env node.Env) *Voter {
	// Bundle IDs start at random, so that no reply meant for an earlier life fits.
	return &Voter{env: env, nextID: node.Draw(env) >> 1, boxes: map[uint64]*box{}, linked: map[string]bool{}}
}

// Submit adds a request to the bundle of its class.
func (v *Voter) Submit(r Request) {
	class := classOf(r.Op)
	if v.full(class) {
		v.traffic.Overloaded++
		r.To.Deliver(r.Tag, meta.Overloaded.Reply())
		return
	}
	b := v.filling[class]
	if b == nil || !b.fits(r) {
		v.nextID++
		b = newBox(v.env.Self().ID, v.nextID, class, v.ticks)
		b.arrivedAt = v.env.Now()
		b.reserve(v.sizes[class])
		v.filling[class] = b
		v.boxes[v.nextID] = b
		v.byAge = append(v.byAge, b)
		v.unsent = append(v.unsent, b)
	}
	b.add(r)
	v.pendingCalls++
	v.pendingBytes += len(r.Call)
}

// full keeps the last quarter of the room for renewals and keepalives.
func (v *Voter) full(c class) bool {
	quarters := 3
	if c == urgent {
		quarters = 4
	}
	return 4*v.pendingCalls >= quarters*maxPendingCalls || 4*v.pendingBytes >= quarters*maxPendingBytes
}

// Flush sends the bundles that have gathered.
func (v *Voter) Flush() {
	if v.leader == "" || len(v.unsent) == 0 {
		return
	}
	now := v.env.Now()
	if gap := now - v.sentAt; v.pendingCalls-v.unsentCalls() >= busyCalls && gap > 0 && gap < paceGap {
		return
	}
	v.filling, v.sentAt = [classes]*box{}, now
	for boxes := range slices.Chunk(v.unsent, wire.MaxMessageBytes/wire.MaxBundleBytes/2) {
		submission := new(wire.Submission)
		for _, b := range boxes {
			if !b.answered {
				v.sizes[b.class].observe(b)
				submission.Bundles = append(submission.Bundles, b.send(v.leader, v.makesProbe(b)))
			}
		}
		v.env.Send(v.leader, &wire.Message{Body: &wire.Message_Submission{Submission: submission}})
	}
	v.unsent = nil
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
		v.cast(from, body.Replies.Statement, body.Replies.Replies)
	case *wire.Message_Relay:
		v.cast(&node.Peer{ID: body.Relay.Executor, Incarnation: body.Relay.Incarnation}, body.Relay.Statement, body.Relay.Replies)
	case *wire.Message_View:
		v.see(body.View)
	case *wire.Message_History:
		v.history = body.History
	case *wire.Message_Refusal:
		v.refused(from.ID, body.Refusal)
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
	old := v.view
	v.view, v.viewAt, v.leader = view, v.ticks, view.Leader
	if old != nil && view.Term != old.Term {
		v.doubtSent()
	}
	if view.Epoch != old.GetEpoch() || view.Term != old.GetTerm() {
		for _, b := range v.byAge {
			v.count(b)
		}
	}
}

// Link implements node.Actor.
func (v *Voter) Link(peer *node.Peer, up bool) {
	v.linked[peer.ID] = up
	if !up && peer.ID == v.view.GetLeader() {
		v.leader = ""
		v.doubtSent()
	}
}

// doubtSent gives the bundles in flight only a moment more: those that were
// committed are about to be answered, and the rest never will be.
func (v *Voter) doubtSent() {
	for _, b := range v.byAge {
		if b.sentTo != "" {
			b.deadline = min(b.deadline, v.ticks+orphanTicks)
		}
	}
}

func (v *Voter) refused(by string, refusal *wire.Refusal) {
	for _, id := range refusal.Bundles {
		b := v.boxes[id]
		if b == nil || b.sentTo != by || b.answered {
			continue
		}
		b.sentTo = ""
		switch refusal.Reason {
		case wire.Refusal_NOT_LEADER:
			if v.leader == by {
				v.leader = ""
			}
			b.deadline = b.openedAt + leaderTicks
			v.unsent = append(v.unsent, b)
		case wire.Refusal_OVERLOADED:
			v.fail(b, meta.Overloaded)
		default:
			v.fail(b, meta.NoMajority)
		}
	}
}

// Tick gives up on the bundles whose time has run out.
func (v *Voter) Tick() {
	v.ticks++
	v.byAge = slices.DeleteFunc(v.byAge, func(b *box) bool {
		if !b.answered && v.ticks >= b.deadline {
			v.giveUp(b)
		}
		if !b.closed && b.answered && v.ticks >= b.closesAt {
			v.probeOnce = true // a seat was silent, which proves nothing
			v.close(b)
		}
		return b.closed
	})
	v.unsent = slices.DeleteFunc(v.unsent, func(b *box) bool { return b.answered })
	v.expireCommands()
}

// giveUp tells the truth about a bundle without a majority: only a write that
// reached a leader can have taken effect.
func (v *Voter) giveUp(b *box) {
	if len(b.ballots) > 0 {
		v.probeAllUntil = v.ticks + boxTicks
	}
	if b.sentTo != "" && b.class != reads {
		v.fail(b, meta.OutcomeUnknown)
	} else {
		v.fail(b, meta.NoMajority)
	}
}

func (v *Voter) fail(b *box, code meta.Code) {
	v.traffic.failed(code, len(b.waiting))
	v.answer(b, slices.Repeat([][]byte{code.Reply()}, len(b.waiting)))
	// Ballots that differ stay, so that a third can still show which was wrong.
	if len(b.ballots) < 2 {
		v.close(b)
	}
}

func (v *Voter) answer(b *box, replies [][]byte) {
	for i, w := range b.waiting {
		w.to.Deliver(w.tag, replies[i])
	}
	v.pendingCalls -= len(b.waiting)
	v.pendingBytes -= b.callBytes
	b.answered, b.waiting, b.calls = true, nil, nil
	if v.filling[b.class] == b {
		v.filling[b.class] = nil
	}
}

func (v *Voter) close(b *box) {
	b.closed, b.ballots = true, nil
	delete(v.boxes, b.id)
}

// View returns the leader's last picture of the cell, which is nil before the
// first, and whether it is fresh. Neither it nor the history may be changed.
func (v *Voter) View() (view *wire.View, history *wire.History, fresh bool) {
	return v.view, v.history, v.leader != "" && v.ticks-v.viewAt < leaderTicks
}
