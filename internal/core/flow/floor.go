package flow

import (
	"time"

	"ledgerline/internal/core/node"
)

const (
	// An executor trails once it has trailTicks more work in hand than the two fastest, or has owed something for trailOmission.
	// Both are far short of what makes it behind. A store trails at half of what costs it its place in the pool.
	trailTicks    = 2 * node.Tenth
	trailOmission = 2 * node.Tenth
	trailStoreLag = 6
	// During a shortfall it is left the room to work off its arrears in catchUpTicks.
	catchUpTicks = 8 * node.Tenth

	// maxWeightPerCall is the heaviest mix that the rating covers. Paths 28 deep, with a listing in every ten requests, come to 4.4.
	maxWeightPerCall = 5
	// ratingMargin keeps a load of just the rating from counting as more, whatever chance adds to it.
	ratingMargin = 1.05
	// offerTicks is the time over which the offered load is averaged.
	offerTicks = node.Second / 2
	// The cell is over its rating once the offers have run burstTicks ahead of that, and for lingerTicks afterwards.
	burstTicks  = 7 * node.Tenth
	lingerTicks = 2 * node.Second
	// After outageTicks without a leader or a settled round, clients send what has gathered, some of it twice. That is no excess
	// for as long as it may wait, and for retriesTicks more if some of it is then refused.
	outageTicks    = 3 * node.Tenth
	aftermathTicks = patienceTicks + retriesTicks
	retriesTicks   = node.Second / 2

	// share is the part of the rating that is left during a loan, and of the two fastest seats' pace during a shortfall.
	share = 0.25
	// It takes about doubtTicks at the full pace to show a shortfall. The work of that time counts towards the share,
	// so while a seat works it off, the cell may go at as little as leastShare.
	doubtTicks = 4 * node.Tenth
	leastShare = share / 4
	// creditTicks of the floor can be saved up, or owed.
	creditTicks = node.Tenth
	// leastPace is the weight a tick that is always left.
	leastPace = 5.5
	// loanTicks is the most that can be borrowed, in time at the rating. What the cell does above
	// the rating pays it back, and so does time, at the rate of forgiven.
	loanTicks = float64(10 * node.Second)
	forgiven  = 0.03

	// A successor that has caught up is waited for during successorTicks more, or all that was held back would hit it at once.
	successorTicks = node.Second / 2

	// Each sign of a shortfall is believed for a second more than it has lasted, up to mostShortfall.
	mostShortfall = 8 * node.Second
	// Seats that do under 1/stallFactor of what they lately did may only be stalling, and have a second to recover.
	stallFactor = 1.2
	// Seats that do nearly the rating may be working off a fault, and their clients would rather wait than be refused.
	nearly = 0.7

	// The leader is starved of processor time while its ticks are on average starvedTick long,
	// over about offerTicks. None counts for more than longestTick, so that a pause is no starvation.
	starvedTick = 9 * node.Tick / 5
	longestTick = 5 * node.Tick
)

