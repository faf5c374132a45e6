package admission

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// ratedLoad is 1,000 units of cost a tick, in requests of costPerCall.
const (
	ratedLoad   = 80_000
	costPerCall = 2.5
)

// cell is a gate before seats that do so much cost a tick, each bundle once it has waited for the disks.
type cell struct {
	gate     *Gate
	charges  Charges
	now      node.Ticks
	capacity uint32
	latency  node.Ticks
	queue    backlog
	// The third seat does thirdCapacity a tick, or else keeps up. Whatever it does, it seems slowestLag behind.
	thirdCapacity uint32
	third         backlog
	slowestLag    node.Ticks
	storeLag      uint64
	shorthanded   bool
	// dueAt is when the judge wants the third seat's vote on what was ordered in some tick.
	dueAt map[node.Ticks]node.Ticks
	// clock is the leader's, on which a tick takes tickLength.
	clock, tickLength time.Duration
	// names says whose each waiting bundle is.
	names map[*wire.Bundle]string
}

type backlog []queued

type queued struct {
	at   node.Ticks
	left uint32
}

func (b backlog) at(now node.Ticks) (sum Backlog) {
	for _, q := range b {
		sum.Age = max(sum.Age, now-q.at)
		sum.Cost += uint64(q.left)
	}
	return sum
}

// work does up to so much of the cost that was ordered by some time.
func (b *backlog) work(capacity uint32, orderedBy node.Ticks) {
	for capacity > 0 && len(*b) > 0 && (*b)[0].at <= orderedBy {
		done := min(capacity, (*b)[0].left)
		capacity -= done
		(*b)[0].left -= done
		if (*b)[0].left == 0 {
			*b = (*b)[1:]
		}
	}
}

// outcome is what became of the cost that each name offered, the longest that
// any waited at the two fastest seats, and the longest that the third owed a vote.
type outcome struct {
	admitted, refused       map[string]uint32
	longestWait, longestLag node.Ticks
}

func newCell(capacity uint32) *cell {
	return &cell{
		gate: NewGate(ratedLoad), capacity: capacity, tickLength: node.Tick,
		dueAt: map[node.Ticks]node.Ticks{}, names: map[*wire.Bundle]string{},
	}
}

func (c *cell) seats() Seats {
	second := c.queue.at(c.now)
	return Seats{Second: second, SlowestCost: max(second.Cost, c.third.at(c.now).Cost)}
}

// offer is a name's cost in every tick. The name "renewals" is urgent.
type offer struct {
	name string
	cost uint32
}

func (c *cell) run(ticks node.Ticks, offers ...offer) outcome {
	o := outcome{admitted: map[string]uint32{}, refused: map[string]uint32{}}
	for range ticks {
		for _, offered := range offers {
			c.submit(offered, o)
		}
		c.order(o)
		before := c.queue
		c.queue.work(c.capacity, c.now-c.latency)
		for _, settled := range before[:len(before)-len(c.queue)] {
			c.dueAt[settled.at] = c.now + (c.now - settled.at)
		}
		c.third.work(c.thirdCapacity, c.now-c.latency)
		c.now++
		c.clock += c.tickLength
		c.charges.Tick()
		wait := c.queue.at(c.now).Age
		lag := max(c.debt(), c.slowestLag)
		for _, bundle := range c.gate.Tick(c.seats(), Pool{OldestOmission: lag, SlowestStore: c.storeLag, Shorthanded: c.shorthanded, Now: c.clock}) {
			c.refuse(bundle, o)
		}
		o.longestWait = max(o.longestWait, wait)
		o.longestLag = max(o.longestLag, lag)
	}
	return o
}

func (c *cell) debt() node.Ticks {
	if len(c.third) == 0 || c.dueAt[c.third[0].at] == 0 {
		return 0
	}
	return c.now - c.dueAt[c.third[0].at]
}

func (c *cell) submit(offered offer, o outcome) {
	charge, _ := c.charges.Add(offered.name, offered.cost)
	calls := uint32(float64(offered.cost) / costPerCall)
	bundle := &wire.Bundle{Cost: offered.cost, Count: calls, Charge: charge, Urgent: offered.name == "renewals"}
	c.names[bundle] = offered.name
	admitted := c.gate.Admit(bundle, c.seats())
	if !admitted {
		c.refuse(bundle, o)
	}
}

