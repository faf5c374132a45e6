package gateway

import (
	"slices"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/voter"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

// Seats execute in one order, so whatever they have been given is ahead of a bystander.
// While other names are at work, a user's flood therefore waits here, behind itself.
// An administrator, who may stand for a whole site, never waits. A user who is alone may have the whole cell.
const (
	// A user's allowance is this much weight a second for each rated operation, which is about a tenth of the cell.
	userShare = 0.25
	// It may save up burstTime of that, and have flightTime of it unanswered, besides what distance takes.
	// The second bound is for requests that cost far more than they weigh.
	burstTime  = 12 * time.Millisecond
	flightTime = 16 * time.Millisecond
	// A cell whose rounds take longer than that is not doing what its rating says, and
	// the second bound then shrinks in proportion, though not below leastInFlight.
	leastInFlight = 64
	// A user who is alone may have loneTime of the whole rated load unanswered, which is
	// enough to keep the seats busy. It is what the first request of another name finds ahead of it.
	loneTime = 64 * time.Millisecond
	// A change to the tree can make an event in each of several feeds, and a rename four.
	changePrice = 2
	renamePrice = 11
	// What it writes goes to every disk of the cell, and costs 1 for each priceBytes.
	priceBytes = 256
	// paceTicks is how long a call waits for its turn before it is refused.
	paceTicks = node.Second
)

// allowance is counted in weight.
type allowance struct{ perSecond, burst, inFlight, inFlightAlone float64 }

func allowanceIn(view *wire.View) allowance {
	perSecond := userShare * float64(view.RatedLoad)
	travel := 2 * time.Duration(view.DistanceMs) * time.Millisecond
	flight := flightTime + travel
	inFlight := perSecond * flight.Seconds()
	wait := time.Duration(view.WaitMs) * time.Millisecond
	if wait > flight && inFlight > leastInFlight {
		inFlight = max(inFlight*flight.Seconds()/wait.Seconds(), leastInFlight)
	}
	return allowance{
		perSecond:     perSecond,
		burst:         perSecond * burstTime.Seconds(),
		inFlight:      inFlight,
		inFlightAlone: float64(view.RatedLoad) * (loneTime + travel).Seconds(),
	}
}

// pace is one name's. It belongs to the actor, but for the constant hash.
type pace struct {
	hash uint64
	// weight is that of its requests since the gateway last told of its callers.
	weight uint64
	// gateways is how many share its allowance. It is at least 1.
	gateways int

	// credit is what it had left at creditAt. The last call may overdraw it, so that any call can be sent.
	credit   float64
	creditAt time.Duration
	inFlight meta.Weight
	// Renewals, keepalives and the steps of errands wait in first, and other calls in second.
	// The caller's quota of calls bounds them.
	first, second callQueue
	// queuedAt is when both were last empty.
	queuedAt node.Ticks
}

type pacedCall struct {
	who      *identity
	request  voter.Request
	ofErrand bool
	since    node.Ticks
}

// price is a call's weight, and more for what a weight leaves out: the records that a write changes in every store.
// A heavy request that has just come pays through its errand.
func (c pacedCall) price() float64 {
	op := c.request.Op
	switch {
	case c.request.Weight == meta.HeavyWeight && !c.ofErrand:
		return 1
	case op == meta.OpRename:
		return float64(c.request.Weight) + renamePrice
	case op.ChangesTree():
		return float64(c.request.Weight) + changePrice + float64(len(c.request.Call)/priceBytes)
	}
	return float64(c.request.Weight)
}

// pace sends a call on, or has it wait for its caller's allowance.
func (g *gateway) pace(call pacedCall) {
	p := &call.who.account.pace
	urgent := call.request.Op.IsUrgent()
	if !urgent || p.waits() {
		g.company.work(p, uint64(call.request.Weight), g.ticks)
	}
	if call.who.admin {
		g.pass(call)
		return
	}
	call.request.InFlight = &p.inFlight
	if !p.waits() {
		g.earn(p)
		if g.mayPass(p) {
			g.spend(p, call)
			return
		}
		g.company.queued = append(g.company.queued, p)
		p.queuedAt = g.ticks
	}
	call.since = g.ticks
	call.request.Call = slices.Clone(call.request.Call) // or it would keep its whole frame in memory
	if urgent || call.ofErrand {
		p.first = append(p.first, call)
	} else {
		p.second = append(p.second, call)
	}
}

func (p *pace) waits() bool { return len(p.first) > 0 || len(p.second) > 0 }

func (g *gateway) inCrowd(p *pace) bool { return p.waits() && g.ticks-p.queuedAt > standingTicks }

// partsOf returns the number by which a user's allowance is divided at this gateway.
func (g *gateway) partsOf(p *pace) float64 {
	if g.inCrowd(p) && g.company.hasOthers(p) {
		return max(float64(p.gateways), g.company.crowd.parts())
	}
	return float64(p.gateways)
}

func (g *gateway) earn(p *pace) {
	allowed := g.company.allowance
	now := g.now()
	earned := allowed.perSecond * (now - p.creditAt).Seconds() / g.partsOf(p)
	p.credit = min(p.credit+earned, allowed.burst/g.partsOf(p))
	p.creditAt = now
}

func (g *gateway) mayPass(p *pace) bool {
	allowed := g.company.allowance
	inFlight := float64(p.inFlight) * g.partsOf(p)
	switch {
	case allowed.perSecond == 0: // no view has come, or the leader is of the last release
		return true
	case !g.company.hasOthers(p):
		return inFlight < allowed.inFlightAlone
	}
	return p.credit > 0 && inFlight < allowed.inFlight
}

func (g *gateway) spend(p *pace, call pacedCall) {
	if g.company.allowance.perSecond > 0 && g.company.hasOthers(p) {
		p.credit -= call.price()
	}
	g.pass(call)
}

func (g *gateway) pass(call pacedCall) {
	if call.ofErrand {
		g.vote(call.who, call.request)
	} else {
		g.submitPaced(call.who, call.request)
	}
}

// releasePaced sends on the calls whose turn has come, and refuses those that have waited too long.
func (g *gateway) releasePaced() {
	standing := 0
	for _, p := range g.company.queued {
		if g.inCrowd(p) {
			standing++
		}
		g.earn(p)
		g.expire(&p.first)
		g.expire(&p.second)
		if g.hasSavedUp(p) {
			g.release(p, &p.first)
			g.release(p, &p.second)
		}
	}
	g.company.crowd.size = standing
	g.company.queued = slices.DeleteFunc(g.company.queued, func(p *pace) bool { return !p.waits() })
}

// hasSavedUp has a long queue leave in helpings, since a round costs six syncs however little it holds.
func (g *gateway) hasSavedUp(p *pace) bool {
	helping := g.company.allowance.burst / 2 / g.partsOf(p)
	return !g.company.hasOthers(p) || p.credit >= min(helping, float64(len(p.first)+len(p.second)))
}

func (g *gateway) release(p *pace, queue *callQueue) {
	for len(*queue) > 0 && g.mayPass(p) {
		g.spend(p, queue.pop())
	}
}

func (g *gateway) expire(queue *callQueue) {
	for len(*queue) > 0 && g.ticks-(*queue)[0].since > paceTicks {
		call := queue.pop()
		g.overQuota.Add(1)
		call.who.spendIdle(1)
		call.request.To.Deliver(call.request.Tag, meta.Overloaded.Reply())
	}
}

// callQueue is oldest first.
type callQueue []pacedCall

func (q *callQueue) pop() pacedCall {
	call := (*q)[0]
	(*q)[0] = pacedCall{}
	*q = (*q)[1:]
	return call
}
