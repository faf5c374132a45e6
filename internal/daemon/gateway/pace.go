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
	// Renewals and keepalives leave first, then the steps of follow-ups, and then other calls.
	// The caller's quota of calls bounds them.
	urgent, steps, others callQueue
	// queuedAt is when all were last empty, or when the follow-up came that had then waited longest.
	queuedAt node.Ticks
	// place is where it stands in the line (line.go), before the price of its next call.
	place float64
}

type pacedCall struct {
	who        *identity
	request    voter.Request
	ofFollowUp bool
	since      node.Ticks
}

// price is a call's weight, and more for what a weight leaves out: the records that a write changes in every store.
// A heavy request that has just come pays through its follow-up.
func (c pacedCall) price() float64 {
	op := c.request.Op
	switch {
	case c.request.Weight == meta.HeavyWeight && !c.ofFollowUp:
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
		p.queuedAt = call.who.account.followUps.waitingSince(g.ticks)
		g.earn(p)
		jumpsLine := g.inCrowd(p) && len(g.company.queued) > 0
		if !jumpsLine && g.mayPass(p, &call) {
			g.spend(p, call)
			return
		}
		g.company.queued = append(g.company.queued, p)
		p.place = g.company.line.front
	}
	call.since = g.ticks
	call.request.Call = slices.Clone(call.request.Call) // or it would keep its whole frame in memory
	switch {
	case urgent:
		p.urgent = append(p.urgent, call)
	case call.ofFollowUp:
		p.steps = append(p.steps, call)
	default:
		p.others = append(p.others, call)
	}
}

func (p *pace) waiting() int { return len(p.urgent) + len(p.steps) + len(p.others) }

func (p *pace) waits() bool { return p.waiting() > 0 }

// next returns the queue whose first call is to leave next.
func (p *pace) next() *callQueue {
	switch {
	case len(p.urgent) > 0:
		return &p.urgent
	case len(p.steps) > 0:
		return &p.steps
	}
	return &p.others
}

func (g *gateway) inCrowd(p *pace) bool {
	return g.ticks-p.queuedAt > standingTicks && g.binds(p)
}

// binds reports whether a user is held to an allowance. There is none until a view has come, or if the leader is of the last release.
func (g *gateway) binds(p *pace) bool {
	return g.company.allowance.perSecond > 0 && g.company.hasOthers(p)
}

func (g *gateway) earn(p *pace) {
	allowed := g.company.allowance
	now := g.now()
	earned := allowed.perSecond * (now - p.creditAt).Seconds() / float64(p.gateways)
	p.credit = min(p.credit+earned, allowed.burst/float64(p.gateways))
	p.creditAt = now
}

// needsRoom reports whether a call counts towards what all users may have in flight. Renewals and keepalives do not.
// Nor does a call with which its user would have little in flight, if the user's other calls are of the same kind.
func (p *pace) needsRoom(call *pacedCall) bool {
	weight := float64(call.request.Weight)
	return !call.request.Op.IsUrgent() && (float64(p.inFlight)+weight)*call.price() > modestPrice*weight
}

func (g *gateway) mayPass(p *pace, call *pacedCall) bool {
	allowed := g.company.allowance
	crowd := &g.company.crowd
	switch {
	case !g.binds(p):
		return allowed.perSecond == 0 || p.inFlightInCell() < allowed.inFlightAlone
	case g.inCrowd(p) && crowd.credit <= 0:
		return false
	case p.needsRoom(call) && !crowd.hasRoom(allowed):
		return false
	}
	return p.isWithin(allowed)
}

func (p *pace) inFlightInCell() float64 { return float64(p.inFlight) * float64(p.gateways) }

func (p *pace) isWithin(allowed allowance) bool {
	return p.credit > 0 && p.inFlightInCell() < allowed.inFlight
}

