package intake

import (
	"slices"
	"time"

	"ledgerline/internal/core/flow"
	"ledgerline/internal/core/voter"
	"ledgerline/meta"
)

// The refusals that a gateway makes before a request has reached its queue. Disks are not enlarged in a moment.
var (
	TooManyCalls = meta.Refusal{Cause: meta.TooManyCalls, Wait: 20 * time.Millisecond}
	disksFull    = meta.Refusal{Cause: meta.DisksFull, Wait: time.Second}
	memoryFull   = meta.Refusal{Cause: meta.MemoryFull, Wait: time.Second}
)

// KeepsChanging ends a request that has lost too many races.
var KeepsChanging = meta.Refusal{Cause: meta.KeepsChanging, Wait: 20 * time.Millisecond}

var slowHolder = meta.Refusal{Cause: meta.OverPace, Wait: time.Second}

// queuedCall is a client's request, or a step of a follow-up, on its way through the fair queue.
type queuedCall struct {
	who        *Conn
	request    voter.Request
	ofFollowUp bool
}

func (c *queuedCall) cost() flow.Cost {
	if c.request.Weight == meta.HeavyWeight && !c.ofFollowUp {
		return flow.Cost{Price: 1} // it pays through its follow-up
	}
	cost := flow.CostOf(c.request.Op, c.request.Weight, len(c.request.Call))
	cost.Continues = c.ofFollowUp || c.request.Op == meta.OpReleaseCache // a writer may be waiting for that
	return cost
}

// asksForLease reports whether a call is one that its client can do without.
func (c *queuedCall) asksForLease() bool {
	return c.request.Op == meta.OpCache || c.request.Op == meta.OpRenewCache
}

// enqueue sends a call on, or has it wait for its caller's turn.
func (in *Intake) enqueue(call queuedCall) {
	if call.asksForLease() && in.ticks < call.who.account.UncachedUntil {
		in.Refuse(call, slowHolder.Reply())
		return
	}
	name, cost := &call.who.account.turns, call.cost()
	if in.queue.Passes(name, cost) {
		in.Pass(call)
		return
	}
	if call.asksForLease() {
		in.Refuse(call, flow.CellFull) // these are shed first, since their clients can do without
		return
	}
	if reply := in.queue.Sheds(name, cost); reply != nil {
		in.Refuse(call, reply)
		return
	}
	call.request.Call = slices.Clone(call.request.Call) // or it would keep its whole frame in memory
	in.queue.Hold(name, cost, call)
}

// Pass implements flow.Outlet.
func (in *Intake) Pass(call queuedCall) {
	switch {
	case call.ofFollowUp:
		in.vote(call.who, call.request)
	case call.request.Op.IsBulky():
		in.submitBulky(call.who, call.request)
	default:
		in.dispatch(call.who, call.request)
	}
}

// Refuse implements flow.Outlet.
func (in *Intake) Refuse(call queuedCall, reply []byte) {
	if CodeOf(reply) == meta.NoMajority {
		in.turnedAway++
	} else {
		in.overQuota.Add(1)
		call.who.client.ChargeRefusal()
	}
	call.request.To.Deliver(call.request.Tag, reply)
}
