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
	// Slowest is the longest of any holder, or of a challenger that the cell may wait for.
	Slowest uint64
}

// Progress is what the gate needs to know only once a tick.
type Progress struct {
	// These are the last rounds that the leader has proposed, that it has committed, and that two holders agree on.
	Proposed, Committed, Settled uint64
	// These count the checkpoints that the second-fastest seat's store, and the slowest of all, have yet to apply.
	SecondStore, SlowestStore uint64
	// OldestOmission is the longest that an executor which counts in Backlogs.Slowest has been owing anything.
	OldestOmission node.Ticks
	// Shorthanded is set while a seat is vacant or silent. The second-fastest may then be the liar.
	Shorthanded bool
	// TwoLag is set while a holder and a challenger of another variant both fail to keep the pace. One of them is honest.
	TwoLag bool
	// SuccessorTrails is set while the third vote waits for an executor of another variant than the one that was just ejected.
	SuccessorTrails bool
	// Now is the leader's monotonic clock.
	Now time.Duration
}

// Gate keeps bundles until they may be ordered. Up to then they can still be refused, and have certainly had no effect.
type Gate struct {
	now                   node.Ticks
	urgent, reads, writes bundles
	// admitted counts the bundles so far, and so says which of two came first.
	admitted uint64
	// While paused is set, writes are kept aside, where they neither age nor count as a queue.
	paused bool
	aside  []*wire.Bundle
	// ordered is all the weight so far, of which unreleased has yet to join the seats' backlog.
	ordered, unreleased uint64
	progress            Progress
	window              window
	floor               floor
	usage               usage
	// measured is set once the window has had time to grow.
	measured bool
	// These say that work has waited for the window, or for an executor that trails, since the last tick.
	full, braked, urgentBraked bool
	// slowestDone is all the weight that the slowest has done, and slowestPace its recent mean in a tick.
	slowestDone, slowestPace float64
	// meanOmission is OldestOmission over about the last second.
	meanOmission float64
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
	at     node.Ticks
	// otherBefore is all the weight of the other kind, reads or writes, that was admitted before it.
	otherBefore uint64
}

func (q *bundles) take() *wire.Bundle {
	bundle := q.pop().Bundle
	q.weight -= uint64(bundle.Cost)
	q.taken += uint64(bundle.Cost)
	return bundle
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
	return &Gate{floor: newFloor(ratedLoad), pressedAt: map[string]node.Ticks{}, hurtAt: -newsTicks}
}

// Admit reports whether a bundle may wait to be ordered, and if so keeps it.
func (g *Gate) Admit(bundle *wire.Bundle) bool {
	g.floor.busy = offerTicks
	if bundle.Urgent {
		g.floor.urgentExcess += float64(bundle.Cost)
	} else {
		g.floor.offer(float64(bundle.Count), float64(bundle.Cost))
	}
	isWrite := g.queueOf(bundle) == &g.writes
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
	q.push(admitted{bundle, g.admitted, g.now, other.taken + other.weight})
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
	case g.floor.urgentCredit <= 0 && g.trailsUrgent(seats):
		g.urgentBraked = true
	default:
		ahead := g.aheadOfUrgent(seats)
		if g.window.overflow > 0 || g.hasRoom(seats, ahead) {
			return g.urgent.first().Bundle
		}
		g.full = g.full || ahead == 0
	}
	return g.nextOf(&g.writes, &g.reads, seats)
}

// NextRead is Next for reads alone.
func (g *Gate) NextRead(seats Backlogs) *wire.Bundle { return g.nextOf(&g.reads, &g.writes, seats) }

// nextOf lets one kind pass the other only where there is room for those that it passes. To demand room for all of the
// other kind would have the two take turns, a bundle or two at a time, whenever the queue is long (journal/the-stand-in.md).
func (g *Gate) nextOf(q, other *bundles, seats Backlogs) *wire.Bundle {
	if q.empty() {
		return nil
	}
	ahead := q.toPass(float64(max(q.first().otherBefore, other.taken) - other.taken))
	switch {
	case g.floor.credit <= ahead && g.trails(seats):
		g.braked = g.braked || ahead == 0
		return nil
	case !g.hasRoom(seats, ahead):
		g.full = g.full || ahead == 0
		return nil
	}
	return q.first().Bundle
}

