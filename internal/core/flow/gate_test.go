package flow

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

func TestAnOverloadedCellIsKeptBusyWithAShortQueue(t *testing.T) {
	for _, capacity := range []uint32{20, 100, 800} {
		for _, latency := range []node.Ticks{0, node.Tenth, 4 * node.Tenth} {
			c := newCell(capacity)
			c.latency = latency
			c.run(long, load(capacity/10))
			c.run(long, load(2*capacity))
			o := c.run(long, load(2*capacity))
			expectShare(t, fmt.Sprintf("with a capacity of %d and a latency of %d, the load", capacity, latency), o.done["a"], capacity, 0.95, 1.05)
			if o.longestWait > latency+2*node.Tenth {
				t.Errorf("with a capacity of %d and a latency of %d, work waited %d ticks", capacity, latency, o.longestWait)
			}
		}
	}
}

func TestRefusalsEndWithTheOverloadEvenIfTheDisksHaveBecomeSlow(t *testing.T) {
	c := newCell(200)
	c.run(long, load(400))
	c.latency = 4 * node.Tenth
	c.run(2*long, load(100))
	o := c.run(long, load(100))
	if o.refused["a"] > 0 {
		t.Errorf("a cost of %d was refused at half the capacity", o.refused["a"])
	}
}

func TestAPauseAtTheRatedLoadRefusesNothing(t *testing.T) {
	c := newCell(0)
	for range 10 {
		c.capacity = 0
		paused := c.run(3*node.Tenth, load(1000))
		c.capacity = 1500
		after := c.run(2*node.Second, load(1000))
		if paused.refused["a"]+after.refused["a"] > 0 {
			t.Fatal("work was refused")
		}
	}
}

func TestTheHeaviestNamesShareWhatTheOthersLeave(t *testing.T) {
	c := newCell(100)
	offers := []offer{{"huge", 200, 0}, {"large", 90, 0}, {"small", 10, 0}, {"renewals", 5, 0}}
	first := c.run(long, offers...)
	o := c.run(long, offers...)
	if first.refused["renewals"]+o.refused["renewals"]+o.refused["small"] > 0 {
		t.Errorf("refused at first: %v; and later: %v", first.refused, o.refused)
	}
	expectShare(t, "huge", o.done["huge"], 100, 0.25, 0.6)
	expectShare(t, "large", o.done["large"], 100, 0.25, 0.6)
}

func TestRenewalsAreShedLastEvenIfTheyAreHeavy(t *testing.T) {
	c := newCell(100)
	c.run(long, load(100), offer{"renewals", 80, 0})
	o := c.run(long, load(100), offer{"renewals", 80, 0})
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
		c.run(long, load(seats.third/2))
		c.run(long, load(seats.offered))
		for range 6 {
			o := c.run(long, load(seats.offered))
			expectShare(t, fmt.Sprintf("with %v, the load", seats), o.done["a"], seats.third, 0.9, 1.05)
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
		c.run(long, load(seats.third/10))
		var behind node.Ticks
		for range long {
			if c.run(1, load(seats.offered)).longestLag >= behindTicks {
				behind++
			}
		}
		if behind > 5*node.Second/4 {
			t.Errorf("with %v, the slowest was behind for %v", seats, behind.Duration())
		}
	}
}

func TestASeatThatCannotDoTheRatingIsWaitedForIfNoneCanDoBetter(t *testing.T) {
	c := newCell(1500)
	c.thirdCapacity = 600
	c.run(long, load(500))
	c.run(node.Second, load(3000))
	c.twoLag = true
	c.run(3*node.Second, load(3000))
	o := c.run(long+long/2, load(3000))
	if o.longestLag >= behindTicks {
		t.Errorf("it was %d ticks behind", o.longestLag)
	}
}

