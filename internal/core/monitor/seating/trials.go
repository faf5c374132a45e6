package seating

import (
	"cmp"
	"slices"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// A holder that is in order leaves for a safer machine only if its successor keeps the pace, and for a faster executor only if that wins a race.

const (
	// A holder with more drag than heavyDrag runs a race of raceTicks. A starved cell cannot wait for either, and goes by the last second.
	heavyDrag = 80 * time.Millisecond
	raceTicks = 7 * node.Second
	// leastLead is the least by which one executor's lag shows it to be faster than another.
	leastLead = 20 * time.Millisecond
	// A seat's rests double from orderTicks up to longestRest, until it has needed none for as long.
	longestRest = 16 * orderTicks
)

// rest is the time without trials after a race, or after a move that failed. They cost processor time, and a loser would only get its seat back.
type rest struct{ until, length node.Ticks }

func (d *draft) rest(seat int) {
	r := &d.orders.rests[seat]
	if d.now-r.until > longestRest {
		r.length = 0
	}
	r.length = min(max(2*r.length, orderTicks), longestRest)
	r.until = d.now + r.length
}

func (d *draft) rests(seat int) bool { return d.now < d.orders.rests[seat].until }

func (d *draft) startTrial() {
	d.startRace()
	for seat, holder := range d.saferSeating() {
		if d.orders.leaving == nil && holder != d.places[seat] && !d.rests(seat) {
			d.order(seat, holder.Executor, spreading)
		}
	}
}

// startRace is for the holder that the cell waits for most. Whether that one is slow or lies, the cell then need not wait for it long.
func (d *draft) startRace() {
	seat := -1
	for other, holder := range d.places[:wire.SeatCount] {
		if !d.rests(other) && d.drags(holder) && (seat < 0 || d.judge.Standing(holder).Drag > d.judge.Standing(d.places[seat]).Drag) {
			seat = other
		}
	}
	if seat < 0 {
		return
	}
	if racer := d.racer(seat); racer != nil {
		d.order(seat, racer.Executor, race)
		d.rest(seat)
	}
}

// drags goes by the other holders in a starved cell, whose brake keeps even a slow one's drag small.
func (d *draft) drags(holder *wire.Seat) bool {
	outruns := func(other *wire.Seat) bool { return d.outruns(other, holder) }
	return d.judge.Standing(holder).Drag >= heavyDrag || d.judge.Starved() && slices.ContainsFunc(d.places[:wire.SeatCount], outruns)
}

func (d *draft) outruns(named, holder *wire.Seat) bool {
	return d.judge.Standing(holder).Lag >= 2*d.judge.Standing(named).Lag+leastLead
}

// racer returns a standby of the variant in reserve, if that has a clean record. A starved cell
// has no processor time for a race on the holder's machine, and on another it tries any variant.
func (d *draft) racer(seat int) *wire.Seat {
	mayRace := func(executor string) bool {
		crowded := d.judge.Starved() && d.machineOf(executor) == d.machineOf(d.places[seat].Executor)
		return d.judge.Current(executor) && d.seemsSound(executor) && !crowded
	}
	racer := d.bestStandby(seat, func(member node.Member) bool {
		return mayRace(member.ID) && d.distrust(seat, member.Variant) == unblemished
	})
	if !d.judge.Starved() {
		return racer
	}
	for _, challenger := range d.challengers(seat) {
		if d.ready(challenger) && mayRace(challenger.Executor) {
			return challenger // it is warm already
		}
	}
	return cmp.Or(racer, d.bestStandby(seat, func(member node.Member) bool { return mayRace(member.ID) }))
}

// passesTrial compares a racer with its holder over the same rounds.
func (d *draft) passesTrial(challenger, holder *wire.Seat) bool {
	standing := d.judge.Standing(challenger)
	switch {
	case d.orders.purpose == spreading:
		return standing.KeepsPace && standing.OverdueTicks == 0 && !d.onSlowMachine(challenger.Executor)
	case d.judge.Starved():
		return standing.KeepsPace && d.outruns(challenger, holder)
	}
	return d.now-standing.Since >= raceTicks && d.judge.Standing(holder).Drag >= max(2*standing.Drag, heavyDrag)
}

// hasFailed reports whether an executor has had its trial as a challenger, and is far from keeping the pace.
func (d *draft) hasFailed(executor string) bool {
	place := d.state.SeatOf(executor)
	return place >= 0 && d.judge.Standing(d.places[place]).Lags && !d.ready(d.places[place])
}
