// Package admission decides which work a cell takes on. The leader's Gate learns
// what the seats can do from how fast they settle work, and the gateways' Charges
// say whose work it was. Both are state machines without I/O, and take no executor's word.
//
// Work is counted in the cost that a gateway gives each bundle.
package admission

import (
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

const (
	// HeavyWait is how long the queue may grow before the heaviest names are refused.
	// It rides out a pause. Other names are refused later, and renewals and keepalives last.
	HeavyWait  = 7 * node.Tenth
	lightWait  = 13 * node.Tenth
	urgentWait = 16 * node.Tenth
	// leastPace lets a few full bundles wait, however slow the seats have just been.
	leastPace = 3 * wire.MaxBundleCalls / float64(HeavyWait)
	// leastWindow is the cost that seats are given at once before they have shown that they can do any.
	leastWindow = 4 * wire.MaxBundleCalls
	// heaviestTicks is about how long a bundle's charge counts as the highest.
	heaviestTicks = 2 * node.Tenth

	// Once work is being refused, a long queue spares nobody a refusal, and would
	// outlast the overload. So until calmTicks have passed without one, heavy
	// names may add only shedWait to the time that a lone bundle takes.
	shedWait  = node.Tenth
	calmTicks = 2 * node.Tenth

	// A cell is full for fullTicks after a refusal. But quotas, or clients that wait for answers, can keep a
	// queue standing without one. That counts after crowdedTicks, unless the cell still does starvedShare
	// of its rating: it is then working off a fault, and its clients would rather wait.
	fullTicks    = node.Second
	crowdedTicks = node.Second
	starvedShare = 0.7
	// unevenTicks takes the place of crowdedTicks while one seat has much more in hand than the others.
	unevenTicks = 4 * node.Tenth
	// stallFactor is by how much more than their pace the seats must lately have done to count as stalling.
	stallFactor = 1.2

	// The leader is starved of processor time while its ticks are on average starvedTick long,
	// over about stretchTicks. None counts for more than longestTick, so that a pause is no starvation.
	// A machine that is merely busy reaches busyTick, so that counts only in a cell that already falls short.
	starvedTick  = 9 * node.Tick / 5
	busyTick     = 3 * node.Tick / 2
	longestTick  = 5 * node.Tick
	stretchTicks = node.Second / 2

	// An executor trails once it has trailWait more work in hand than the two fastest, or has owed something for
	// trailDebt. Both are far short of what makes it behind. A store trails at half of what costs it its place in the pool.
	trailWait     = 15 * node.Tenth / 10
	trailDebt     = 2 * node.Tenth
	trailStoreLag = 6
	// maxStoreLag is how many checkpoints the stores of two seats may be behind.
	maxStoreLag = 60
)

// Backlog is committed work that has yet to be done.
type Backlog struct {
	Age  node.Ticks
	Cost uint64
}

// Seats is how far the holders and challengers are behind.
type Seats struct {
	// Second is the backlog of the second-fastest holder, which one liar cannot make longer.
	Second Backlog
	// SlowestCost is that of the longest backlog of all.
	SlowestCost uint64
}

// Pool is what the gate needs to know only once a tick.
type Pool struct {
	// These count the checkpoints that the second-fastest seat's store, and the slowest of all, have yet to apply.
	SecondStore, SlowestStore uint64
	// OldestOmission is the longest that a holder or challenger has been owing anything.
	OldestOmission node.Ticks
	// Shorthanded is set while a seat is vacant or silent. The second-fastest may then be the liar.
	Shorthanded bool
	// Now is the leader's monotonic clock.
	Now time.Duration
}

// Gate admits bundles, and keeps them until they may be ordered. Up to then they can still be
// refused outright. It keeps the queue of the two fastest seats short, which no liar can
// lengthen. And it waits for every other executor, as far as its brake allows.
type Gate struct {
	now node.Ticks
	// The bundles of the heaviest names wait behind all others.
	heavy, others queue
	// While paused is set, the writes that are not urgent are kept aside, where they neither age nor count as a queue.
	paused bool
	// ordered is all the cost so far, of which uncommitted is not yet in a committed round.
	ordered, uncommitted uint64
	meter                meter
	brake                brake
	pool                 Pool
	// heaviest is the highest charge that a bundle has lately borne.
	heaviest float64
	// calm counts the ticks since the last refusal, and crowded those for
	// which the seats' queue has been longer than shedding would allow.
	calm, crowded node.Ticks
	// tickLength is the recent mean.
	tickLength time.Duration
}

// queue holds admitted bundles, oldest first, and the sum of their costs.
type queue struct {
	waiting []waiting
	cost    uint64
	// aside are those that wait for the end of a pause.
	aside []*wire.Bundle
}

type waiting struct {
	*wire.Bundle
	since node.Ticks
}

func (q *queue) push(bundle *wire.Bundle, now node.Ticks) {
	q.waiting = append(q.waiting, waiting{bundle, now})
	q.cost += uint64(bundle.Cost)
}

func (q *queue) pop() *wire.Bundle {
	bundle := q.waiting[0].Bundle
	q.waiting[0] = waiting{}
	q.waiting = q.waiting[1:]
	q.cost -= uint64(bundle.Cost)
	return bundle
}

func (q *queue) empty() bool { return len(q.waiting) == 0 }

// NewGate returns a gate that expects the rated operations a second of the seats, until it has measured them.
func NewGate(ratedLoad int) *Gate {
	g := &Gate{calm: fullTicks, tickLength: node.Tick, brake: brake{ratedCalls: float64(ratedLoad) / float64(node.Second)}}
	g.meter = meter{pace: g.brake.rated(), loneWait: maxLoneWait}
	return g
}

// costOf is the cost that some pace does in some time, but at least a bundle's.
func costOf(pace float64, t node.Ticks) float64 {
	return max(pace*float64(t), wire.MaxBundleCalls)
}

// Tick advances the gate's time. It returns the bundles to refuse after all, since the seats will not get to them in time.
func (g *Gate) Tick(seats Seats, pool Pool) (refused []*wire.Bundle) {
	g.now++
	g.tickLength += (min(pool.Now-g.pool.Now, longestTick) - g.tickLength) / time.Duration(stretchTicks)
	g.pool = pool
	g.heaviest -= g.heaviest / float64(heaviestTicks)
	g.calm++
	g.crowded++
	if seats.Second.Age <= g.meter.loneWait+shedWait || pool.Shorthanded {
		g.crowded = 0
	}

	holding := !g.heavy.empty() && g.holds(seats)
	done := g.ordered - min(g.inHand(seats), g.ordered)
	g.meter.tick(g.ordered, done, holding && seats.Second.Age < pool.OldestOmission, g.brake.hope())
	switch {
	case g.tickLength >= starvedTick, g.tickLength >= busyTick && g.Starved():
		g.brake.starve()
	case g.fallsShort(seats):
		g.brake.fellShort(g.meter.pace)
	}
	hurts := holding && (g.calm < calmTicks || g.now-g.heavy.waiting[0].since >= HeavyWait/2)
	g.brake.tick(holding, hurts, pool.OldestOmission > trailDebt*2)

	for !g.heavy.empty() && (g.now-g.heavy.waiting[0].since > HeavyWait || g.expectsTooLong(seats)) {
		refused = append(refused, g.heavy.pop())
		g.calm = 0
	}
	return refused
}

// fallsShort reports whether the two fastest seats are showing that they cannot do the rated load.
func (g *Gate) fallsShort(seats Seats) bool {
	ofRating := g.meter.pace / g.brake.rated()
	full := ofRating < 1 && g.calm < fullTicks || ofRating < starvedShare && g.crowded >= g.patience(seats)
	return full && g.meter.busy() && !g.pool.Shorthanded
}

// patience is how long a queue must stand before it counts. A stall that all seats share harms none of them. But what
// is ordered cannot be taken back, so each moment of doubt adds to the arrears of one that is far slower than the rest.
func (g *Gate) patience(seats Seats) node.Ticks {
	uneven := g.pool.OldestOmission > 0 && float64(seats.SlowestCost) > float64(seats.Second.Cost)+costOf(g.meter.pace, trailWait)
	// Seats that do less than they lately did may only be stalling. Any liar can trail then, and must not have that load refused.
	stalling := g.meter.lately/float64(HeavyWait) > stallFactor*g.meter.pace
	if uneven && !stalling {
		return unevenTicks
	}
	return crowdedTicks
}

// Admit reports whether a bundle may wait to be ordered, and if so keeps it.
func (g *Gate) Admit(bundle *wire.Bundle, seats Seats) bool {
	charge := float64(bundle.Charge)
	g.heaviest = max(g.heaviest, charge)
	heavy := !bundle.Urgent && isHeavy(charge, g.heaviest)
	if !bundle.Urgent {
		g.brake.offer(bundle.Count, bundle.Cost)
	}
	to := &g.others
	if heavy {
		to = &g.heavy
	}
	switch {
	case g.refuses(bundle, heavy, seats):
		g.calm = 0
		return false
	case g.paused && pausable(bundle):
		to.aside = append(to.aside, bundle)
	default:
		to.push(bundle, g.now)
	}
	if !heavy && g.counts(bundle) && g.braked(seats) {
		g.brake.lightCredit -= float64(bundle.Cost)
	}
	return true
}

func (g *Gate) refuses(bundle *wire.Bundle, heavy bool, seats Seats) bool {
	switch {
	case bundle.Urgent:
		return !g.AdmitsRenewals(seats)
	case !bundle.Reads && g.pool.SecondStore > maxStoreLag:
		return true
	case !heavy:
		return g.wouldWait(g.inHand(seats)+g.others.cost, lightWait) || g.braked(seats) && g.brake.lightCredit <= 0
	case seats.Second.Age > HeavyWait || g.expectsTooLong(seats):
		return true
	}
	// Once the brake is off and the seats have time to spare, one refusal must not be the cause of the next.
	sheds := g.calm < calmTicks && (g.meter.busy() || g.Waits())
	return sheds && float64(g.queued(seats)) > costOf(g.meter.pace, g.meter.loneWait+shedWait)
}

// expectsTooLong reports whether heavy names are to be refused on a forecast. A stall of the disk spoils that
// for a moment, so it counts only in a cell that is full. Until then a forecast only keeps them waiting here.
func (g *Gate) expectsTooLong(seats Seats) bool {
	return g.Waits() && g.wouldWait(g.queued(seats), HeavyWait)
}

// AdmitsRenewals reports whether a renewal or a keepalive would be admitted now.
func (g *Gate) AdmitsRenewals(seats Seats) bool {
	return !g.wouldWait(g.inHand(seats)+g.others.cost, urgentWait)
}

// Waits reports whether the cell would now wait for an executor that trails.
func (g *Gate) Waits() bool { return g.brake.engaged > 0 }

// Starved reports whether it does so because it cannot do its rated load.
func (g *Gate) Starved() bool { return g.brake.shortfall > 0 }

// Next returns the bundle to order next, or nil if none may be yet. Of heavy names' work the seats get only as much
// as they have lately done, which doubles with each answer. So a flood waits here while their pace is being measured.
func (g *Gate) Next(seats Seats) *wire.Bundle {
	switch {
	case !g.others.empty():
		return g.others.waiting[0].Bundle
	case g.heavy.empty() || g.holds(seats):
		return nil
	case float64(g.inHand(seats)) >= max(g.meter.lately, leastWindow) || g.wouldWait(g.inHand(seats), HeavyWait):
		return nil
	}
	return g.heavy.waiting[0].Bundle
}

// Order gives up the bundle that Next has just returned. Once its round is committed it must be given to Release.
func (g *Gate) Order(seats Seats) {
	from := &g.others
	if from.empty() {
		from = &g.heavy
	}
	bundle := from.pop()
	if g.counts(bundle) {
		g.brake.take(bundle.Cost, g.braked(seats))
	}
	g.ordered += uint64(bundle.Cost)
	g.uncommitted += uint64(bundle.Cost)
}

// Release notes that ordered bundles have joined the seats' backlog.
func (g *Gate) Release(bundles []*wire.Bundle) {
	for _, bundle := range bundles {
		g.uncommitted -= uint64(bundle.Cost)
	}
}

// Drain gives up all the bundles that wait.
func (g *Gate) Drain() (bundles []*wire.Bundle) {
	for _, q := range []*queue{&g.others, &g.heavy} {
		for !q.empty() {
			bundles = append(bundles, q.pop())
		}
		bundles = append(bundles, q.aside...)
		q.aside = nil
	}
	return bundles
}

// braked reports whether the brake is engaged, and any executor needs time to catch up with the two fastest seats.
func (g *Gate) braked(seats Seats) bool {
	window := costOf(g.meter.lately/float64(HeavyWait), max(g.meter.loneWait, seats.Second.Age)+trailWait)
	trails := float64(seats.SlowestCost+g.uncommitted) > window || g.pool.OldestOmission > trailDebt || g.pool.SlowestStore > trailStoreLag
	return trails && g.Waits() && !g.brake.probes()
}

// counts reports whether a bundle uses up the floor. Renewals come on top of the rating, but in a starved cell they can be all that a seat can do.
func (g *Gate) counts(bundle *wire.Bundle) bool { return !bundle.Urgent || g.Starved() }

func (g *Gate) holds(seats Seats) bool { return g.braked(seats) && g.brake.credit <= 0 }

// inHand is the cost that has been ordered, and that two seats have yet to settle.
func (g *Gate) inHand(seats Seats) uint64 { return seats.Second.Cost + g.uncommitted }

func (g *Gate) queued(seats Seats) uint64 { return g.inHand(seats) + g.others.cost + g.heavy.cost }

// wouldWait reports whether the seats would take so long over some cost. The pace of seats that are not busy is only a guess, and refuses nothing.
func (g *Gate) wouldWait(cost uint64, wait node.Ticks) bool {
	return g.meter.busy() && float64(cost) > max(g.meter.pace, leastPace)*float64(wait)
}