// One slow machine can have both. The seats' capacity and the load are for one of the leader's long ticks.
func TestASlowLeaderAndASlowSeatCostNoRefusal(t *testing.T) {
	for _, stretch := range []uint32{2, 5, 11} {
		c := newCell(1500 * stretch)
		c.thirdCapacity, c.tickLength = 70*stretch, time.Duration(stretch)*node.Tick
		expectNoRefusals(t, c.run(long/node.Ticks(stretch), load(900*stretch)))
	}
}

// A gateway gives up after 2 s by its own ticks, and the outcome is then unknown.
func TestASlowLeaderRefusesByTheClock(t *testing.T) {
	const tickLength = 11 * node.Tick
	g := NewGate(ratedLoad)
	now := time.Hour
	g.Tick(Backlogs{}, Progress{Now: now})
	// It has only just come, though the last tick was long ago.
	now += time.Minute
	admittedAt := now
	g.Admit(&wire.Bundle{Count: 1, Cost: 1})
	for len(g.Tick(Backlogs{}, Progress{Now: now})) == 0 {
		now += tickLength
	}
	if waited := now - admittedAt; waited < MaxWait.Duration() || waited > MaxWait.Duration()+tickLength {
		t.Errorf("it was refused after %v", waited)
	}
}

func TestRenewalsCountAgainstThePaceOfAStarvedCell(t *testing.T) {
	c := newCell(40)
	c.thirdCapacity = 20
	c.run(long, load(3))
	offers := []offer{load(100), {"renewals", 10, 0}}
	first := c.run(long, offers...)
	o := c.run(3*long, offers...)
	if o.longestLag >= behindTicks || first.refused["renewals"]+o.refused["renewals"] > 0 || o.done["a"] == 0 {
		t.Errorf("it was %d ticks behind, with %v refused and %v done", o.longestLag, o.refused, o.done)
	}
}

func TestALiarCannotThrottleACellWhoseLeaderIsMerelyBusy(t *testing.T) {
	c := newCell(1500)
	c.tickLength = 8 * node.Tick / 5
	c.slowestLag = trailing
	expectNoRefusals(t, c.run(long, load(600)))
}

func TestAPauseOfTheLeaderIsNoStarvation(t *testing.T) {
	c := newCell(1500)
	c.slowestLag = trailing
	for range 10 {
		c.clock += 2 * time.Second
		expectNoRefusals(t, c.run(node.Second, load(1000)))
	}
}

func TestALoadJustUnderTheSlowestSeatsPaceIsNotRefused(t *testing.T) {
	c := newCell(3000)
	c.thirdCapacity = 1500
	c.run(long, load(4000))
	c.run(long, load(1450))
	expectNoRefusals(t, c.run(long, load(1450)))
}

func TestAFloodWaitsAtTheLeaderWhileThePaceIsUnknown(t *testing.T) {
	c := newCell(50)
	o := c.run(long, load(1000))
	if o.longestWait > 7*node.Tenth {
		t.Errorf("work waited %d ticks at the seats", o.longestWait)
	}
}

func TestABurstOfCostlyRequestsIsNotRefusedOnAGuess(t *testing.T) {
	c := newCell(100_000)
	c.run(long, load(10))
	burst := slices.Repeat([]offer{{"a", 500, 0}}, 2000)
	expectNoRefusals(t, c.run(1, burst...))
	expectNoRefusals(t, c.run(long, load(10)))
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
			expectNoRefusals(t, c.run(3*long, load(1000)))
		})
	}
}

func TestTheRatedLoadDoesNotPayForAnEarlierExcess(t *testing.T) {
	for gap := node.Second; gap <= 3*node.Second; gap += node.Second / 2 {
		c := newCell(2500)
		c.run(long, offer{"fill", 2400, 0})
		c.run(node.Second / 2)
		c.run(gap-node.Second/2, load(1000))
		c.slowestLag = trailing
		expectNoRefusals(t, c.run(long, load(1000)))
	}
}