// floor is how much a cell takes on while an executor trails the two fastest seats.
//
// That one may be honest, and then needs all the room that it can get. Or it may be a liar that wants to
// throttle the cell, and nothing tells the two apart. So the cell waits for it only for reasons that no liar can give:
//
//   - It is offered more than its rating. The floor is then the rating, or less on a loan.
//     What follows an outage does not count, and retries get no loan (journal/refusals-that-feed-themselves.md).
//   - The two fastest seats fall short of the rating, two variants lag, or the leader is starved. The floor is then a share of their pace.
//   - One variant has been ejected, and its successor of another trails. The floor is then as above the rating, on the same loan.
//
// For a store it goes below the rating only if the two fastest seats fall short, or the leader is starved.
type floor struct {
	// ratedCalls is the rated load in requests a tick.
	ratedCalls float64
	// These are about what was offered, and ordered, in the last offerTicks. excess is the weight by which the offers have run ahead of the rating.
	offeredCalls, offeredWeight, orderedWeight, excess float64
	// over counts down the time for which the cell is taken to be over its rating, and aftermath from the end of an outage.
	over, aftermath node.Ticks
	// retried says that refusals were near, and that retries can have been the whole excess ever since.
	retried bool
	// These are excess and over for renewals and keepalives, which have a rating of their own and get no loan.
	urgentExcess float64
	urgentOver   node.Ticks
	// succeeding counts down from when a successor last trailed.
	succeeding node.Ticks
	// borrowed is from 0 to loanTicks.
	borrowed float64

	// short counts the ticks for which the window has been full at a pace below the rating.
	short node.Ticks
	// stalling says that the seats had lately done much more when that began.
	stalling bool
	// firstSize is the window then, and firstDone all the weight that was done a delay later.
	firstSize, firstDone float64
	// shortfall counts down from its last sign. Seats that are held back show nothing of what they can do, so it must then end and be found again.
	// lasted runs on through such gaps.
	shortfall, lasted, sinceShortfall node.Ticks
	// postponed is how long its end has been put off for a seat that is still working off the start of an overload.
	postponed node.Ticks
	// twoLagged is the last tick's TwoLag. lagAlone says that the shortfall has had no other sign.
	twoLagged, lagAlone bool
	// shortPace is that of the two fastest when they last fell short.
	shortPace float64
	// ahead is the weight by which the cell has lately done more than its share of that.
	ahead float64

	// tickLength is the recent mean, as of tickedAt.
	tickLength, tickedAt time.Duration
	// busy counts down from the last bundle, since renewals and keepalives are not among the offers.
	busy node.Ticks

	// credit is the weight that may still be ordered beside one that trails. Renewals and keepalives have their own.
	credit, urgentCredit float64
}

func newFloor(ratedLoad int) floor {
	return floor{ratedCalls: float64(ratedLoad) / float64(node.Second), tickLength: node.Tick, sinceShortfall: lingerTicks, aftermath: aftermathTicks}
}

// applies leaves the seats alone while they may be about to show a shortfall.
func (f *floor) applies() bool {
	return f.shortfall > 0 || f.succeeding > 0 || f.over > 0 && f.short == 0
}

// rated is the rated load in weight a tick, for requests like those that are being offered.
func (f *floor) rated() float64 {
	if f.offeredCalls < 1 {
		return f.ratedCalls * maxWeightPerCall
	}
	return f.ratedCalls * min(max(ratingMargin*f.offeredWeight/f.offeredCalls, 1), maxWeightPerCall)
}

// offer takes back an earlier one if its figures are negative.
func (f *floor) offer(calls, weight float64) {
	f.offeredCalls += calls
	f.offeredWeight += weight
	f.excess += weight
}

// spend counts weight that is ordered. Renewals come on top of the rating, but in a shortfall they can be all that a seat can do.
func (f *floor) spend(weight float64, urgent bool) {
	if urgent {
		f.urgentCredit -= weight
	} else {
		f.orderedWeight += weight
	}
	if !urgent || f.shortfall > 0 {
		f.credit -= weight
		f.ahead += weight
		f.borrowed -= weight / f.rated()
	}
}

