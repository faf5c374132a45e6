package gateway

import (
	"slices"
	"time"

	"ledgerline/internal/core/flow"
	"ledgerline/internal/core/voter"
	"ledgerline/meta"
)

// The refusals that a gateway makes before a request has reached its queue. Disks are not enlarged in a moment.
var (
	tooManyCalls = meta.Refusal{Cause: meta.TooManyCalls, Wait: 20 * time.Millisecond}
	disksFull    = meta.Refusal{Cause: meta.DisksFull, Wait: time.Second}
)

var keepsChanging = meta.Refusal{Cause: meta.KeepsChanging, Wait: 20 * time.Millisecond}

// queuedCall is a client's request, or a step of a follow-up, on its way through the fair queue.
type queuedCall struct {
	who        *identity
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

// enqueue sends a call on, or has it wait for its caller's turn.
func (g *gateway) enqueue(call queuedCall) {
	if call.asksForLease() && g.ticks < call.who.account.uncachedUntil {
		g.Refuse(call, slowHolder.Reply())
		return
	}
	name, cost := &call.who.account.turns, call.cost()
	if g.queue.Passes(name, cost) {
		g.Pass(call)
		return
	}
	if call.asksForLease() {
		g.Refuse(call, flow.CellFull) // these are shed first, since their clients can do without
		return
	}
	if reply := g.queue.Sheds(name, cost); reply != nil {
		g.Refuse(call, reply)
		return
	}
	call.request.Call = slices.Clone(call.request.Call) // or it would keep its whole frame in memory
	g.queue.Hold(name, cost, call)
}

// Pass implements flow.Outlet.
func (g *gateway) Pass(call queuedCall) {
	switch {
	case call.ofFollowUp:
		g.vote(call.who, call.request)
	case call.request.Op.IsBulky():
		g.submitBulky(call.who, call.request)
	default:
		g.submitNow(call.who, call.request)
	}
}

// Refuse implements flow.Outlet.
func (g *gateway) Refuse(call queuedCall, reply []byte) {
	if codeOf(reply) == meta.NoMajority {
		g.turnedAway++
	} else {
		g.overQuota.Add(1)
		call.who.spendIdle(1)
	}
	call.request.To.Deliver(call.request.Tag, reply)
}