func TestALiarCannotProlongTheRefusalsOfAnOverload(t *testing.T) {
	c := newCell(1500)
	c.run(long, load(3000))
	c.slowestLag = trailing
	c.run(node.Second, load(3000))
	c.run(3*node.Second, load(1000))
	expectNoRefusals(t, c.run(long, load(1000)))
}

func TestOneLaggardNeverHoldsAFullCellBelowItsRating(t *testing.T) {
	for name, trail := range trailers {
		c := newCell(5000)
		c.run(long, load(1400))
		trail(c)
		for second := range 20 {
			if done := c.run(node.Second, load(1400)).done["a"]; done < 980*uint32(node.Second) {
				t.Errorf("when %s, second %d did %d", name, second, done)
			}
		}
	}
}

func TestTheGateSaysWhichRuleHoldsWorkBack(t *testing.T) {
	for rule, scene := range map[Rule]func(*cell) uint32{
		NoRule:          func(c *cell) uint32 { c.slowestLag = trailing; return 900 },
		BySeats:         func(*cell) uint32 { return 3000 },
		ByCommits:       func(c *cell) uint32 { c.commitTicks = 2 * maxDelay; return 3000 },
		ByRating:        func(c *cell) uint32 { c.slowestLag = trailing; return 3000 },
		ByStandbys:      func(c *cell) uint32 { c.storeLag = trailStoreLag + 1; return 3000 },
		ByShortfall:     func(c *cell) uint32 { c.capacity, c.thirdCapacity = 500, 300; return 900 },
		ByOvertaxedSeat: func(c *cell) uint32 { c.thirdCapacity, c.twoLag = 600, true; return 900 },
	} {
		c := newCell(1500)
		offered := load(scene(c))
		c.run(long, offered)
		var ticks node.Ticks
		for range long {
			if c.run(1, offered); c.gate.Rule() == rule {
				ticks++
			}
		}
		if ticks < long/2 {
			t.Errorf("it said %q for %v of %v", rule, ticks.Duration(), long.Duration())
		}
	}
}

func TestALiarCannotHoldAFullCellBelowItsRatingForLong(t *testing.T) {
	for name, trail := range trailers {
		t.Run(name, func(t *testing.T) {
			c := newCell(1200)
			c.run(long, load(2000))
			trail(c)
			expectShare(t, "at first the load, of its rating,", c.run(long, load(2000)).done["a"], 1000, 0.25, 1.1)
			c.run(long, load(2000))
			if c.thirdCapacity > 0 {
				// The loan is one of work, so it lasts longer for a seat that falls only a tenth short.
				c.run(8*long, load(2000))
			}
			expectShare(t, "later the load, of its rating,", c.run(long, load(2000)).done["a"], 1000, 0.98, 1.1)
		})
	}
}

func TestALiarRenewsItsLoanOnlyByLettingTheCellDoMore(t *testing.T) {
	c := newCell(1200)
	c.slowestLag = trailing
	c.run(2*long, load(2000))
	var done uint32
	for range 5 {
		c.slowestLag = 0
		done += c.run(long/10, load(2000)).done["a"]
		c.slowestLag = trailing
		done += c.run(long/10, load(2000)).done["a"]
	}
	expectShare(t, "the load, of its rating,", done, 1000, 0.98, 1.2)
}

func TestALiarAndAFloodTogetherRefuseNoBystander(t *testing.T) {
	c := newCell(1500)
	offers := []offer{{"flood", 3000, 0}, {"bystander", 50, 0}, {"renewals", 50, 0}}
	c.slowestLag = trailing
	o := c.run(3*long, offers...)
	delete(o.refused, "flood")
	expectNoRefusals(t, o)
}