func (c *cell) refuse(bundle *wire.Bundle, o outcome) {
	c.charges.Refund(c.names[bundle], bundle.Cost)
	o.refused[c.names[bundle]] += bundle.Cost
	delete(c.names, bundle)
}

func (c *cell) order(o outcome) {
	for bundle := c.gate.Next(c.seats()); bundle != nil; bundle = c.gate.Next(c.seats()) {
		c.gate.Order(c.seats())
		c.gate.Release([]*wire.Bundle{bundle})
		c.queue = append(c.queue, queued{c.now, bundle.Cost})
		if c.thirdCapacity > 0 {
			c.third = append(c.third, queued{c.now, bundle.Cost})
		}
		o.admitted[c.names[bundle]] += bundle.Cost
		delete(c.names, bundle)
	}
}

const long = 10 * node.Second

func expectShare(t *testing.T, what string, cost, capacity uint32, least, most float64) {
	t.Helper()
	share := float64(cost) / float64(capacity) / float64(long)
	if share < least || share > most {
		t.Errorf("%s got %.2f of the capacity; want %.2f to %.2f", what, share, least, most)
	}
}

func TestAnOverloadedCellIsKeptBusyWithAShortQueue(t *testing.T) {
	for _, capacity := range []uint32{20, 100, 800} {
		for _, latency := range []node.Ticks{0, node.Tenth, 4 * node.Tenth} {
			c := newCell(capacity)
			c.latency = latency
			c.run(long, offer{"a", capacity / 10})
			c.run(long, offer{"a", 2 * capacity})
			o := c.run(long, offer{"a", 2 * capacity})
			expectShare(t, fmt.Sprintf("with a capacity of %d and a latency of %d, the load", capacity, latency), o.admitted["a"], capacity, 0.95, 1.05)
			if o.longestWait > latency+2*shedWait {
				t.Errorf("with a capacity of %d and a latency of %d, work waited %d ticks", capacity, latency, o.longestWait)
			}
		}
	}
}

func TestRefusalsEndWithTheOverloadEvenIfTheDisksHaveBecomeSlow(t *testing.T) {
	c := newCell(200)
	c.run(long, offer{"a", 400})
	c.latency = 4 * node.Tenth
	c.run(2*long, offer{"a", 100})
	o := c.run(long, offer{"a", 100})
	if o.refused["a"] > 0 {
		t.Errorf("a cost of %d was refused at half the capacity", o.refused["a"])
	}
}

func TestAPauseAtTheRatedLoadRefusesNothing(t *testing.T) {
	c := newCell(0)
	for range 10 {
		c.capacity = 0
		paused := c.run(3*node.Tenth, offer{"a", 1000})
		c.capacity = 1500
		after := c.run(2*node.Second, offer{"a", 1000})
		if paused.refused["a"]+after.refused["a"] > 0 {
			t.Fatal("work was refused")
		}
	}
}

func TestTheHeaviestNamesShareWhatTheOthersLeave(t *testing.T) {
	c := newCell(100)
	offers := []offer{{"huge", 200}, {"large", 90}, {"small", 10}, {"renewals", 5}}
	first := c.run(long, offers...)
	o := c.run(long, offers...)
	if first.refused["renewals"]+o.refused["renewals"]+o.refused["small"] > 0 {
		t.Errorf("refused at first: %v; and later: %v", first.refused, o.refused)
	}
	expectShare(t, "huge", o.admitted["huge"], 100, 0.25, 0.6)
	expectShare(t, "large", o.admitted["large"], 100, 0.25, 0.6)
}

func TestRenewalsAreShedLastEvenIfTheyAreHeavy(t *testing.T) {
	c := newCell(100)
	c.run(long, offer{"a", 100}, offer{"renewals", 80})
	o := c.run(long, offer{"a", 100}, offer{"renewals", 80})
	if o.refused["renewals"] > 0 {
		t.Errorf("refused: %v", o.refused)
	}
}

// behindTicks is the lag at which the judge names a challenger.
const behindTicks = node.Second / 2

// trailing is a lag that the judge allows for good.
const trailing = 3 * node.Tenth

