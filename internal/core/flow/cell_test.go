package flow

import (
	"slices"
	"testing"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

const (
	// ratedLoad is a weight of 1,000 a tick, in requests of weightPerCall.
	ratedLoad     = 50_000
	weightPerCall = 4
	// A large offer is made in calls of coarseWeight, each of which stands for several, so that the tests are quick.
	coarseWeight = 50
	viewTicks    = node.Tenth / 2
	long         = 10 * node.Second
)

// cell has gateways and a gate before seats that do so much weight a tick.
type cell struct {
	gate     *Gate
	gateways [3]*testGateway
	now      node.Ticks
	term     uint64
	rating   uint32
	// clock is the leader's, on which a tick takes tickLength.
	clock, tickLength time.Duration

	// A round is committed after commitTicks, and voted on latency after it is done. The leader's
	// views take viewDelay. With syncTicks, commits and votes each wait for a sync that begins later.
	commitTicks, latency, viewDelay, syncTicks node.Ticks
	// answerDelay is what the leader cannot see of a gateway's wait.
	answerDelay node.Ticks
	// The two fastest seats do capacity a tick. The third does thirdCapacity, or else keeps up.
	capacity, thirdCapacity uint32
	// Whatever the third does, it seems slowestLag behind.
	slowestLag          node.Ticks
	storeLag, holders   uint64
	shorthanded, twoLag bool
	successorTrails     bool
	// users sends their calls in each tick. With it, no call stands for several.
	users func()
	// With retries, a call that is refused is offered once more, as a client does while it has credit.
	retries bool
	resting []call

	// rounds[0] has the number pruned+1. The others count rounds too.
	rounds                                                    []*round
	pruned, committed, executed, settled, answered, thirdDone int
	views                                                     []sentView
	calls                                                     map[*wire.Bundle][]sent
	owed                                                      map[string]uint32
	outcome
}

type round struct {
	bundles                    []*wire.Bundle
	weight, left, thirdLeft    uint32
	committedAt, voteAt, dueAt node.Ticks
}

type sentView struct {
	*wire.View
	at node.Ticks
}

type testGateway struct {
	*Queue[call]
	cell   *cell
	names  map[string]*Name[call]
	unsent []sent
}

type call struct {
	Cost
	name   string
	from   *Name[call]
	sentAt node.Ticks
	// retryAt is 0 until it has been refused.
	retryAt node.Ticks
}

// sent is a call in a bundle, perhaps for the second time.
type sent struct {
	call
	again, light bool
}

// outcome is what became of the weight that each name offered, the longest that
// each waited for an answer, and the longest that the third seat owed a vote.
type outcome struct {
	done, refused map[string]uint32
	waited        map[string]node.Ticks
	// longestWait is that of a round, from its commit.
	longestWait, longestLag node.Ticks
}

// offer is an administrator's weight in every tick. The name "renewals" is urgent.
type offer struct {
	name    string
	weight  uint32
	gateway int
}

func load(weight uint32) offer { return offer{name: "a", weight: weight} }

func newCell(capacity uint32) *cell { return newRatedCell(capacity, ratedLoad) }

func newRatedCell(capacity, rating uint32) *cell {
	c := &cell{gate: NewGate(int(rating)), rating: rating, capacity: capacity, tickLength: node.Tick, calls: map[*wire.Bundle][]sent{}, owed: map[string]uint32{}}
	for i := range c.gateways {
		g := &testGateway{cell: c, names: map[string]*Name[call]{}}
		g.Queue = NewQueue(g, func() time.Duration { return c.clock })
		c.gateways[i] = g
	}
	c.run(2 * node.Tenth)
	return c
}

func (g *testGateway) Pass(k call) {
	k.from.Sent(k.Weight, k.Urgent)
	g.unsent = append(g.unsent, sent{call: k})
}

func (g *testGateway) Refuse(k call, _ []byte) { g.cell.refuse(k) }

func (c *cell) refuse(k call) {
	c.refused[k.name] += uint32(k.Weight)
	if c.retries && k.retryAt == 0 {
		k.retryAt = c.now + shedTicks + 1
		c.resting = append(c.resting, k)
	}
}

func (c *cell) retry() {
	for ; len(c.resting) > 0 && c.resting[0].retryAt <= c.now; c.resting = c.resting[1:] {
		k := c.resting[0]
		for _, g := range c.gateways {
			if k.from.gateway == &g.flight {
				submit(g.Queue, k.from, k.Cost, k)
			}
		}
	}
}

func submit[Call any](q *Queue[Call], n *Name[Call], cost Cost, k Call) {
	if q.Passes(n, cost) {
		q.outlet.Pass(k)
	} else if reply := q.Sheds(n, cost); reply != nil {
		q.outlet.Refuse(k, reply)
	} else {
		q.Hold(n, cost, k)
	}
}

func (c *cell) submit(o offer) {
	g := c.gateways[o.gateway]
	if g.names[o.name] == nil {
		g.names[o.name] = &Name[call]{Pace: NewPace(o.name, true)}
	}
	weight := meta.Weight(weightPerCall)
	if o.weight >= 2*coarseWeight {
		weight = coarseWeight
	}
	cost := Cost{Weight: weight, Price: weight, Urgent: o.name == "renewals"}
	for c.owed[o.name] += o.weight; c.owed[o.name] >= uint32(weight); c.owed[o.name] -= uint32(weight) {
		submit(g.Queue, g.names[o.name], cost, call{Cost: cost, name: o.name, from: g.names[o.name], sentAt: c.now})
	}
}

func (c *cell) run(ticks node.Ticks, offers ...offer) outcome {
	c.outcome = outcome{done: map[string]uint32{}, refused: map[string]uint32{}, waited: map[string]node.Ticks{}}
	for range ticks {
		if c.now%2 == 0 { // neither a first try nor a second has the better chance
			c.retry()
		}
		for _, o := range offers {
			c.submit(o)
		}
		c.retry()
		if c.users != nil {
			c.users()
		}
		for _, g := range c.gateways {
			g.flush()
		}
		c.propose()
		c.now++
		c.clock += c.tickLength
		c.work()
		c.tick()
	}
	return c.outcome
}

func (g *testGateway) flush() {
	g.Release()
	for len(g.unsent) > 0 {
		bundle := &wire.Bundle{Urgent: g.unsent[0].Urgent, Light: g.unsent[0].light}
		count := 0
		for ; count < len(g.unsent) && g.unsent[count].Urgent == bundle.Urgent && g.unsent[count].light == bundle.Light && bundle.Cost < uint32(meta.RoundWeight/4); count++ {
			bundle.Cost += uint32(g.unsent[count].Weight)
		}
		bundle.Count = uint32(count)
		if g.cell.users == nil {
			bundle.Count = bundle.Cost / weightPerCall
		}
		g.cell.calls[bundle], g.unsent = g.unsent[:count], g.unsent[count:]
		if !g.cell.gate.Admit(bundle) {
			g.cell.answer(bundle, false)
		}
	}
}

func (c *cell) answer(bundle *wire.Bundle, voted bool) {
	for _, k := range c.calls[bundle] {
		k.from.Answered(k.Weight, k.Urgent, voted)
		if voted {
			c.done[k.name] += uint32(k.Weight)
			c.waited[k.name] = max(c.waited[k.name], c.now-k.sentAt)
		} else {
			c.refuse(k.call)
		}
	}
	delete(c.calls, bundle)
}

// triesAgain does what a voter does with a call that has waited too long at the leader.
func (c *cell) triesAgain(k sent) bool {
	if k.again || k.Urgent || !k.from.IsModest() {
		return false
	}
	for _, g := range c.gateways {
		if k.from.gateway == &g.flight {
			g.unsent = append(g.unsent, sent{k.call, true, k.from.IsLight()})
		}
	}
	return true
}

func (c *cell) proposed() int { return c.pruned + len(c.rounds) }

// after returns the round that follows so many.
func (c *cell) after(count int) *round { return c.rounds[count-c.pruned] }

func (c *cell) backlogs() (b Backlogs) {
	for i := min(c.settled, c.thirdDone); i < c.committed; i++ {
		b.Slowest += uint64(c.after(i).weight)
		if i >= c.settled {
			b.Second += uint64(c.after(i).weight)
		}
	}
	return b
}

func (c *cell) propose() {
	seats := c.backlogs()
	for due := c.gate.WantsRound() || c.now%viewTicks == 0; due || c.gate.Next(seats) != nil; due = false {
		r := &round{committedAt: c.synced(c.now + c.commitTicks)}
		for bundle := c.gate.Next(seats); bundle != nil && r.weight < uint32(meta.RoundWeight); bundle = c.gate.Next(seats) {
			c.gate.Order(bundle)
			r.bundles = append(r.bundles, bundle)
			r.weight += bundle.Cost
		}
		r.left, r.thirdLeft = r.weight, r.weight
		c.rounds = append(c.rounds, r)
	}
}

func (c *cell) synced(at node.Ticks) node.Ticks {
	if c.syncTicks == 0 {
		return at
	}
	return (at/c.syncTicks + 2) * c.syncTicks
}

// spend does as much of what is left as a seat can, and reports whether that was all.
func spend(left, capacity *uint32) bool {
	done := min(*left, *capacity)
	*left -= done
	*capacity -= done
	return *left == 0
}

func (c *cell) work() {
	for ; c.committed < c.proposed() && c.after(c.committed).committedAt <= c.now; c.committed++ {
		c.gate.Release(c.after(c.committed).bundles)
	}
	for capacity := c.capacity; c.capacity > 0 && c.executed < c.committed && spend(&c.after(c.executed).left, &capacity); c.executed++ {
		c.after(c.executed).voteAt = c.synced(c.now + c.latency)
	}
	for ; c.settled < c.executed && c.after(c.settled).voteAt <= c.now; c.settled++ {
		r := c.after(c.settled)
		c.longestWait = max(c.longestWait, c.now-r.committedAt)
		r.dueAt = c.now + (c.now - r.committedAt)
	}
	for ; c.answered < c.settled && c.after(c.answered).voteAt+c.answerDelay <= c.now; c.answered++ {
		for _, bundle := range c.after(c.answered).bundles {
			c.answer(bundle, true)
		}
	}
	for capacity := c.thirdCapacity; c.thirdDone < c.committed && spend(&c.after(c.thirdDone).thirdLeft, &capacity); {
		c.thirdDone++
	}
	if c.thirdCapacity == 0 {
		c.thirdDone = c.committed
	}
	for ; c.pruned < min(c.answered, c.thirdDone); c.pruned++ {
		c.rounds = c.rounds[1:]
	}
}

func (c *cell) lag() node.Ticks {
	if c.thirdDone >= c.settled {
		return c.slowestLag
	}
	return max(c.now-c.after(c.thirdDone).dueAt, c.slowestLag)
}

func (c *cell) tick() {
	c.longestLag = max(c.longestLag, c.lag())
	progress := Progress{
		Proposed: uint64(c.proposed()), Committed: uint64(c.committed), Settled: uint64(c.settled),
		OldestOmission: c.lag(), Standbys: c.storeLag, Shorthanded: c.shorthanded, Overtaxed: c.twoLag || c.successorTrails, Holders: c.holders, Now: c.clock,
	}
	for _, bundle := range c.gate.Tick(c.backlogs(), progress) {
		c.calls[bundle] = slices.DeleteFunc(c.calls[bundle], c.triesAgain)
		c.answer(bundle, false)
	}
	if c.now%viewTicks == 0 {
		c.views = append(c.views, sentView{&wire.View{Term: c.term, RatedLoad: c.rating, Budget: c.gate.Budget()}, c.now})
	}
	for ; len(c.views) > 0 && c.views[0].at+c.viewDelay <= c.now; c.views = c.views[1:] {
		for _, g := range c.gateways {
			g.See(c.views[0].View, "")
		}
	}
	for i, g := range c.gateways {
		if demand := g.Tick().GetDemand(); demand != nil {
			if c.users == nil {
				demand.Calls = demand.Weight / weightPerCall
			}
			c.gate.Hear(string(rune('0'+i)), demand)
		}
	}
}

// elect gives the cell a new leader, which finds the old one's rounds in its log and its queue.
func (c *cell) elect() {
	old := c.gate
	c.gate = NewGate(int(c.rating))
	c.gate.ordered, c.gate.unreleased = old.unreleased, old.unreleased
	for _, bundle := range old.Drain() {
		c.gate.Admit(bundle)
	}
	c.term++
}

func expectShare(t *testing.T, what string, weight, capacity uint32, least, most float64) {
	t.Helper()
	share := float64(weight) / float64(capacity) / float64(long)
	if share < least || share > most {
		t.Errorf("%s got %.2f of the capacity; want %.2f to %.2f", what, share, least, most)
	}
}

func expectNoRefusals(t *testing.T, o outcome) {
	t.Helper()
	if len(o.refused) > 0 {
		t.Errorf("refused %v, and did %v", o.refused, o.done)
	}
}