func TestALiarHoldsAStarvedCellToAQuarterAtWorst(t *testing.T) {
	c := newCell(500)
	c.run(long, load(900))
	c.slowestLag = trailing
	c.run(2*long, load(900))
	expectShare(t, "the load", c.run(long, load(900)).done["a"], 500, 0.24, 1)
	c.capacity = 1500
	c.run(2*long, load(900))
	expectNoRefusals(t, c.run(long, load(900)))
}

// The queue neither grows nor drains, as when every client waits for its answers.
func TestACellCanBeFullWithoutRefusing(t *testing.T) {
	c := newCell(500)
	c.run(node.Second, load(100))
	c.run(node.Tenth*3, load(1000))
	c.slowestLag = trailing
	o := c.run(long, load(500))
	if o.refused["a"] == 0 {
		t.Error("no room was left for the slowest seat")
	}
}

func TestASeatThatKeepsTrailingCannotProlongTheRefusalsOnceTheOthersCanDoTheRating(t *testing.T) {
	c := newCell(500)
	c.run(long, load(900))
	c.capacity = 1100
	var last outcome
	for range 5 {
		c.slowestLag = 0
		c.run(1, load(450))
		c.slowestLag = trailing
		last = c.run(long, load(450))
	}
	expectNoRefusals(t, last)
}

func TestAFloodThatHasEndedDoesNotMakeTheNextLookLight(t *testing.T) {
	c := newCell(1000)
	c.run(long, offer{"fill", 900, 0})
	c.run(node.Second, offer{"fill", 3, 0})
	c.capacity = 20
	o := c.run(long, offer{"flood", 60, 0}, offer{"small", 3, 0})
	delete(o.refused, "flood")
	expectNoRefusals(t, o)
}

// Once the liar lags, the second-fastest seat is a distant one, so work waits longer though nobody is busy.
func TestALiarCannotMakeADistantSeatLookLikeAFullCell(t *testing.T) {
	c := newCell(1500)
	c.latency = 2
	c.run(long, load(900))
	c.latency = 2 * node.Tenth
	c.slowestLag = 4 * node.Tenth
	c.run(long, load(900))
	expectNoRefusals(t, c.run(long, load(900)))
}

// With an honest seat hung, the second-fastest is the liar itself, which lags just under the limit.
func TestALiarBesideAHungSeatCannotMakeTheCellFallShort(t *testing.T) {
	c := newCell(1500)
	c.latency = 2
	c.run(long, load(600))
	c.latency = 4 * node.Tenth
	c.slowestLag = behindTicks
	c.shorthanded = true
	expectNoRefusals(t, c.run(3*node.Second, load(600)))
}

// The seats just keep up with the rated load, behind the queue that a fault has left.
func TestAStandingQueueAtTheRatedLoadRefusesNothing(t *testing.T) {
	c := newCell(900)
	c.run(long, load(900))
	c.run(node.Tenth*3, load(1800))
	c.slowestLag = trailing
	expectNoRefusals(t, c.run(long, load(900)))
}

// On a shared disk every seat crawls for a moment now and then, and a standby takes a while to get over it.
func TestAShortStallAtTheRatedLoadRefusesNothing(t *testing.T) {
	c := newCell(1300)
	rated := offer{"load", 1000, 0}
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
		rated := offer{"load", 1000, 0}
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
	rated := offer{"load", 1000, 0}
	c.run(long, rated)
	c.capacity = 100
	c.run(12*node.Tenth, rated)
	c.capacity = 1500
	c.run(node.Second, rated)
	expectNoRefusals(t, c.run(long, rated))
}

// delays are the ways in which every answer comes 150 ms later or more, while the seats have as much time as before.
var delays = map[string]func(c *cell, by node.Ticks){
	"every sync":            func(c *cell, by node.Ticks) { c.syncTicks = by },
	"the seats' journals":   func(c *cell, by node.Ticks) { c.latency = 2 * by },
	"the leader's messages": func(c *cell, by node.Ticks) { c.commitTicks, c.latency, c.viewDelay = by, by, by },
	"one gateway's links":   func(c *cell, by node.Ticks) { c.answerDelay, c.viewDelay = by, by },
}

