// Package timers tallies the seats' reports of fired timers, and decides those that
// two seats have reported once lease time has passed them.
//
// All of it is soft state. A timer fires again until it is decided, so a new
// leader, or one that had to drop a report, soon hears of it again.
package timers

import (
	"cmp"
	"container/heap"
	"math/bits"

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

// generation holds who has reported each timer. A timer that nobody mentions
// for two generations was renewed in time, and is forgotten.
type generation struct {
	reported map[timer]seats
	lone     [wire.SeatCount]int
}

func (g *generation) put(t timer, by seats) {
	g.reported[t] = by
	if by.count() == 1 {
		g.lone[by.first()]++
	}
}

func (g *generation) take(t timer) seats {
	by := g.reported[t]
	if by != 0 {
		delete(g.reported, t)
	}
	if by.count() == 1 {
		g.lone[by.first()]--
	}
	return by
}

// Tally is one leader's count of reports. It is a state machine without I/O.
type Tally struct {
	ticks      node.Ticks
	young, old generation
	seconded   byDeadline
	// budgets are what each seat may still report.
	budgets [wire.SeatCount]int
	// dropped says whether the last Report left any out.
	dropped bool
}

// New returns an empty tally.
func New() *Tally {
	t := &Tally{young: generation{reported: map[timer]seats{}}}
	for seat := range t.budgets {
		t.budgets[seat] = maxBudget
	}
	return t
}

// Reseat says that a seat has changed hands. The reports so far are forgotten, and
// will come again, since a variant that moved to another seat could second its own.
func (t *Tally) Reseat() {
	t.young = generation{reported: map[timer]seats{}}
	t.old = generation{}
}

// Tick refills the budgets and ages the reports.
func (t *Tally) Tick() {
	for seat := range t.budgets {
		t.budgets[seat] = min(t.budgets[seat]+budgetPerTick, maxBudget)
	}
	if t.ticks++; t.ticks%generationTicks == 0 {
		t.old, t.young = t.young, generation{reported: map[timer]seats{}}
	}
}

// Report counts a seat's fired timers, given as pairs of number and deadline.
// It returns a deadline that is provably early, or 0.
func (t *Tally) Report(seat int, pairs []uint64, leaseTime uint64) (early uint64) {
	t.dropped = false
	for ; len(pairs) >= 2; pairs = pairs[2:] {
		fired := timer{pairs[0], pairs[1]}
		if fired.deadline > leaseTime+EarlyMillis {
			return fired.deadline
		}
		if t.budgets[seat] == 0 {
			t.dropped = true
			break
		}
		t.budgets[seat]--
		before := t.young.reported[fired]
		if before == 0 {
			before = t.old.take(fired)
		} else if before.count() == 1 {
			t.young.lone[before.first()]--
		}
		if before == 0 && t.young.lone[seat] >= maxLone {
			t.dropped = true
			continue
		}
		after := before | 1<<seat
		t.young.put(fired, after)
		if before.count() == 1 && after.count() == 2 {
			heap.Push(&t.seconded, fired)
		}
	}
	return 0
}

// Dropped reports whether the last Report left any timer out.
func (t *Tally) Dropped() bool { return t.dropped }

// Due reports whether Decide would return anything.
func (t *Tally) Due(leaseTime uint64) bool {
	return len(t.seconded) > 0 && t.seconded[0].deadline <= leaseTime
}

// Decide returns at most limit decisions for a round, as pairs, ascending by
// deadline and then by number. None is returned again until it is given to Executed.
func (t *Tally) Decide(leaseTime uint64, limit int) (pairs []uint64) {
	for ; limit > 0 && t.Due(leaseTime); limit-- {
		due := t.seconded[0]
		heap.Pop(&t.seconded)
		pairs = append(pairs, due.id, due.deadline)
	}
	return pairs
}

// Executed forgets decisions that two seats have carried out. Until then those timers go on
// firing, and to decide them again would lengthen the very queue in which they wait.
func (t *Tally) Executed(pairs []uint64) {
	for ; len(pairs) >= 2; pairs = pairs[2:] {
		decided := timer{pairs[0], pairs[1]}
		t.young.take(decided)
		t.old.take(decided)
	}
}

// Reporters returns the seats that have reported a timer which Decide has just returned.
// If the tally has forgotten who they were, it names all.
func (t *Tally) Reporters(id, deadline uint64) (reported [wire.SeatCount]bool) {
	decided := timer{id, deadline}
	by := t.young.reported[decided] | t.old.reported[decided]
	for seat := range reported {
		reported[seat] = by&(1<<seat) != 0 || by.count() < 2
	}
	return reported
}

// byDeadline is a heap of the timers that two seats have reported.
type byDeadline []timer

func (h byDeadline) Len() int      { return len(h) }
func (h byDeadline) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *byDeadline) Push(x any)   { *h = append(*h, x.(timer)) }

func (h byDeadline) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].deadline, h[j].deadline), cmp.Compare(h[i].id, h[j].id)) < 0
}

// Pop returns nothing, to save an allocation: Decide has read the top already.
func (h *byDeadline) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}
