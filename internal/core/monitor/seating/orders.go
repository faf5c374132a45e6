package seating

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

const (
	// orderTicks is how long an order waits for a challenger that is ready.
	orderTicks = 20 * node.Second
	// reviewTicks is the least time between searches for an upgrade or a safer seating.
	reviewTicks = node.Second
)

// orders have healthy holders leave, one at a time, each in exchange for a challenger:
// so that an intruder who keeps quiet does not stay, for an upgrade, for a safer machine, or for a faster variant.
type orders struct {
	// leaving is the holder that is to go by lapsesAt, or nil. Seat is that of the last order.
	leaving  *wire.Seat
	seat     int
	lapsesAt node.Ticks
	// successor is who is to take over. If it is empty, any will that is not outdated.
	successor string
	purpose   purpose

	reviewAt node.Ticks
	rests    [wire.SeatCount]rest
}

type purpose int

const (
	relief purpose = iota
	// After a rotation the holder is rebuilt.
	rotation
	// For the rest it leaves only if its successor passes a trial (trials.go).
	spreading
	race
)

func (o *orders) concerns(holder *wire.Seat) bool { return holder == o.leaving }

// relieves reports whether an executor may take a seat from a holder that is not late. The
// challenger of an outdated holder may do so even after the order has moved on to another seat.
// A doubted holder needs no order, since one that waited its turn would give wrong answers meanwhile.
func (d *draft) relieves(seat int, executor string) bool {
	holder := d.places[seat]
	if d.state.Doubts(holder.Executor) && !d.state.Doubts(executor) && d.judge.VariantOf(executor) == holder.Variant {
		return true
	}
	if d.orders.concerns(holder) && d.orders.successor != "" {
		return executor == d.orders.successor
	}
	return (d.orders.concerns(holder) || d.holdsOutdated(seat)) && !d.outdated(executor)
}

func (d *draft) holdsOutdated(seat int) bool {
	return !d.places[seat].Empty() && d.outdated(d.places[seat].Executor)
}

func (d *draft) outdated(executor string) bool { return d.census.Of(executor).Process.GetOutdated() }

func (d *draft) order(seat int, successor string, why purpose) {
	o := &d.orders
	o.leaving = d.places[seat]
	o.seat = seat
	o.lapsesAt = d.now + orderTicks
	o.successor = successor
	o.purpose = why
	if !d.inTrouble(seat) {
		d.contests[seat] = contest{}
	}
}

// retire has the holder that was ordered to leave give up its seat.
func (d *draft) retire(holder *wire.Seat) {
	d.entry.Retire = holder.Executor
	rotates := d.orders.concerns(holder) && d.orders.purpose == rotation
	if rotates {
		d.scheduleRotation()
	}
	d.entry.Relief = !rotates || len(d.entry.Ejections) > 0 || d.state.HasTie() || d.judge.CheckGivingUp(holder.Executor, false) != nil
	// A move to a safer machine gives no cause for a restart, which would cost the pool a standby.
	d.entry.KeepsProcess = !rotates && !d.outdated(holder.Executor)
}

// reviewOrders ends an order that cannot be carried out, and gives the next.
func (d *draft) reviewOrders() {
	o := &d.orders
	successorGone := o.successor != "" && (!d.judge.Present(o.successor) || d.judge.Accused(o.successor))
	lapsed := d.now >= o.lapsesAt || o.purpose == spreading && d.hasFailed(o.successor)
	if o.leaving != nil && (o.leaving != d.places[o.seat] || lapsed || successorGone) {
		switch {
		case o.leaving != d.places[o.seat]:
		case o.purpose == rotation:
			d.scheduleRotation()
		case o.purpose == spreading && lapsed:
			d.rest(o.seat)
		}
		o.leaving = nil
	}
	for seat := range wire.SeatCount {
		if o.leaving != nil && o.purpose == race && d.inTrouble(seat) {
			// Its challenger stays, since that seat may need the variant in reserve.
			d.contests[o.seat].endsAt = d.now + lingerTicks
			o.leaving = nil
		}
	}
	// The wait is too long if the period has been shortened.
	wait := time.Duration(d.state.RotateAt - d.state.WallTime)
	if d.state.RotateAt == 0 || wait > d.cell.RotateEvery*3/2 {
		d.scheduleRotation()
	}
	if o.leaving != nil && d.now >= o.reviewAt && d.holdsUpAnotherSeat() {
		o.leaving = nil
	}
	if o.leaving != nil || len(d.entry.Ejections) > 0 {
		return
	}
	if d.cell.RotateEvery > 0 && d.state.RotateAt != 0 && d.entry.RotateAt == 0 && wait <= 0 {
		// It may wait for a spare standby for ever, and must not hold up an upgrade.
		_ = d.rotate("")
	}
	if o.leaving == nil && d.now >= o.reviewAt {
		o.reviewAt = d.now + reviewTicks
		d.relieve()
	}
}