func TestAStepInLatencyRefusesNothing(t *testing.T) {
	for name, delay := range delays {
		for _, offered := range []uint32{10, 60, 250, 1000} {
			t.Run(fmt.Sprint(name, " at ", offered), func(t *testing.T) {
				c := newCell(1300)
				for phase := range node.Ticks(4) {
					delay(c, 0)
					expectNoRefusals(t, c.run(3*node.Second+7*phase, load(offered)))
					delay(c, 15*node.Tenth/10)
					expectNoRefusals(t, c.run(long/2, load(offered)))
				}
			})
		}
	}
}

func TestALoadThatBeginsOnSlowDisksIsNotRefused(t *testing.T) {
	c := newCell(1300)
	c.syncTicks = 15 * node.Tenth / 10
	c.run(long)
	expectNoRefusals(t, c.run(long, load(100)))
}

func TestALoadWithinTheCapacityHardlyWaitsAtItsStartOrAfterAnElection(t *testing.T) {
	c := newCell(3000)
	c.latency = 1
	for _, when := range []string{"at its start", "after an election"} {
		o := c.run(node.Second, load(2000))
		expectNoRefusals(t, o)
		if o.waited["a"] > node.Tenth {
			t.Errorf("%s it waited %v", when, o.waited["a"].Duration())
		}
		c.elect()
	}
}

func TestACellThatLosesAQuarterOfItsTimeCarriesItsRating(t *testing.T) {
	c := newCell(0)
	for period := range node.Ticks(100) {
		c.capacity = 0
		expectNoRefusals(t, c.run(1+period%20, load(1000)))
		c.capacity = 1450
		expectNoRefusals(t, c.run(3+3*(period%20), load(1000)))
	}
}

func TestGatewaysShareAFullCell(t *testing.T) {
	c := newCell(1500)
	offers := []offer{{"huge", 3000, 0}, {"large", 1200, 1}, {"small", 100, 2}, {"beside", 20, 0}}
	c.run(long, offers...)
	o := c.run(long, offers...)
	expectShare(t, "huge", o.done["huge"], 1500, 0.3, 0.6)
	expectShare(t, "large", o.done["large"], 1500, 0.3, 0.6)
	if o.refused["small"]+o.refused["beside"] > 0 || max(o.waited["small"], o.waited["beside"]) > 2*node.Tenth {
		t.Errorf("refused %v, with waits of %v ticks", o.refused, o.waited)
	}
}

func TestAnElectionDoesNotRenewALiarsLoan(t *testing.T) {
	c := newCell(1200)
	c.slowestLag = trailing
	c.run(2*long, load(2000))
	c.elect()
	expectShare(t, "the load, of its rating,", c.run(long, load(2000)).done["a"], 1000, 0.98, 1.2)
}

func TestWritesThatWaitForABackupKeepNoRenewalOut(t *testing.T) {
	c := newCell(1500)
	offers := []offer{load(800), {"renewals", 100, 0}}
	c.run(long, offers...)
	c.gate.PauseWrites()
	o := c.run(15*node.Tenth, offers...)
	if o.waited["renewals"] > node.Tenth || o.done["a"] > 2*800 {
		t.Errorf("did %v, with waits of %v ticks", o.done, o.waited)
	}
	expectNoRefusals(t, o)
}

func TestTheBudgetSaysHowMuchOfTheCapacityIsInUse(t *testing.T) {
	c := newCell(2000)
	for _, step := range []struct{ offered, least, most uint32 }{{500, 45, 50}, {4000, 100, 100}, {500, 23, 28}} {
		c.run(long, load(step.offered))
		if used := c.gate.Budget().UsedPercent; used < step.least || used > step.most {
			t.Errorf("offered %d, it says %d%%", step.offered, used)
		}
	}
}