func TestAFullCellGoesAtThePaceOfItsSlowestSeat(t *testing.T) {
	for _, seats := range []struct{ second, third, offered uint32 }{
		{3000, 1500, 4000}, {2000, 1100, 4000}, {1200, 1100, 2400}, {3000, 1500, 1800},
		{500, 400, 1000}, {500, 250, 5000}, {500, 200, 900}, {50, 25, 250},
	} {
		c := newCell(seats.second)
		c.thirdCapacity = seats.third
		c.run(long, offer{"a", seats.third / 2})
		c.run(long, offer{"a", seats.offered})
		for range 6 {
			o := c.run(long, offer{"a", seats.offered})
			expectShare(t, fmt.Sprintf("with %v, the load", seats), o.admitted["a"], seats.third, 0.9, 1.05)
			if o.longestLag >= behindTicks {
				t.Errorf("with %v, the slowest was %d ticks behind", seats, o.longestLag)
			}
		}
	}
}

// The judge lets a full cell overtake a holder that has been behind for 2.5 s. Real seats are less steady than these, so half of that must do.
func TestTheStartOfAnOverloadLeavesASlowerSeatLittleBehind(t *testing.T) {
	for _, seats := range []struct{ second, third, offered uint32 }{{333, 166, 666}, {333, 150, 666}, {600, 300, 1200}, {50, 25, 250}} {
		c := newCell(seats.second)
		c.thirdCapacity = seats.third
		c.latency = 2
		c.run(long, offer{"a", seats.third / 10})
		var behind node.Ticks
		for range long {
			if c.run(1, offer{"a", seats.offered}).longestLag >= behindTicks {
				behind++
			}
		}
		if behind > 5*node.Second/4 {
			t.Errorf("with %v, the slowest was behind for %v", seats, behind.Duration())
		}
	}
}

// The loan outlasts the race that then finds a faster variant.
func TestASeatThatCannotDoTheRatingIsWaitedForAWhile(t *testing.T) {
	c := newCell(1500)
	c.thirdCapacity = 600
	c.run(long, offer{"a", 500})
	c.run(3*node.Second, offer{"a", 3000})
	o := c.run(long+long/2, offer{"a", 3000})
	if o.longestLag >= behindTicks {
		t.Errorf("it was %d ticks behind", o.longestLag)
	}
}

// Nothing else shows that the third seat is not a liar.
func TestAStarvedLeaderWaitsForASeatAtAnyLoad(t *testing.T) {
	c := newCell(500)
	c.thirdCapacity = 30
	c.tickLength = 2 * node.Tick
	c.run(long, offer{"a", 10})
	o := c.run(3*long, offer{"a", 100})
	expectShare(t, "the load", o.admitted["a"]/3, 30, 0.9, 1.05)
	if o.longestLag >= behindTicks {
		t.Errorf("it was %d ticks behind", o.longestLag)
	}
}

func TestRenewalsUseUpTheFloorOfAStarvedCell(t *testing.T) {
	c := newCell(500)
	c.thirdCapacity = 8
	c.tickLength = 2 * node.Tick
	c.run(long, offer{"a", 3})
	o := c.run(3*long, offer{"a", 100}, offer{"renewals", 5})
	if o.longestLag >= behindTicks || o.refused["renewals"] > 0 || o.admitted["a"] == 0 {
		t.Errorf("it was %d ticks behind, with %v refused and %v admitted", o.longestLag, o.refused, o.admitted)
	}
}

func TestALiarCannotThrottleACellWhoseLeaderIsMerelyBusy(t *testing.T) {
	c := newCell(1500)
	c.tickLength = 8 * node.Tick / 5
	c.slowestLag = trailing
	expectNoRefusals(t, c.run(long, offer{"a", 600}))
}

func TestAPauseOfTheLeaderIsNoStarvation(t *testing.T) {
	c := newCell(1500)
	c.slowestLag = trailing
	for range 10 {
		c.clock += 2 * time.Second
		expectNoRefusals(t, c.run(node.Second, offer{"a", 1000}))
	}
}

func TestALoadJustUnderTheSlowestSeatsPaceIsNotRefused(t *testing.T) {
	c := newCell(3000)
	c.thirdCapacity = 1500
	c.run(long, offer{"a", 4000})
	c.run(long, offer{"a", 1450})
	expectNoRefusals(t, c.run(long, offer{"a", 1450}))
}

func TestAFloodWaitsAtTheLeaderWhileThePaceIsUnknown(t *testing.T) {
	c := newCell(50)
	o := c.run(long, offer{"a", 1000})
	if o.longestWait > HeavyWait {
		t.Errorf("work waited %d ticks at the seats", o.longestWait)
	}
}