// tick is told the pace at which the slowest executor would catch up, whether it trails, whether only a store does, whether the floor is holding work back for it, and whether waiting is about to cause refusals, or has.
func (f *floor) tick(w *window, progress Progress, bearable float64, trails, storeAlone, braked, hurt bool) {
	rated := f.rated()
	f.followOutages(w, progress, hurt)
	f.excess = max(f.excess-rated*f.elapsed(progress), 0)
	f.followOffers(rated, braked, hurt)
	f.followShortfall(rated, w, progress, braked, hurt)
	f.succeeding = max(f.succeeding-1, 0)
	if progress.SuccessorTrails {
		f.succeeding = successorTicks
	}

	owed := min(max(f.offeredWeight, 0)/float64(offerTicks)/rated, 1)
	if braked {
		owed = 1
	}
	if f.shortfall > 0 {
		owed = 0
	}
	f.borrowed = min(max(f.borrowed+owed-forgiven, 0), loanTicks)

	fastest := w.pace
	if f.shortfall > 0 {
		fastest = f.shortPace
	}
	f.ahead = min(max(f.ahead-share*fastest, 0), (1-share)*fastest*float64(doubtTicks))

	pace, urgentPace := rated, f.ratedCalls
	switch {
	case storeAlone && (f.shortfall == 0 || f.lagAlone):
	case f.shortfall > 0:
		pace = min(max(share*f.shortPace, leastPace), rated)
		urgentPace = pace
		if f.shortPace > 0 { // or else the leader is starved
			pace = min(max(f.leastPaceWhenShort(progress), leastPace, bearable), rated)
		}
	case f.borrowed >= loanTicks-float64(node.Tenth):
	case f.succeeding > 0:
		pace = min(max(share*rated, bearable), rated)
	case f.sinceShortfall >= lingerTicks && !f.retried: // a loan would hide the next shortfall
		pace = share * rated
	}
	f.credit = refill(f.credit, pace, trails)
	f.urgentCredit = refill(f.urgentCredit, urgentPace, trails || f.urgentOver > 0)
	f.offeredCalls -= f.offeredCalls / float64(offerTicks)
	f.offeredWeight -= f.offeredWeight / float64(offerTicks)
	f.orderedWeight -= f.orderedWeight / float64(offerTicks)
}

// firstTries is what is left of offeredWeight if each request that was refused came once more, as a client's may.
func (f *floor) firstTries() float64 {
	refusedShare := max(1-f.orderedWeight/max(f.offeredWeight, 1), 0)
	return f.offeredWeight / (1 + refusedShare)
}

func (f *floor) followOutages(w *window, progress Progress, hurt bool) {
	f.aftermath = max(f.aftermath-1, 0)
	if f.aftermath <= retriesTicks && !hurt {
		f.aftermath = 0
	}
	if w.silence() >= outageTicks || f.elapsed(progress) >= float64(outageTicks) {
		f.aftermath = aftermathTicks
	}
	if f.aftermath > 0 {
		f.excess = 0
	}
}

// leastPaceWhenShort keeps the cell at its share on average, and goes below that only as an overload begins.
func (f *floor) leastPaceWhenShort(progress Progress) float64 {
	if f.lasted < mostShortfall && f.ahead > share*f.shortPace*float64(creditTicks) && progress.OldestOmission > trailOmission {
		return leastShare * f.shortPace
	}
	return share * f.shortPace
}

// elapsed counts the ticks that the leader has missed too, since clients go on through them.
func (f *floor) elapsed(progress Progress) float64 {
	return max(float64(progress.Now-f.tickedAt)/float64(node.Tick), 1)
}

// followUrgent comes before tick.
func (f *floor) followUrgent(progress Progress, braked bool) {
	burst := f.ratedCalls * float64(burstTicks)
	f.urgentExcess = max(f.urgentExcess-f.ratedCalls*f.elapsed(progress), 0)
	f.urgentOver = max(f.urgentOver-1, 0)
	if f.urgentExcess > burst || braked && f.urgentOver > 0 {
		f.urgentOver = lingerTicks
		f.urgentExcess = min(f.urgentExcess, burst/2)
	}
}

// refill adds a tick's credit. A debt stands only while an executor trails, and is never much more than one bundle.
func refill(credit, pace float64, owing bool) float64 {
	debt := pace
	if owing {
		debt = max(pace*float64(creditTicks), firstWindow)
	}
	return min(max(credit, -debt)+pace, pace*float64(creditTicks))
}