// scheduleRotation draws the time of the next. That is committed, and stands until a rotation's order has ended, so no election puts it off.
func (d *draft) scheduleRotation() {
	every := d.cell.RotateEvery
	if every > 0 && d.state.WallTime != 0 {
		d.entry.RotateAt = d.state.WallTime + int64(every/2) + int64(d.draw()%uint64(every))
	}
}

// holdsUpAnotherSeat reports whether an upgrade waits for one seat's challenger while
// another seat could have one. The first may be a liar's, and never catch up.
func (d *draft) holdsUpAnotherSeat() bool {
	if d.orders.successor != "" || len(d.challengers(d.orders.seat)) == 0 {
		return false
	}
	for seat := range wire.SeatCount {
		if d.holdsOutdated(seat) && len(d.challengers(seat)) == 0 && d.bestStandby(seat, anyone) != nil {
			return true
		}
	}
	return false
}

// Rotate orders a holder to leave and be rebuilt, or says why not. If none is named, it is the longest seated.
func (s *Seating) Rotate(executor string) error { return s.draft(nil).rotate(executor) }

// Leaving returns the holder that is under an order to leave, or "".
func (s *Seating) Leaving() string { return s.orders.leaving.GetExecutor() }

func (d *draft) rotate(executor string) error {
	switch {
	case d.judge.Voting() < wire.SeatCount || d.orders.leaving != nil:
		return errors.New("a rotation needs three seats voting, and no other under way")
	case executor != "" && !d.state.Holds(executor):
		return fmt.Errorf("%s holds no seat", executor)
	}
	seat := 0
	for other, holder := range d.places[:wire.SeatCount] {
		if holder.Executor == executor || executor == "" && holder.Epoch < d.places[seat].Epoch {
			seat = other
		}
	}
	successor := d.bestStandby(seat, d.isSpare)
	if successor == nil {
		return errors.New("a rotation would take a variant's last ready standby")
	}
	d.order(seat, successor.Executor, rotation)
	return nil
}

// isSpare reports whether a standby is durable, and so is another of its variant.
func (d *draft) isSpare(member node.Member) bool {
	return d.judge.Durable(member.ID) && slices.ContainsFunc(d.cell.Executors, func(other node.Member) bool {
		return other != member && other.Variant == member.Variant && !d.state.Holds(other.ID) && d.judge.Durable(other.ID)
	})
}

// relieve orders a holder to leave with its data. Either it must restart with a new
// program, or it shares a machine or a site with another seat and a standby does not.
func (d *draft) relieve() {
	for _, member := range d.cell.Executors {
		if !d.state.Holds(member.ID) && d.judge.Present(member.ID) && d.outdated(member.ID) {
			return // the wardens restart the standbys first
		}
	}
	// The seats take turns, so that one whose order lapses holds up no other.
	for i := range wire.SeatCount {
		seat := (d.orders.seat + 1 + i) % wire.SeatCount
		if d.holdsOutdated(seat) && (d.replacement(seat) != nil || d.bestStandby(seat, anyone) != nil) {
			d.order(seat, "", relief)
			return
		}
	}
	if d.judge.Voting() == wire.SeatCount {
		d.startTrial()
	}
}

// succeeds reports whether a ready challenger may now take a seat by an order.
func (d *draft) succeeds(seat int, replacement *wire.Seat) bool {
	holder := d.places[seat]
	onTrial := d.orders.concerns(holder) && d.orders.purpose >= spreading && !d.state.Doubts(holder.Executor)
	return d.relieves(seat, replacement.Executor) && (!onTrial || d.passesTrial(replacement, holder))
}

// CheckReplaceable says why an operator may not eject an executor now.
func (s *Seating) CheckReplaceable(executor string) error {
	holds := func(e *wire.Ejection) bool { return s.state.Holds(e.Executor) }
	switch {
	case !s.state.Holds(executor):
		return nil
	case slices.ContainsFunc(s.judge.Proposed().GetEjections(), holds) || slices.ContainsFunc(s.judge.Findings(), holds):
		return errors.New("another seat is changing hands; try again")
	case !s.draft(nil).replaceable(executor):
		return fmt.Errorf("no standby can replace %s, and the cell has no majority without it", executor)
	}
	return nil
}
