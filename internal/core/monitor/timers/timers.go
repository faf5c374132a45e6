// Package timers tallies the seats' reports of fired timers, and decides those that
// two seats have reported once lease time has passed them.
//
// All of it is soft state. A timer fires again until it is decided, so a new
// leader, or one that had to drop a report, soon hears of it again.
package timers

import (
	"hash/maphash"
	"math/bits"
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

const (
	// EarlyMillis is how far ahead of lease time a timer may fire.
	EarlyMillis = 1000

	// A seat may report budgetPerTick timers a tick, and save up maxBudget. It
	// may have maxLone reports that no peer has joined in each generation.
	// Beyond either, its reports are dropped: backpressure, never ejection.
	budgetPerTick = 2500
	maxBudget     = 100_000
	maxLone       = 400_000

	generationTicks = 3 * node.Second
)

type timer struct{ id, deadline uint64 }

// seats is a set of seat indices.
type seats uint8

func (s seats) count() int { return bits.OnesCount8(uint8(s)) }
func (s seats) first() int { return bits.TrailingZeros8(uint8(s)) }

// Tally is one leader's count of reports. It is a state machine without I/O.
type Tally struct {
	ticks      node.Ticks
	young, old *generation
	seconded   queue
	// seed decides only where a timer is kept, as a map's does, so no result depends on it.
	seed maphash.Seed
	// budgets are what each seat may still report.
	budgets [wire.SeatCount]int
	// dropped says whether the last Report left any out.
	dropped bool
}

// New returns an empty tally.
func New() *Tally {
	t := &Tally{seconded: queue{byDeadline: map[uint64]*group{}}, seed: maphash.MakeSeed()}
	t.Reseat()
	for seat := range t.budgets {
		t.budgets[seat] = maxBudget
	}
	return t
}

// Reseat says that a seat has changed hands. The reports so far are forgotten, and
// will come again, since a variant that moved to another seat could second its own.
func (t *Tally) Reseat() {
	t.young = newGeneration()
	t.old = newGeneration()
}

// Tick refills the budgets and ages the reports.
func (t *Tally) Tick() {
	for seat := range t.budgets {
		t.budgets[seat] = min(t.budgets[seat]+budgetPerTick, maxBudget)
	}
	t.ticks++
	if t.ticks%generationTicks == 0 {
		t.old.empty(t.young.size())
		t.old, t.young = t.young, t.old
	}
}

// Report counts a seat's fired timers, given as pairs of number and deadline.
// It returns a deadline that is provably early, or 0.
func (t *Tally) Report(seat int, pairs []uint64, leaseTime uint64) (early uint64) {
	t.dropped = false
	for ; len(pairs) >= 2; pairs = pairs[2:] {
		fired := keyOf(t.seed, timer{pairs[0], pairs[1]})
		if fired.deadline > leaseTime+EarlyMillis {
			return fired.deadline
		}
		if t.budgets[seat] == 0 {
			t.dropped = true
			break
		}
		t.budgets[seat]--
		before := t.young.get(fired)
		if before == 0 {
			before = t.old.take(fired)
		}
		if before == 0 && t.young.lone[seat] >= maxLone {
			t.dropped = true
			continue
		}
		after := before | 1<<seat
		t.young.put(fired, after)
		if before.count() == 1 && after.count() == 2 {
			t.seconded.push(fired.timer)
		}
	}
	return 0
}

// Dropped reports whether the last Report left any timer out.
func (t *Tally) Dropped() bool { return t.dropped }

// Due reports whether Decide would return anything.
func (t *Tally) Due(leaseTime uint64) bool {
	return !t.seconded.empty() && t.seconded.earliest() <= leaseTime
}

// Decide returns at most limit decisions for a round, as pairs, ascending by
// deadline and then by number. None is returned again until it is given to Executed.
func (t *Tally) Decide(leaseTime uint64, limit int) (pairs []uint64) {
	for limit > 0 && t.Due(leaseTime) {
		deadline, ids := t.seconded.pop(limit)
		limit -= len(ids)
		pairs = slices.Grow(pairs, 2*len(ids))
		for _, id := range ids {
			pairs = append(pairs, id, deadline)
		}
	}
	return pairs
}

// Executed forgets decisions that two seats have carried out. Until then those timers go on
// firing, and to decide them again would lengthen the very queue in which they wait.
func (t *Tally) Executed(pairs []uint64) {
	for ; len(pairs) >= 2; pairs = pairs[2:] {
		decided := keyOf(t.seed, timer{pairs[0], pairs[1]})
		t.young.take(decided)
		t.old.take(decided)
	}
}

// Reporters returns the seats that have reported a timer which Decide has just returned.
// If the tally has forgotten who they were, it names all.
func (t *Tally) Reporters(id, deadline uint64) (reported [wire.SeatCount]bool) {
	decided := keyOf(t.seed, timer{id, deadline})
	by := t.young.get(decided) | t.old.get(decided)
	for seat := range reported {
		reported[seat] = by&(1<<seat) != 0 || by.count() < 2
	}
	return reported
}
