// Package flow decides how much work a cell takes on, and whose (journal/one-flow-controller.md).
//
// The leader's Gate keeps a window of work before the seats, and tells the gateways of it as a budget.
// Each gateway's Queue spends its part of that, fairly by caller's name, and refuses the excess.
// Both are state machines without I/O, and work is counted in meta.Weight.
package flow

import (
	"math"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

const (
	// MaxWait is how long a bundle may wait at the leader. Gateways that follow the budget keep it far shorter.
	MaxWait = 8 * node.Tenth
	// maxStoreLag is how many checkpoints the stores of two seats may be behind before writes are refused.
	maxStoreLag = 60
	// newsTicks is how long a gateway's word counts. It repeats it every tellTicks.
	newsTicks = 4 * tellTicks
)

// Backlogs is the weight of the committed writes and placed reads that seats have yet to do.
type Backlogs struct {
	// Second is that of the second-fastest holder, which one liar cannot make longer.
	Second uint64
	// Slowest is the longest of the executors that the cell waits for, one for each seat.
	Slowest uint64
}

// Progress is what the gate needs to know only once a tick.
type Progress struct {
	// These are the last rounds that the leader has proposed, that it has committed, and that two holders agree on.
	Proposed, Committed, Settled uint64
	// These count the checkpoints that the second-fastest seat's store, and the best standbys of two variants, have yet to apply.
	SecondStore, Standbys uint64
	// OldestOmission is the longest that an executor which counts in Backlogs.Slowest has been owing anything.
	OldestOmission node.Ticks
	// Shorthanded is set while a seat is vacant or silent. The second-fastest may then be the liar.
	Shorthanded bool
	// Overtaxed is set while no executor for some seat can do the load, and neither one liar nor one machine can be the reason.
	Overtaxed bool
	// Holders changes whenever a seat changes hands.
	Holders uint64
	// Now is the leader's monotonic clock.
	Now time.Duration
}

// Gate keeps bundles until they may be ordered. Up to then they can still be refused, and have certainly had no effect.
type Gate struct {
	now node.Ticks
	// clock is now and the ticks that the leader has missed. Bundles age by it.
	clock                 float64
	urgent, reads, writes bundles
	// These have the second tries of light names, which a full window would otherwise refuse along with the heaviest.
	lightReads, lightWrites bundles
	// admitted counts the bundles so far, and so says which of two came first.
	admitted uint64
	// While paused is set, writes are kept aside, where they neither age nor count as a queue.
	paused bool
	aside  []*wire.Bundle
	// ordered is all the weight so far, of which unreleased has yet to join the seats' backlog.
	ordered, unreleased uint64
	progress            Progress
	window              window
	brake               brake
	third               third
	usage               usage
	stalls              stalls
	// measured is set once the window has had time to grow.
	measured bool
	// These say that work has waited for the window, or for an executor that trails, since the last tick.
	full, braked, urgentBraked bool
	rule                       Rule
	// pressedAt is when each gateway last had calls waiting for its part of the budget.
	pressedAt map[string]node.Ticks
	// hurtAt is when anything was last refused, or came close to it.
	hurtAt node.Ticks
	// owedUntil is when lease time may run again, after a renewal was refused.
	owedUntil node.Ticks
	respite   respite
}

// bundles is a queue, oldest first, with the sum of its weights.
type bundles struct {
	fifo[admitted]
	weight uint64
	// taken is the weight of all that have left it.
	taken uint64
}

type admitted struct {
	*wire.Bundle
	number uint64
	// at is by the gate's clock, and 0 until the next tick has read that.
	at float64
	// otherBefore is all the weight of the other kind, reads or writes, that was admitted before it.
	otherBefore uint64
}

func (q *bundles) take() *wire.Bundle {
	bundle := q.pop().Bundle
	q.weight -= uint64(bundle.Cost)
	q.taken += uint64(bundle.Cost)
	return bundle
}

// date notes the time on those that have come since the last tick. That may have been long ago, and they only just now.
func (q *bundles) date(clock float64) {
	for i := len(q.fifo) - 1; i >= 0 && q.fifo[i].at == 0; i-- {
		q.fifo[i].at = clock
	}
}

// waited is the age of the oldest.
func (q *bundles) waited(clock float64) node.Ticks {
	if q.empty() || q.first().at == 0 {
		return 0
	}
	return node.Ticks(clock - q.first().at)
}

// aheadOf is the queue's weight if it has been waiting for longer than another, which is not empty.
func (q *bundles) aheadOf(other *bundles) float64 {
	if q.empty() || q.first().number > other.first().number {
		return 0
	}
	return float64(q.weight)
}

// toPass is the room that the queue's first bundle needs to pass so much weight. That
// includes its own, or it would overfill the window, and keep the others out again.
func (q *bundles) toPass(ahead float64) float64 {
	if ahead == 0 {
		return 0
	}
	return ahead + float64(q.first().Cost)
}

// NewGate returns the gate of a new leader, whose cell is rated for so many operations a second.
func NewGate(ratedLoad int) *Gate {
	return &Gate{brake: newBrake(ratedLoad), pressedAt: map[string]node.Ticks{}, hurtAt: -newsTicks}
}

// Admit reports whether a bundle may wait to be ordered, and if so keeps it.
func (g *Gate) Admit(bundle *wire.Bundle) bool {
	if !bundle.Urgent {
		g.brake.calls += float64(bundle.Count)
		g.brake.weight += float64(bundle.Cost)
	}
	isWrite := !bundle.Urgent && !bundle.Reads
	switch {
	case isWrite && g.progress.SecondStore > maxStoreLag:
		return false
	case isWrite && g.paused:
		g.aside = append(g.aside, bundle)
	default:
		g.enqueue(bundle)
	}
	return true
}

func (g *Gate) queueOf(bundle *wire.Bundle) *bundles {
	switch {
	case bundle.Urgent:
		return &g.urgent
	case bundle.Light && bundle.Reads:
		return &g.lightReads
	case bundle.Light:
		return &g.lightWrites
	case bundle.Reads:
		return &g.reads
	}
	return &g.writes
}

func (g *Gate) enqueue(bundle *wire.Bundle) {
	g.admitted++
	q := g.queueOf(bundle)
	other := &g.reads
	if q == other {
		other = &g.writes
	}
	q.push(admitted{bundle, g.admitted, 0, other.taken + other.weight})
	q.weight += uint64(bundle.Cost)
}

// Next returns the bundle to order next, or nil if none may be yet.
func (g *Gate) Next(seats Backlogs) *wire.Bundle {
	if write := g.NextWrite(seats); write != nil {
		return write
	}
	return g.NextRead(seats)
}

// NextWrite is Next for writes alone. Renewals and keepalives go first, but a flood of them takes its turn.
func (g *Gate) NextWrite(seats Backlogs) *wire.Bundle {
	switch {
	case g.urgent.empty():
	case g.brake.urgentCredit <= 0 && g.trails(seats):
		g.urgentBraked = true
	default:
		ahead := g.aheadOfUrgent(seats)
		if g.window.overflow > 0 || g.hasRoom(seats, ahead) {
			return g.urgent.first().Bundle
		}
		g.full = g.full || ahead == 0
	}
	return g.nextOf(&g.lightWrites, &g.writes, &g.reads, seats)
}

// NextRead is Next for reads alone.
func (g *Gate) NextRead(seats Backlogs) *wire.Bundle {
	return g.nextOf(&g.lightReads, &g.reads, &g.writes, seats)
}

// nextOf lets one kind pass the other only where there is room for those that it passes. To demand room for all of the
// other kind would have the two take turns, a bundle or two at a time, whenever the queue is long (journal/the-stand-in.md).
func (g *Gate) nextOf(light, q, other *bundles, seats Backlogs) *wire.Bundle {
	if !light.empty() && (g.window.lightOverflow > 0 || g.hasRoom(seats, 0) && (g.brake.credit > 0 || !g.trails(seats))) {
		return light.first().Bundle
	}
	if q.empty() {
		return nil
	}
	ahead := q.toPass(float64(max(q.first().otherBefore, other.taken) - other.taken))
	switch {
	case g.brake.credit <= ahead && g.trails(seats):
		g.braked = g.braked || ahead == 0
		return nil
	case !g.hasRoom(seats, ahead):
		g.full = g.full || ahead == 0
		return nil
	}
	return q.first().Bundle
}

// aheadOfUrgent is what a flood of renewals must leave room for. That is nothing while the brake holds the others back.
func (g *Gate) aheadOfUrgent(seats Backlogs) float64 {
	if g.brake.credit <= 0 && g.trails(seats) {
		return 0
	}
	return g.urgent.toPass(g.writes.aheadOf(&g.urgent) + g.reads.aheadOf(&g.urgent))
}

func (g *Gate) hasRoom(seats Backlogs, ahead float64) bool {
	return g.inHand(seats)+ahead < g.room() && g.window.isOpen()
}

// Order takes the bundle that Next has just returned. It must then be given to Release.
func (g *Gate) Order(bundle *wire.Bundle) {
	if g.queueOf(bundle).take() != bundle {
		panic("flow: a bundle was ordered out of its turn")
	}
	g.ordered += uint64(bundle.Cost)
	g.unreleased += uint64(bundle.Cost)
	g.window.spend(bundle)
	bundle.Light = false
	g.brake.spend(float64(bundle.Cost), bundle.Urgent)
	if bundle.Urgent {
		g.respite.renewingUntil = g.now + patienceTicks
	}
}

// Release notes that ordered bundles have joined the seats' backlog.
func (g *Gate) Release(bundles []*wire.Bundle) {
	for _, bundle := range bundles {
		g.unreleased -= uint64(bundle.Cost)
	}
}

// room is the window. Until a new leader has measured the seats, the gateways
// keep to the last one's budget, and all that is bounded here is a gateway that has none.
func (g *Gate) room() float64 {
	if g.measured {
		return g.window.size()
	}
	return max(g.window.size(), g.brake.ratedCalls*maxWeightPerCall*float64(g.window.length()))
}

// inHand is the weight that has been ordered, and that two seats have yet to do.
func (g *Gate) inHand(seats Backlogs) float64 { return float64(seats.Second + g.unreleased) }

// trails reports whether the third vote, or the standbys, need time to catch up with the two fastest seats.
func (g *Gate) trails(seats Backlogs) bool { return g.thirdTrails(seats) || g.standbysTrail() }

// To wait for stores brings no vote back, so an overtaxed seat is no reason.
func (g *Gate) standbysTrail() bool {
	return g.progress.Standbys > trailStoreLag && (!g.brake.overrated || g.brake.shortfall.holds())
}

func (g *Gate) thirdTrails(seats Backlogs) bool {
	// This must not shrink as the two fastest run dry, or each wait would feed on itself, and end in a burst.
	allowed := max(g.third.allowed(&g.window), g.inHand(seats), leastWindow)
	return float64(seats.Slowest+g.unreleased) > allowed || g.progress.OldestOmission > trailTicks
}

// Hear takes a gateway's word on what waits there.
func (g *Gate) Hear(gateway string, demand *wire.Demand) {
	if demand.Pressed {
		g.pressedAt[gateway] = g.now
	}
	if demand.Hurt {
		g.hurtAt = g.now
	}
	if demand.RefusesRenewals {
		g.owedUntil = max(g.owedUntil, g.now+newsTicks)
	}
}

// Tick advances the gate's time. It returns the bundles that have waited too long, which are to be refused.
func (g *Gate) Tick(seats Backlogs, progress Progress) (refused []*wire.Bundle) {
	g.now++
	elapsed := 1.0
	if g.now > 1 {
		elapsed = max(float64(progress.Now-g.progress.Now)/float64(node.Tick), 1)
	}
	g.clock += elapsed
	if progress.Holders != g.progress.Holders {
		g.brake.shortfall.end()
	}
	g.progress = progress
	g.third.tick(&g.window, float64(g.ordered-g.unreleased)-float64(seats.Slowest), progress.OldestOmission)
	inHand := g.inHand(seats)
	hurt := g.now-g.hurtAt < newsTicks
	g.window.tick(progress, float64(g.ordered)-inHand, inHand == 0, g.full, g.braked || g.urgentBraked)
	g.measured = g.measured || g.now >= 2*sampleTicks+3*g.window.delay
	g.window.advanceProbe(progress, inHand, hurt)

	for _, q := range g.queues() {
		q.date(g.clock)
		for q.waited(g.clock) >= MaxWait {
			refused = append(refused, q.take())
			if q == &g.urgent {
				g.owedUntil = g.now + patienceTicks + newsTicks // as after a refusal at a gateway
			}
		}
		if q.waited(g.clock) >= hurtTicks {
			g.hurtAt = g.now
		}
	}
	g.brake.weigh(&g.window, progress, g.braked, hurt)
	g.brake.refill(elapsed, g.third.bearable(seats, progress.OldestOmission), g.trails(seats))
	g.rule = g.findRule(seats)
	g.stalls.tick(&g.window, g.brake.shortfall.holds())
	g.followUsage()
	g.followRespite()
	g.full, g.braked, g.urgentBraked = false, false, false
	return refused
}

func (g *Gate) queues() [5]*bundles {
	return [...]*bundles{&g.urgent, &g.lightWrites, &g.writes, &g.lightReads, &g.reads}
}

// HasFullRound reports whether enough is waiting to fill a round.
func (g *Gate) HasFullRound() bool { return g.reads.weight+g.writes.weight >= uint64(meta.RoundWeight) }

// WantsRound reports whether the gate needs a round to time, even an empty one.
func (g *Gate) WantsRound() bool { return g.window.stage == awaitingRound }

// Waits reports whether the cell is full, and so waits for an executor that trails.
func (g *Gate) Waits() bool { return g.brake.overRating > 0 || g.Starved() }

// Starved reports whether it does so because it cannot do its rated load.
func (g *Gate) Starved() bool { return g.brake.starved > 0 }

// Busy reports whether it has little capacity to spare.
func (g *Gate) Busy() bool { return g.usedPercent() >= wire.BusyPercent }

// Budget is what the gateways go by.
func (g *Gate) Budget() *wire.Budget {
	budget := &wire.Budget{
		Full: g.window.isLimiting(), CommitMs: uint32(g.window.commit * float64(node.Tick/time.Millisecond)),
		DelayMs: uint32(g.stalls.length * float64(node.Tick/time.Millisecond)), UsedPercent: g.usedPercent(),
	}
	for _, at := range g.pressedAt {
		if g.now-at < newsTicks {
			budget.Pressed++
		}
	}
	switch {
	case g.paused:
		budget.Window = math.MaxUint32 // or the writes that wait would keep reads out
	case g.measured:
		budget.Window = uint32(g.window.size())
	}
	return budget
}

// Drain gives up all the bundles that wait.
func (g *Gate) Drain() []*wire.Bundle {
	drained := g.aside
	g.aside = nil
	for _, q := range g.queues() {
		for !q.empty() {
			drained = append(drained, q.take())
		}
	}
	return drained
}

// PauseWrites has Next pass over all writes but renewals and keepalives. The caller keeps the
// pause shorter than a gateway waits for an answer, so the gateways' own limits bound what gathers.
func (g *Gate) PauseWrites() {
	g.paused = true
	for _, q := range [...]*bundles{&g.lightWrites, &g.writes} {
		for !q.empty() {
			g.aside = append(g.aside, q.take())
		}
	}
}

// ResumeWrites queues the writes that have waited, as if they had just been admitted.
func (g *Gate) ResumeWrites() {
	g.paused = false
	for _, bundle := range g.aside {
		g.enqueue(bundle)
	}
	g.aside = nil
}

// Paused reports whether writes are paused.
func (g *Gate) Paused() bool { return g.paused }