func TestABurstOfCostlyRequestsIsNotRefusedOnAGuess(t *testing.T) {
	c := newCell(100_000)
	c.run(long, offer{"a", 10})
	burst := slices.Repeat([]offer{{"a", 500}}, 2000)
	expectNoRefusals(t, c.run(1, burst...))
	expectNoRefusals(t, c.run(long, offer{"a", 10}))
}

func expectNoRefusals(t *testing.T, o outcome) {
	t.Helper()
	if len(o.refused) > 0 {
		t.Errorf("refused %v, and admitted %v", o.refused, o.admitted)
	}
}

// trailers are the ways in which a liar can have the cell wait for it.
var trailers = map[string]func(*cell){
	"it owes":        func(c *cell) { c.slowestLag = trailing },
	"it crawls":      func(c *cell) { c.thirdCapacity = 900 },
	"its store lags": func(c *cell) { c.storeLag = 100 },
}

func TestALiarCannotThrottleALoadWithinTheRating(t *testing.T) {
	for name, trail := range trailers {
		t.Run(name, func(t *testing.T) {
			c := newCell(1100)
			trail(c)
			expectNoRefusals(t, c.run(3*long, offer{"a", 1000}))
		})
	}
}

func TestTheRatedLoadDoesNotPayForAnEarlierExcess(t *testing.T) {
	for gap := node.Second; gap <= 3*node.Second; gap += node.Second / 2 {
		c := newCell(2500)
		c.run(long, offer{"fill", 2400})
		c.run(node.Second / 2)
		c.run(gap-node.Second/2, offer{"a", 1000})
		c.slowestLag = trailing
		expectNoRefusals(t, c.run(long, offer{"a", 1000}))
	}
}

func TestALiarCannotProlongTheRefusalsOfAnOverload(t *testing.T) {
	c := newCell(1500)
	c.run(long, offer{"a", 3000})
	c.slowestLag = trailing
	c.run(node.Second, offer{"a", 3000})
	c.run(3*node.Second, offer{"a", 1000})
	expectNoRefusals(t, c.run(long, offer{"a", 1000}))
}

func TestALiarCannotHoldAFullCellBelowItsRatingForLong(t *testing.T) {
	for name, trail := range trailers {
		t.Run(name, func(t *testing.T) {
			c := newCell(1200)
			c.run(long, offer{"a", 2000})
			trail(c)
			expectShare(t, "at first the load, of its rating,", c.run(long, offer{"a", 2000}).admitted["a"], 1000, 0.25, 1.1)
			c.run(long, offer{"a", 2000})
			if c.thirdCapacity > 0 {
				// The loan is one of work, so it lasts longer for a seat that falls only a tenth short.
				c.run(8*long, offer{"a", 2000})
			}
			expectShare(t, "later the load, of its rating,", c.run(long, offer{"a", 2000}).admitted["a"], 1000, 0.98, 1.1)
		})
	}
}

func TestALiarRenewsItsLoanOnlyByLettingTheCellDoMore(t *testing.T) {
	c := newCell(1200)
	c.slowestLag = trailing
	c.run(2*long, offer{"a", 2000})
	var admitted uint32
	for range 5 {
		c.slowestLag = 0
		admitted += c.run(long/10, offer{"a", 2000}).admitted["a"]
		c.slowestLag = trailing
		admitted += c.run(long/10, offer{"a", 2000}).admitted["a"]
	}
	expectShare(t, "the load, of its rating,", admitted, 1000, 0.98, 1.2)
}

func TestALiarAndAFloodTogetherRefuseNoBystander(t *testing.T) {
	c := newCell(1500)
	offers := []offer{{"flood", 3000}, {"bystander", 50}, {"renewals", 50}}
	c.slowestLag = trailing
	o := c.run(3*long, offers...)
	delete(o.refused, "flood")
	expectNoRefusals(t, o)
}

func TestALiarHoldsAStarvedCellToAQuarterAtWorst(t *testing.T) {
	c := newCell(500)
	c.run(long, offer{"a", 900})
	c.slowestLag = trailing
	c.run(2*long, offer{"a", 900})
	expectShare(t, "the load", c.run(long, offer{"a", 900}).admitted["a"], 500, 0.24, 1)
	c.capacity = 1500
	c.run(2*long, offer{"a", 900})
	expectNoRefusals(t, c.run(long, offer{"a", 900}))
}

// The queue neither grows nor drains, as when every client waits for its answers.
func TestACellCanBeFullWithoutRefusing(t *testing.T) {
	c := newCell(500)
	c.run(node.Second, offer{"a", 100})
	c.run(node.Tenth*3, offer{"a", 1000})
	c.slowestLag = trailing
	o := c.run(long, offer{"a", 500})
	if o.refused["a"] == 0 {
		t.Error("no room was left for the slowest seat")
	}
}