func (g *gateway) spend(p *pace, call pacedCall) {
	crowd := &g.company.crowd
	if g.binds(p) {
		p.credit -= call.price()
	}
	if g.binds(p) && p.needsRoom(&call) {
		call.request.Shared = &crowd.inFlight
		call.request.Price = meta.Weight(call.price())
		crowd.filledAt = g.ticks
	}
	if g.inCrowd(p) {
		crowd.credit -= call.price()
	}
	g.pass(call)
}

func (g *gateway) pass(call pacedCall) {
	if call.ofFollowUp {
		g.vote(call.who, call.request)
	} else {
		g.submitPaced(call.who, call.request)
	}
}

// releasePaced sends on the calls whose turn has come, and refuses those that have waited too long.
func (g *gateway) releasePaced() {
	c := &g.company
	c.crowd.earn(c.allowance, g.now())
	c.crowd.noteStandstill(c.allowance, g.ticks)
	c.crowd.size = 0
	for _, p := range c.queued {
		if g.inCrowd(p) {
			c.crowd.size++
		}
		g.earn(p)
		g.expire(&p.urgent)
		g.expire(&p.steps)
		g.expire(&p.others)
	}
	g.releaseUrgent()
	for _, p := range c.queued {
		if g.hasSavedUp(p) && g.mayRelease(p) {
			c.line.join(p)
		}
	}
	for p := c.line.take(); p != nil; p = c.line.take() {
		if !g.mayRelease(p) {
			continue // those before it have used up what they share
		}
		call := p.next().pop()
		c.line.serve(p, call.price())
		g.spend(p, call)
		if p.waits() {
			c.line.join(p)
		}
	}
	c.queued = slices.DeleteFunc(c.queued, func(p *pace) bool { return !p.waits() })
}

// releaseUrgent spends the crowd's spare credit, on one call of each user at a time. It leaves
// their places in the line alone, so that renewing does not put a user's other calls last.
func (g *gateway) releaseUrgent() {
	c := &g.company
	for passed := true; passed && c.crowd.spare > 0; {
		passed = false
		for _, p := range c.queued {
			if !g.maySpendSpare(p) {
				continue
			}
			p.credit--
			c.crowd.spare--
			g.pass(p.urgent.pop())
			passed = true
		}
	}
}

// maySpendSpare leaves out a call that has been padded, so that all turns cost the same.
func (g *gateway) maySpendSpare(p *pace) bool {
	return len(p.urgent) > 0 && p.urgent.peek().request.Weight == 1 && g.inCrowd(p) && p.isWithin(g.company.allowance)
}

// hasSavedUp has a long queue leave in helpings, since a round costs six syncs however little it holds.
func (g *gateway) hasSavedUp(p *pace) bool {
	allowed := g.company.allowance
	if g.inCrowd(p) && !g.company.crowd.hasSavedUp(allowed) {
		return false
	}
	helping := allowed.burst / 2 / float64(p.gateways)
	return !g.company.hasOthers(p) || p.credit >= min(helping, float64(p.waiting()))
}

func (g *gateway) mayRelease(p *pace) bool { return p.waits() && g.mayPass(p, p.next().peek()) }

func (g *gateway) expire(queue *callQueue) {
	for len(*queue) > 0 && g.ticks-(*queue)[0].since > paceTicks {
		call := queue.pop()
		// What has waited for want of a majority must not be called an overload, which clients hardly retry.
		if g.company.crowd.stoodStillAt > call.since {
			g.turnedAway++
			call.request.To.Deliver(call.request.Tag, meta.NoMajority.Reply())
			continue
		}
		g.overQuota.Add(1)
		call.who.spendIdle(1)
		call.request.To.Deliver(call.request.Tag, meta.Overloaded.Reply())
	}
}

// callQueue is oldest first.
type callQueue []pacedCall

func (q *callQueue) peek() *pacedCall { return &(*q)[0] }

func (q *callQueue) pop() pacedCall {
	call := (*q)[0]
	(*q)[0] = pacedCall{}
	*q = (*q)[1:]
	return call
}