// aheadOfUrgent is what a flood of renewals must leave room for. That is nothing while the floor holds the others back.
func (g *Gate) aheadOfUrgent(seats Backlogs) float64 {
	if g.floor.credit <= 0 && g.trails(seats) {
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
	g.window.spend(float64(bundle.Cost), bundle.Urgent)
	g.floor.spend(float64(bundle.Cost), bundle.Urgent)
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
	return max(g.window.size(), g.floor.ratedCalls*maxWeightPerCall*float64(g.window.length()))
}

// inHand is the weight that has been ordered, and that two seats have yet to do.
func (g *Gate) inHand(seats Backlogs) float64 { return float64(seats.Second + g.unreleased) }

// trails reports whether the cell waits for every executor, and one needs time to catch up with the two fastest seats.
func (g *Gate) trails(seats Backlogs) bool {
	if !g.floor.applies() {
		return false
	}
	return g.isAnyBehind(seats)
}

// trailsUrgent is trails for renewals and keepalives, which can be over the rating by themselves.
func (g *Gate) trailsUrgent(seats Backlogs) bool {
	return (g.floor.applies() || g.floor.urgentOver > 0) && g.isAnyBehind(seats)
}

func (g *Gate) isAnyBehind(seats Backlogs) bool {
	return g.isSeatBehind(seats) || g.isStoreBehind()
}

// To wait for a store brings no vote back, so a succession alone is no reason.
func (g *Gate) isStoreBehind() bool { return g.progress.SlowestStore > trailStoreLag && g.Waits() }

func (g *Gate) isSeatBehind(seats Backlogs) bool {
	// The leeway is for hiccups. One that always lags has less, or it would owe for too long, which shows too late to steer by.
	leeway := max(float64(trailTicks)-2*g.meanOmission, 0)
	// This must not shrink as the two fastest run dry, or each wait would feed on itself, and end in a burst.
	allowed := max(g.slowestPace*(float64(g.window.length())+leeway), g.inHand(seats), leastWindow)
	return float64(seats.Slowest+g.unreleased) > allowed || g.progress.OldestOmission > trailOmission
}

// Hear takes a gateway's word on what waits there.
func (g *Gate) Hear(gateway string, demand *wire.Demand) {
	g.floor.offer(float64(demand.Calls), float64(demand.Weight))
	if demand.Pressed {
		g.pressedAt[gateway] = g.now
	}
	if demand.Hurt {
		g.hurtAt = g.now
	}
	if demand.RefusesRenewals {
		g.owedUntil = max(g.owedUntil, g.now+newsTicks)
	}
	// Or each election would lend a liar another ten seconds.
	g.floor.borrowed = max(g.floor.borrowed, float64(demand.BorrowedTicks))
}

// Tick advances the gate's time. It returns the bundles that have waited too long, which are to be refused.
func (g *Gate) Tick(seats Backlogs, progress Progress) (refused []*wire.Bundle) {
	g.now++
	g.progress = progress
	g.followSlowest(seats)
	inHand := g.inHand(seats)
	hurt := g.now-g.hurtAt < newsTicks
	g.window.tick(progress, float64(g.ordered)-inHand, inHand == 0, g.full, g.braked || g.urgentBraked)
	g.measured = g.measured || g.now >= 2*sampleTicks+3*g.window.delay
	g.window.advanceProbe(progress, inHand, hurt)

	for _, q := range g.queues() {
		for !q.empty() && g.now-q.first().at > MaxWait {
			refused = append(refused, q.take())
			if q == &g.urgent {
				g.owedUntil = g.now + patienceTicks + newsTicks // as after a refusal at a gateway
			}
		}
		if !q.empty() && g.now-q.first().at > hurtTicks {
			g.hurtAt = g.now
		}
	}
	g.floor.followUrgent(progress, g.urgentBraked)
	g.floor.tick(&g.window, progress, g.bearable(seats), g.trails(seats), g.isStoreBehind() && !g.isSeatBehind(seats), g.braked, hurt)
	g.followUsage()
	g.followRespite()
	g.full, g.braked, g.urgentBraked = false, false, false
	return refused
}

func (g *Gate) followSlowest(seats Backlogs) {
	done := max(float64(g.ordered-g.unreleased)-float64(seats.Slowest), g.slowestDone)
	g.slowestPace += (done - g.slowestDone - g.slowestPace) / float64(max(trailOmission, g.window.delay))
	g.slowestDone = done
	g.meanOmission += (float64(g.progress.OldestOmission) - g.meanOmission) / float64(node.Second)
}

// bearable is most of the slowest executor's own pace. The rest lets it catch up, and is more the further it is behind.
func (g *Gate) bearable(seats Backlogs) float64 {
	arrears := max(float64(seats.Slowest)-float64(seats.Second), g.slowestPace*float64(max(g.progress.OldestOmission, trailOmission)))
	return g.slowestPace - arrears/float64(catchUpTicks)
}

func (g *Gate) queues() [3]*bundles { return [...]*bundles{&g.urgent, &g.writes, &g.reads} }

// HasFullRound reports whether enough is waiting to fill a round.
func (g *Gate) HasFullRound() bool { return g.reads.weight+g.writes.weight >= uint64(meta.RoundWeight) }

// WantsRound reports whether the gate needs a round to time, even an empty one.
func (g *Gate) WantsRound() bool { return g.window.stage == awaitingRound }

// Waits reports whether the cell is full, and so waits for an executor that trails.
func (g *Gate) Waits() bool { return g.floor.over > 0 || g.floor.urgentOver > 0 || g.Starved() }

// Starved reports whether it does so because it cannot do its rated load.
func (g *Gate) Starved() bool { return g.floor.sinceShortfall < lingerTicks }

// Busy reports whether it has little capacity to spare.
func (g *Gate) Busy() bool { return g.usedPercent() >= wire.BusyPercent }

// Budget is what the gateways go by.
func (g *Gate) Budget() *wire.Budget {
	budget := &wire.Budget{
		Full: g.window.isLimiting(), CommitMs: uint32(g.window.commit * float64(node.Tick/time.Millisecond)),
		BorrowedTicks: uint32(g.floor.borrowed), UsedPercent: g.usedPercent(),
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
	for !g.writes.empty() {
		g.aside = append(g.aside, g.writes.take())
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