// A window that has yet to grow is full, at a pace far below the rating.
func TestALiarCannotMakeADistantCellFallShortAfterAnElection(t *testing.T) {
	c := newCell(1500)
	c.commitTicks, c.latency = node.Tenth/2, node.Tenth/2
	c.storeLag = trailStoreLag + 1
	c.run(node.Second)
	for range 3 {
		expectNoRefusals(t, c.run(long, load(900)))
		c.elect()
	}
}

// Its challenger does no better, so no one variant is the cause.
func TestACellWithinItsRatingWaitsForASeatWhileTwoVariantsLag(t *testing.T) {
	c := newCell(1500)
	c.thirdCapacity = 600
	expectNoRefusals(t, c.run(3*node.Second, load(900)))
	c.twoLag = true
	c.run(long/2, load(900))
	o := c.run(long, load(900))
	expectShare(t, "the load", o.done["a"], 600, 0.9, 1.05)
	if o.longestLag >= behindTicks {
		t.Errorf("it was %d ticks behind", o.longestLag)
	}
	c.twoLag = false
	c.run(node.Second, load(900))
	expectNoRefusals(t, c.run(long, load(900)))
}

// The leader misses those ticks, but its clients go on.
func TestAMachineThatIsPausedAQuarterOfTheTimeIsNotOverItsRating(t *testing.T) {
	const paused = node.Second / 4
	c := newCell(2000)
	c.slowestLag = trailing
	for range 15 {
		c.clock += paused.Duration()
		expectNoRefusals(t, c.run(1, load(1000*uint32(paused))))
		expectNoRefusals(t, c.run(node.Second-paused-1, load(1000)))
		if c.gate.Waits() {
			t.Fatal("the cell waits for a liar")
		}
	}
}

// The leader orders writes and places reads at different moments, so each kind must get its share in one go.
func TestALongQueueOfBothKindsGivesEachItsShareOfTheWindowAtOnce(t *testing.T) {
	g := NewGate(120_000)
	const cost = 10
	for i := range 10 * int(g.room()) / cost {
		g.Admit(&wire.Bundle{Reads: i%2 == 0, Count: cost, Cost: cost})
	}
	for _, next := range []func(Backlogs) *wire.Bundle{g.NextWrite, g.NextRead} {
		var ordered float64
		for bundle := next(Backlogs{}); bundle != nil; bundle = next(Backlogs{}) {
			g.Order(bundle)
			ordered += cost
		}
		if math.Abs(ordered-g.room()/2) > 2*cost {
			t.Errorf("one kind got %v of a window of %v", ordered, g.room())
		}
	}
}

// The leader asks for one kind before the other, and the seats free room for a bundle or so at a time.
func TestHeavyBundlesOfOneKindDoNotKeepALightOneOfTheOtherOut(t *testing.T) {
	for _, floodReads := range []bool{true, false} {
		g := NewGate(120_000)
		first, second := g.NextRead, g.NextWrite
		if !floodReads {
			first, second = second, first
		}
		const heavy = 200
		seats := Backlogs{Second: uint64(g.room()) + heavy/2}
		order := func(next func(Backlogs) *wire.Bundle) (ordered bool) {
			for bundle := next(seats); bundle != nil; bundle = next(seats) {
				g.Order(bundle)
				g.Release([]*wire.Bundle{bundle})
				seats.Second += uint64(bundle.Cost)
				ordered = true
			}
			return ordered
		}
		g.Admit(&wire.Bundle{Reads: !floodReads, Count: 1, Cost: 2})
		for passed := 0; !order(second); passed++ {
			if passed == 100 {
				t.Errorf("a bundle still waits after %d later ones have been done (those are reads: %v)", passed, floodReads)
				break
			}
			g.Admit(&wire.Bundle{Reads: floodReads, Count: heavy, Cost: heavy})
			seats.Second -= heavy
			order(first)
		}
	}
}
