// Package intake is the one way by which a client's request reaches a gateway's voter. Its stages, in order:
//
//  1. Conn.Admit decodes and checks the request, and counts it against its caller's quota. Any goroutine may do that.
//  2. Conn.Submit, like all that follows, is for the actor. It keeps users from the disks' reserve (room.go).
//  3. The request waits its caller's turn while the gateway's part of the cell's budget is used up (queue.go).
//  4. A bulky read waits for room for its reply (window.go).
//  5. A request that takes several steps becomes a follow-up (followup.go), each of whose steps comes through stage 3.
//  6. The voter gets it. If the executors send it back, it becomes a follow-up or a blocked write (blocked.go).
//
// An ordinary request is decoded only in stage 1. The others go by its operation and weight.
package intake

import (
	"crypto/cipher"
	"sync/atomic"

	"ledgerline/internal/core/flow"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/voter"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

// Intake is an actor: a voter with the stages before it. Its Submit is for the gateway's own requests, which skip those.
type Intake struct {
	*voter.Voter
	env node.Env
	// cell is the index of its cell among the cluster's.
	cell int
	// rules are those of the latest view, or 0 before the first.
	rules atomic.Uint32
	// overQuota and turnedAway count the requests that never reached the voter.
	overQuota  atomic.Uint64
	turnedAway uint64

	ticks     node.Ticks
	room      room
	userLimit userLimit
	queue     *flow.Queue[queuedCall]
	window    window
	// eased are the windows in which a place has come free since the last flush.
	eased []*window
	// ready are the follow-ups that can take their next step.
	ready   []*followUp
	blocked blockedWrites
	// bookmarks is nil until a user's read of the trash needs it.
	bookmarks cipher.AEAD
}

// New returns the intake of a gateway in the cell of an index.
func New(env node.Env, cell int) *Intake {
	in := &Intake{Voter: voter.New(env), env: env, cell: cell, window: window{places: GatewayBulky}}
	in.queue = flow.NewQueue(in, env.Now)
	return in
}

// Rules are those that the cell is known to follow, or 0. Any goroutine may ask.
func (in *Intake) Rules() meta.Rules { return meta.Rules(in.rules.Load()) }

// Ticks counts the ticks so far.
func (in *Intake) Ticks() node.Ticks { return in.ticks }

// Refused counts the requests that never reached the voter, by their code.
func (in *Intake) Refused() (overloaded, noMajority uint64) {
	return in.overQuota.Load(), in.turnedAway
}

// Submit sends an admitted request on its way. Its recipient gets exactly one reply.
func (who *Conn) Submit(r voter.Request) {
	in := who.intake
	if refusal := in.room.refusal(who, r); refusal != nil {
		// NO_SPACE would be a voted answer, and false for the retry of a write that has taken effect.
		in.overQuota.Add(1)
		r.To.Deliver(r.Tag, refusal.Reply())
		return
	}
	in.userLimit.note(&r)
	in.enqueue(queuedCall{who: who, request: r})
}

// dispatch takes a request that has had its turn, and has its places in the windows.
func (in *Intake) dispatch(who *Conn, r voter.Request) {
	switch {
	case r.Op == meta.OpChanges && who.RequestIn(r).HasAmbiguousCursor():
		r.To.Deliver(r.Tag, meta.CursorExpired.Reply())
		return
	case r.Op.ReadsTrash() && !who.caller.Admin:
		in.submitTrashView(who, r)
		return
	case asksForVoucher(who, r):
		in.submitVoucherQuery(who, r)
		return
	case r.Op == meta.OpWatch || r.Op == meta.OpChanges:
		r = who.client.WithLocalCursors(r)
	}
	r.To = withPins(who, r)
	if r.Weight == meta.HeavyWeight {
		in.submitHeavy(who, r)
		return
	}
	r.Resender = who
	in.vote(who, r)
}

func (in *Intake) vote(who *Conn, r voter.Request) {
	if !who.client.MayBeServed(r) {
		in.turnedAway++
		r.To.Deliver(r.Tag, meta.NoMajority.Reply())
		return
	}
	r.Proves = wantsProof(r)
	r.Caller = who.client
	r.Account = &who.account.turns.Account
	in.Submit(r)
}

// wantsProof decodes only the calls that are heavy enough.
func wantsProof(r voter.Request) bool {
	if r.Weight <= meta.ProofWeight || r.Op != meta.OpStat && r.Op != meta.OpList {
		return false
	}
	var call meta.Call
	return Check(r.Call, &call) == nil && call.WantsProof()
}

// Receive implements node.Actor.
func (in *Intake) Receive(from *node.Peer, m *wire.Message) {
	in.Voter.Receive(from, m)
	view, _, _ := in.View()
	if view == nil || view != m.GetView() {
		return
	}
	in.rules.Store(view.Rules)
	in.room = roomIn(view)
	in.userLimit.wanted = userLimitFor(view)
	in.queue.See(view, in.env.Self().ID)
}

// Tick implements node.Actor.
func (in *Intake) Tick() {
	in.Voter.Tick()
	in.ticks++
	in.blocked.tick(in.ticks)
	in.Tell(in.queue.Tick())
	if in.CellVotes() {
		in.userLimit.tick(in.Submit)
	}
}

// CellVotes reports whether a fresh view shows a majority of seats.
func (in *Intake) CellVotes() bool {
	view, _, fresh := in.View()
	return fresh && view.Voting >= 2
}

// Flush implements node.Actor.
func (in *Intake) Flush() {
	in.queue.Release()
	// Each of these can make work for the others.
	for len(in.ready) > 0 || len(in.eased) > 0 || len(in.blocked.due) > 0 {
		in.blocked.sendDue()
		in.runFollowUps()
		in.admitWaiting()
	}
	in.Voter.Flush()
}

// NextWake implements node.Sleeper.
func (in *Intake) NextWake() node.Wake {
	wake := in.Voter.NextWake()
	if len(in.blocked.resting) > 0 {
		wake.LateTicks = 0
	}
	return wake
}
