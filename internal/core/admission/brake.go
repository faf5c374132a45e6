package admission

import "ledgerline/internal/core/node"

const (
	// maxCostPerCall is the heaviest mix that the rating covers. Paths 28 deep, with a listing in every ten requests, come to 4.4.
	maxCostPerCall = 5
	// ratingMargin keeps a load of just the rating clear of the brake, whatever chance adds to it.
	ratingMargin = 1.05
	// offerTicks is the time over which the offered load is averaged.
	offerTicks = node.Second / 2

	// engagedTicks is how long the brake outlasts its reason.
	engagedTicks = 2 * node.Second
	// A shortfall is at first believed for leastShortfall, and twice as long each time that it is found again.
	leastShortfall = node.Second
	mostShortfall  = 10 * node.Second
	// The brake is off for the last probeTicks of a shortfall. If the two fastest are as slow as before, they are at once busy again.
	probeTicks = 2 * node.Tenth
	// A probe would bury a seat that is still working off the start of an overload, so it waits for that, by mostPostponed in all.
	mostPostponed = 2 * node.Second
	// share is the part of the two fastest seats' pace that is the floor when they fall
	// short of the rating. It is also the part of the floor that is left while the loan lasts.
	share = 0.25
	// loanTicks is the most that can be borrowed, in time at the floor. What the cell does above
	// the floor pays it back, and so does time, at the rate of forgiven.
	loanTicks = float64(10 * node.Second)
	forgiven  = 0.03
)

// brake says how much a cell takes on while an executor trails the two fastest seats.
//
// That one may be honest, and then needs all the room that it can get. Or it may be a liar that wants
// to throttle the cell, and nothing tells the two apart. So the brake has limits that no liar can move:
//
//   - It engages only if the cell is offered more than its rating, or the two fastest fall short of that themselves.
//   - In the long run it leaves the cell its floor, which is the rating unless they fall short. It goes lower only on a loan.
type brake struct {
	// ratedCalls is the rated load in requests a tick.
	ratedCalls float64
	// offeredCalls and offeredCost are about what was offered in the last offerTicks.
	offeredCalls, offeredCost float64
	// excess is the cost by which the offers have run ahead of the rating.
	excess float64
	// These count down. shortPace is that of the two fastest when they last fell short.
	engaged, shortfall node.Ticks
	shortPace          float64
	// belief is the length of the latest shortfall. It fades once that has ended.
	belief node.Ticks
	// postponed is how long probes have been put off. It fades likewise.
	postponed node.Ticks
	// borrowed is from 0 to loanTicks.
	borrowed float64
	// credit is the cost that may still be ordered beside one that trails. Light names use it up too, but
	// are stopped only by lightCredit, and lend nothing unless the cell falls short.
	credit, lightCredit float64
}

// rated is the rated load in cost a tick, for requests like those that are being offered.
func (b *brake) rated() float64 {
	if b.offeredCalls < 1 {
		return b.ratedCalls * maxCostPerCall
	}
	return b.ratedCalls * min(ratingMargin*b.offeredCost/b.offeredCalls, maxCostPerCall)
}

func (b *brake) floor() float64 {
	if b.shortfall > 0 {
		return min(max(share*b.shortPace, leastPace), b.rated())
	}
	return b.rated()
}

func (b *brake) probes() bool { return b.shortfall > 0 && b.shortfall <= probeTicks }

// hope is the pace to expect of seats that have time to spare. During a shortfall that time is the brake's doing.
func (b *brake) hope() float64 {
	if b.shortfall > 0 {
		return 0
	}
	return b.ratedCalls * maxCostPerCall
}

func (b *brake) offer(calls, cost uint32) {
	b.offeredCalls += float64(calls)
	b.offeredCost += float64(cost)
	b.excess += float64(cost)
}

// fellShort takes a pace of the two fastest that is below the rating. Only
// with the brake off does that prolong a shortfall, since what braked seats do says little of what they can.
func (b *brake) fellShort(pace float64) {
	b.engaged = engagedTicks
	if b.shortfall <= probeTicks {
		b.belief = min(max(2*b.belief, leastShortfall), mostShortfall)
		b.shortfall = b.belief
	}
	b.shortPace = pace
}

// starve is a shortfall that needs no probe, since the leader itself is short of processor time. The executors beside it may have next to nothing.
func (b *brake) starve() {
	b.fellShort(0)
	b.shortfall = b.belief
}

// tick is told whether the brake is holding work back, whether that is about to cause refusals or has, and whether a seat is deep in debt.
func (b *brake) tick(holding, hurts, indebted bool) {
	if b.shortfall == probeTicks+1 && indebted && b.postponed < mostPostponed {
		b.postponed++
		b.shortfall++
	}
	rated := b.rated()
	b.excess = max(b.excess-rated, 0)
	burst := costOf(rated, HeavyWait)
	b.engaged = max(b.engaged-1, 0)
	// Clients that wait for their answers offer no more than they are given, so holding is a reason too.
	if b.excess > burst || holding {
		b.engaged = engagedTicks
		b.excess = min(b.excess, burst/2)
	}
	recovered := b.shortfall == 1
	b.shortfall = max(b.shortfall-1, 0)
	// But a load within the rating is not refused for an excess or a shortfall that has ended.
	if (recovered || hurts && b.shortfall == 0) && b.offeredCost <= rated*float64(offerTicks) {
		b.engaged = 0
	}
	if b.engaged == 0 {
		b.shortfall = 0
	}
	if b.shortfall == 0 {
		b.belief = max(b.belief-1, 0)
		b.postponed = max(b.postponed-1, 0)
	}

	floor := b.floor()
	owed := min(b.offeredCost/float64(offerTicks)/floor, 1)
	if holding {
		owed = 1
	}
	b.borrowed = min(max(b.borrowed+owed-forgiven, 0), loanTicks)
	allowed := floor
	if b.borrowed < loanTicks-float64(node.Tenth) {
		allowed = min(max(share*floor, leastPace), floor)
	}
	b.credit = min(max(b.credit+allowed, -costOf(allowed, HeavyWait)), costOf(allowed, shedWait))
	if b.shortfall == 0 {
		allowed = floor
	}
	depth := costOf(allowed, HeavyWait)
	b.lightCredit = min(max(b.lightCredit+allowed, -depth), depth)
	b.offeredCalls -= b.offeredCalls / float64(offerTicks)
	b.offeredCost -= b.offeredCost / float64(offerTicks)
}

// take counts cost that is ordered. Only what the brake had a say in can overdraw its credit.
func (b *brake) take(cost uint32, braked bool) {
	b.borrowed -= float64(cost) / b.floor()
	if braked {
		b.credit -= float64(cost)
	} else {
		b.credit = max(b.credit-float64(cost), min(b.credit, 0))
	}
}
