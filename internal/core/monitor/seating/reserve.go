package seating

import (
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// One copy of the variant in reserve always executes, so that a successor is warm. It challenges the first seat, and may take any.

func (d *draft) mayBeReserve(executor string) bool {
	seated := slices.ContainsFunc(d.places[:wire.SeatCount], func(holder *wire.Seat) bool { return holder.Variant == d.judge.VariantOf(executor) })
	return !seated && d.judge.Present(executor) && !d.outdated(executor) && d.seemsSound(executor)
}

// reserve returns the challenger that stays though no seat wants it, or nil.
func (d *draft) reserve() *wire.Seat {
	for _, challenger := range d.places[wire.SeatCount:] {
		if !challenger.Empty() && d.mayBeReserve(challenger.Executor) {
			return challenger
		}
	}
	return nil
}

func (d *draft) keepReserve() {
	if d.entry.ChangesSeats() || d.orders.leaving != nil || d.judge.Voting() < wire.SeatCount || d.reserve() != nil || len(d.challengers(0)) >= maxChallengers {
		return
	}
	standby := d.bestStandby(0, func(member node.Member) bool {
		return d.mayBeReserve(member.ID) && d.judge.Current(member.ID) && !d.judge.IsRecalled(member.ID) && !d.state.StoreWaitsFor(member.ID)
	})
	if standby != nil {
		d.begin(d.room(0), standby)
	}
}
