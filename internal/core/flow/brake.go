package flow

import "ledgerline/internal/core/node"

const (
	// The third vote trails once it has trailTicks more work in hand than the two fastest, or has owed something for as long.
	// That is far short of what makes it behind. Stores trail at half of what costs them their place in the pool.
	trailTicks    = 2 * node.Tenth
	trailStoreLag = 6
	// It is left the room to work off its arrears in catchUpTicks.
	catchUpTicks = 8 * node.Tenth
	// leastShare is the part of the two fastest seats' pace that is always left. A variant with a third of their speed can then still catch up.
	leastShare = 0.25

	// maxWeightPerCall is the heaviest mix that the rating covers. Paths 28 deep, with a listing in every ten requests, come to 4.4.
	maxWeightPerCall = 5
	// ratingMargin keeps a load of just the rating from counting as more, whatever chance adds to it.
	ratingMargin = 1.05
	// burstTicks of the rating can be saved up, for what gathers in an outage. creditTicks of a lower pace can, and of any can be owed.
	burstTicks  = 4 * node.Tenth
	creditTicks = node.Tenth
	// A cell counts as full for lingerTicks after it last was.
	lingerTicks = 2 * node.Second
)

// brake is how much a cell takes on while its third vote trails the two fastest seats (journal/one-brake.md).
//
// That executor may be honest, or on a slow machine, or a liar that wants to throttle the cell. So it can hold the cell to
// its rating, and no lower. The exception is a cell that is overrated, as shown by evidence that neither one liar nor one
// machine can give: the two fastest seats fall short of the rating, or no executor for some seat can do the load.
// The cell then goes at the pace that the third vote is measured to bear.
type brake struct {
	// ratedCalls is the rated load in requests a tick.
	ratedCalls float64
	// calls and weight are about those of the last latelyTicks, and give the mix.
	calls, weight float64
	// credit is the weight that may still be ordered beside one that trails. Renewals and keepalives have a rating of their own.
	credit, urgentCredit float64

	// overrated says that there is such evidence, and least is the pace that is then always left.
	overrated bool
	least     float64
	shortfall shortfall
	// These count down from when the cell last used up its rating, and from when it was last overrated.
	overRating, starved node.Ticks
}

func newBrake(ratedLoad int) brake {
	b := brake{ratedCalls: float64(ratedLoad) / float64(node.Second)}
	b.credit = b.rated() * float64(burstTicks)
	b.urgentCredit = b.ratedCalls * float64(burstTicks)
	return b
}

// rated is the rated load in weight a tick, for requests like those that are being offered.
func (b *brake) rated() float64 {
	if b.calls < 1 {
		return b.ratedCalls * maxWeightPerCall
	}
	return b.ratedCalls * min(max(ratingMargin*b.weight/b.calls, 1), maxWeightPerCall)
}

// spend counts weight that is ordered. Renewals come on top of the rating, but in an overrated cell they can be all that a seat can do.
func (b *brake) spend(weight float64, urgent bool) {
	if urgent {
		b.urgentCredit -= weight
	}
	if !urgent || b.overrated {
		b.credit -= weight
	}
}

// weigh takes in a tick's evidence.
func (b *brake) weigh(w *window, progress Progress, braked, hurt bool) {
	b.shortfall.tick(w, b.rated(), braked || progress.Shorthanded, hurt)
	switch {
	case b.shortfall.holds():
		b.least = leastShare * b.shortfall.sure()
	case !b.overrated:
		b.least = leastShare * w.lately
	}
	b.overrated = b.shortfall.holds() || progress.Overtaxed
	b.overRating = max(b.overRating-1, 0)
	b.starved = max(b.starved-1, 0)
	if b.overrated {
		b.starved = lingerTicks
	} else if min(b.credit, b.urgentCredit) <= 0 {
		b.overRating = lingerTicks
	}
	b.calls -= b.calls / float64(latelyTicks)
	b.weight -= b.weight / float64(latelyTicks)
}

// refill gives the credit for a tick. The rating goes by the clock, since clients go on through the ticks that a leader misses.
func (b *brake) refill(elapsed, bearable float64, trails bool) {
	pace, urgentPace, saved := elapsed*b.rated(), elapsed*b.ratedCalls, max(float64(burstTicks)/elapsed, 1)
	if b.overrated {
		least := max(b.least, leastWindow/float64(trailTicks))
		pace, urgentPace, saved = min(max(least, bearable), pace), min(least, urgentPace), float64(creditTicks)
	}
	b.credit = refilled(b.credit, pace, saved, trails)
	b.urgentCredit = refilled(b.urgentCredit, urgentPace, saved, trails)
}

// refilled lets a debt stand only while the third vote trails, and never much more than one bundle.
func refilled(credit, pace, saved float64, owing bool) float64 {
	debt := pace
	if owing {
		debt = max(pace*float64(creditTicks), firstWindow)
	}
	return min(max(credit, -debt)+pace, pace*saved)
}

// third follows the executor that the cell waits for.
type third struct {
	// done is all the weight that it has done, and pace its recent mean in a tick.
	done, pace float64
	// meanOmission is Progress.OldestOmission over about the last second.
	meanOmission float64
}

func (t *third) tick(w *window, done float64, omission node.Ticks) {
	t.pace += (max(done-t.done, 0) - t.pace) / float64(max(trailTicks, 4*w.delay))
	// Reads make it seem to go back by up to a window. Any more is another executor.
	t.done = min(max(done, t.done), done+w.size())
	t.meanOmission += (float64(omission) - t.meanOmission) / float64(node.Second)
}

// allowed is the weight that it may have in hand. The leeway is for hiccups. One that always
// lags has less, or it would owe for too long, which shows too late to steer by.
func (t *third) allowed(w *window) float64 {
	return t.pace * (float64(w.length()) + max(float64(trailTicks)-2*t.meanOmission, 0))
}

// bearable is most of its own pace. The rest lets it catch up, and is more the further it is behind.
func (t *third) bearable(seats Backlogs, omission node.Ticks) float64 {
	arrears := max(float64(seats.Slowest)-float64(seats.Second), t.pace*float64(max(omission, trailTicks)))
	return t.pace - arrears/float64(catchUpTicks)
}