func TestASeatThatKeepsTrailingCannotProlongTheRefusalsOnceTheOthersCanDoTheRating(t *testing.T) {
	c := newCell(500)
	c.run(long, offer{"a", 900})
	c.capacity = 1100
	var last outcome
	for range 5 {
		c.slowestLag = 0
		c.run(1, offer{"a", 450})
		c.slowestLag = trailing
		last = c.run(long, offer{"a", 450})
	}
	expectNoRefusals(t, last)
}

func TestQuietNamesAreForgotten(t *testing.T) {
	c := newCell(100)
	c.run(node.Second, offer{"a", 50})
	c.run(2 * long)
	if len(c.charges.byName) > 0 {
		t.Errorf("still charged: %v", c.charges.byName)
	}
}

func TestAFloodThatHasEndedDoesNotMakeTheNextLookLight(t *testing.T) {
	c := newCell(1000)
	c.run(long, offer{"fill", 900})
	c.run(node.Second, offer{"fill", 3})
	c.capacity = 20
	o := c.run(long, offer{"flood", 60}, offer{"small", 3})
	delete(o.refused, "flood")
	expectNoRefusals(t, o)
}

// Once the liar lags, the second-fastest seat is a distant one, so work waits longer though nobody is busy.
func TestALiarCannotMakeADistantSeatLookLikeAFullCell(t *testing.T) {
	c := newCell(1500)
	c.latency = 2
	c.run(long, offer{"a", 900})
	c.latency = 2 * node.Tenth
	c.slowestLag = 4 * node.Tenth
	c.run(long, offer{"a", 900})
	expectNoRefusals(t, c.run(long, offer{"a", 900}))
}

// With an honest seat hung, the second-fastest is the liar itself, which lags just under the limit.
func TestALiarBesideAHungSeatCannotMakeTheCellFallShort(t *testing.T) {
	c := newCell(1500)
	c.latency = 2
	c.run(long, offer{"a", 600})
	c.latency = 4 * node.Tenth
	c.slowestLag = behindTicks
	c.shorthanded = true
	expectNoRefusals(t, c.run(3*node.Second, offer{"a", 600}))
}

// The seats just keep up with the rated load, behind the queue that a fault has left.
func TestAStandingQueueAtTheRatedLoadRefusesNothing(t *testing.T) {
	c := newCell(900)
	c.run(long, offer{"a", 900})
	c.run(node.Tenth*3, offer{"a", 1800})
	c.slowestLag = trailing
	expectNoRefusals(t, c.run(long, offer{"a", 900}))
}

// On a shared disk every seat crawls for a moment now and then, and a standby takes a while to get over it.
func TestAShortStallAtTheRatedLoadRefusesNothing(t *testing.T) {
	c := newCell(1300)
	rated := offer{"load", 1000}
	c.run(long, rated)
	c.capacity = 200
	c.storeLag = trailStoreLag + 1
	expectNoRefusals(t, c.run(45*node.Tenth/10, rated))
	c.capacity = 1300
	expectNoRefusals(t, c.run(long, rated))
}

// The seats that crawl have shown that they can do the load, so a liar's arrears are no reason to doubt that sooner.
func TestALiarCannotHaveTheRatedLoadRefusedForAShortStall(t *testing.T) {
	for stall := 3 * node.Tenth; stall <= 8*node.Tenth; stall += node.Tenth {
		c := newCell(1500)
		c.latency = 2
		c.thirdCapacity = 1200
		rated := offer{"load", 1000}
		c.run(long, rated)
		c.capacity = 200
		c.thirdCapacity = 1
		expectNoRefusals(t, c.run(stall, rated))
		c.capacity = 1500
		c.thirdCapacity = 1000
		expectNoRefusals(t, c.run(long, rated))
	}
}

// A longer stall is rightly refused for, and leaves the pace at a tenth of the truth.
func TestRefusalsEndWithTheStallThatCausedThem(t *testing.T) {
	c := newCell(1500)
	c.latency = 3
	rated := offer{"load", 1000}
	c.run(long, rated)
	c.capacity = 100
	c.run(12*node.Tenth, rated)
	c.capacity = 1500
	c.run(node.Second, rated)
	expectNoRefusals(t, c.run(long, rated))
}
