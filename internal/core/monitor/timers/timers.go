// Package timers tallies the seats' reports of fired timers, decides those that
// two seats have reported once lease time has passed them, and remembers which
// reports the third seat still owes.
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
	maxOwed       = 1_000_000

	generationTicks = 3 * node.Second
)

type timer struct{ id, deadline uint64 }

// seats is a set of seat indices.
type seats uint8

const allSeats seats = 1<<wire.SeatCount - 1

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
	accounts   [wire.SeatCount]account
}

// account is what one seat may report, and what it owes.
type account struct {
	budget int
	// Timers with deadlines through excused are owed nothing.
	excused uint64
	owed    map[timer]struct{}
	// debts lists the owed timers, and some that were paid, by round.
	debts []debt
}

type debt struct {
	timer
	round uint64
}

// New returns an empty tally at the given lease time.
func New(leaseTime uint64) *Tally {
	t := &Tally{young: generation{reported: map[timer]seats{}}}
	for seat := range t.accounts {
		t.accounts[seat].budget = maxBudget
		t.Excuse(seat, leaseTime)
	}
	return t
}

// Excuse frees a seat from all the reports that it can have sent by now. It is
// for when they may have been lost.
func (t *Tally) Excuse(seat int, leaseTime uint64) {
	a := &t.accounts[seat]
	a.excused, a.owed, a.debts = leaseTime+EarlyMillis, map[timer]struct{}{}, nil
}

// Reseat says that a seat has changed hands. The reports so far are forgotten, and
// will come again, since a variant that moved to another seat could second its own.
func (t *Tally) Reseat(leaseTime uint64) {
	t.young = generation{reported: map[timer]seats{}}
	t.old = generation{}
	for seat := range t.accounts {
		t.Excuse(seat, leaseTime)
	}
}

// Tick refills the budgets and ages the reports.
func (t *Tally) Tick() {
	for seat := range t.accounts {
		t.accounts[seat].budget = min(t.accounts[seat].budget+budgetPerTick, maxBudget)
	}
	if t.ticks++; t.ticks%generationTicks == 0 {
		t.old, t.young = t.young, generation{reported: map[timer]seats{}}
	}
}

// Report counts a seat's fired timers, given as pairs of number and deadline.
// It returns a deadline that is provably early, or 0.
func (t *Tally) Report(seat int, pairs []uint64, leaseTime uint64) (early uint64) {
	a := &t.accounts[seat]
	for ; len(pairs) >= 2; pairs = pairs[2:] {
		fired := timer{pairs[0], pairs[1]}
		if fired.deadline > leaseTime+EarlyMillis {
			return fired.deadline
		}
		if a.budget == 0 {
			t.Excuse(seat, leaseTime)
			break
		}
		a.budget--
		if _, owed := a.owed[fired]; owed {
			delete(a.owed, fired)
			continue
		}
		before := t.young.reported[fired]
		if before == 0 {
			before = t.old.take(fired)
		} else if before.count() == 1 {
			t.young.lone[before.first()]--
		}
		if before == 0 && t.young.lone[seat] >= maxLone {
			a.excused = max(a.excused, fired.deadline)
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

func (t *Tally) take(fired timer) seats {
	if by := t.young.take(fired); by != 0 {
		return by
	}
	return t.old.take(fired)
}

// Due reports whether Decide would return anything.
func (t *Tally) Due(leaseTime uint64) bool {
	return len(t.seconded) > 0 && t.seconded[0].deadline <= leaseTime
}

// Decide returns at most limit decisions for a round, as pairs, ascending by
// deadline and then by number.
func (t *Tally) Decide(round, leaseTime uint64, limit int) (pairs []uint64) {
	for ; limit > 0 && t.Due(leaseTime); limit-- {
		due := t.seconded[0]
		heap.Pop(&t.seconded)
		pairs = append(pairs, due.id, due.deadline)
		missing := allSeats &^ t.take(due)
		if missing.count() != 1 {
			continue
		}
		if a := &t.accounts[missing.first()]; due.deadline > a.excused && len(a.debts) < maxOwed {
			a.owed[due] = struct{}{}
			a.debts = append(a.debts, debt{due, round})
		}
	}
	return pairs
}

// Void cancels the debts for decisions that a seat found void. A seat's word
// does not cancel its own, or dead timers could hide behind it.
func (t *Tally) Void(by int, pairs []uint64) {
	for seat := range t.accounts {
		for i := 0; seat != by && i+1 < len(pairs); i += 2 {
			delete(t.accounts[seat].owed, timer{pairs[i], pairs[i+1]})
		}
	}
}

// OldestDebt returns the round of the oldest decision for which a seat owes a
// report, or 0.
func (t *Tally) OldestDebt(seat int) (round uint64) {
	for a := &t.accounts[seat]; len(a.debts) > 0; a.debts = a.debts[1:] {
		if _, owed := a.owed[a.debts[0].timer]; owed {
			return a.debts[0].round
		}
	}
	return 0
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