func (f *floor) followOffers(rated float64, braked, hurt bool) {
	burst := rated * float64(burstTicks)
	f.over = max(f.over-1, 0)
	// Clients that wait for their answers offer no more than they are given, so holding them back is a reason too.
	if f.excess > burst || braked && f.over > 0 {
		f.over = lingerTicks
		f.excess = min(f.excess, burst/2)
	}
	// But a load within the rating is not refused for an excess that has ended.
	if hurt && f.offeredWeight <= rated*float64(offerTicks) {
		f.over = 0
	}
	f.retried = (hurt || f.retried) && f.firstTries() <= rated*float64(offerTicks)
}

func (f *floor) followShortfall(rated float64, w *window, progress Progress, braked, hurt bool) {
	length := min(progress.Now-f.tickedAt, longestTick)
	f.busy = max(f.busy-1, 0)
	if f.busy == 0 && f.offeredCalls < 1 {
		length = node.Tick // an idle leader may sleep through ticks
	}
	f.tickLength += (length - f.tickLength) / time.Duration(offerTicks)
	f.tickedAt = progress.Now
	enough := rated
	if !hurt && f.over == 0 && f.sinceShortfall >= lingerTicks {
		enough *= nearly
	}
	f.short++
	// Seats that are held back show nothing, or a liar could prolong a shortfall by trailing in fits.
	if braked || w.full.length == 0 || w.pace >= enough || progress.Shorthanded {
		f.short = 0
	}
	if f.short == 1 {
		f.stalling = w.lately > stallFactor*w.pace
	}
	// A window that is still growing has not found the seats' limit.
	if f.short <= 1 || w.size() > stallFactor*f.firstSize {
		f.short = min(f.short, 1)
		f.firstSize = w.size()
	}
	if f.short <= 1+w.delay {
		f.firstDone = w.done
	}
	// The window's pace takes a sample or two to show that seats which were held back can do more.
	speedsUp := w.done-f.firstDone > min(stallFactor*w.pace, enough)*float64(f.short-1-w.delay)
	// What is ordered cannot be taken back, so each moment of doubt adds to the arrears of a seat that is far slower than the rest.
	patience := provenTicks
	switch {
	case f.shortfall > 0: // the floor still guards it
	case f.sinceShortfall < lingerTicks:
		patience = sampleTicks
	case f.stalling && f.over == 0:
		patience = node.Second
	}

	if f.shortfall == 1 && progress.OldestOmission > trailOmission && f.postponed < lingerTicks {
		f.postponed++
	} else {
		f.shortfall = max(f.shortfall-1, 0)
	}
	switch {
	case f.tickLength >= starvedTick: // the executors beside it may have next to nothing
		f.shortfall = max(f.shortfall, node.Second)
		f.shortPace, f.lagAlone = 0, false
	case progress.TwoLag && !progress.Shorthanded:
		if f.shortfall == 0 {
			f.shortPace, f.lagAlone = w.lately, true
		}
		// This sign takes seconds to come by, and leaves a holder nearly late each time.
		// But a liar can wait for another's hiccup, so believing it for longer than it lasts is a loan.
		if !f.twoLagged {
			lent := min(mostShortfall-f.shortfall, node.Ticks(loanTicks-f.borrowed))
			f.shortfall += lent
			f.borrowed += float64(lent)
		}
		f.shortfall = max(f.shortfall, provenTicks)
	case f.short > max(patience, 3*w.delay) && w.full.gap == 0 && !w.probing() && !speedsUp:
		f.shortPace, f.lagAlone = w.pace, false
		f.shortfall = max(f.shortfall, min(node.Second+f.lasted, mostShortfall))
	}
	f.twoLagged = progress.TwoLag
	f.lasted++
	f.sinceShortfall++
	if f.shortfall > 0 {
		f.sinceShortfall = 0
	}
	if f.sinceShortfall >= lingerTicks {
		f.lasted, f.postponed = 0, 0
	}
}
