package seating

import (
	"slices"

	"ledgerline/internal/core/wire"
)

// saferSeating returns the holders that the seats should move to. They keep their variants,
// unless only the variant in reserve can part two that share a machine or a site.
func (d *draft) saferSeating() []*wire.Seat {
	holders := slices.Clone(d.places[:wire.SeatCount])
	best := d.safestSeating(holders, 0, false)
	other := d.safestSeating(holders, 0, true)
	if d.totalExposure(other) < d.totalExposure(best) {
		return other
	}
	return best
}

// isFitReserve reports whether a variant has no lie on record, and no recent trouble in a seat that was its own doing.
func (d *draft) isFitReserve(variant string) bool {
	lied := func(e *wire.Ejection) bool {
		return e.Variant == variant && e.IsForALie() && e.Serial > d.state.Pardoned
	}
	return !slices.ContainsFunc(d.state.Ejections, lied) && !avoided(d.recent(func(e *wire.Ejection) bool { return e.Variant == variant }))
}

// safestSeating tries every current copy in each seat from the i-th on, since
// the way to a safer seating may begin with a change that gains nothing. Of the
// safest, it returns one with the fewest changes.
func (d *draft) safestSeating(seats []*wire.Seat, i int, withReserve bool) []*wire.Seat {
	if i == len(seats) {
		return seats
	}
	best := d.safestSeating(seats, i+1, withReserve)
	for _, member := range d.cell.Executors {
		seated := slices.ContainsFunc(seats, func(seat *wire.Seat) bool { return seat.Variant == member.Variant })
		fits := member.Variant == seats[i].Variant || withReserve && !seated && d.isFitReserve(member.Variant)
		if !fits || !d.judge.Current(member.ID) || d.state.Doubts(member.ID) || !d.eligible(i, member) {
			continue
		}
		other := slices.Clone(seats)
		other[i] = d.candidate(member.ID, i)
		if other[i] == nil || !d.seemsSound(member.ID) {
			continue
		}
		other = d.safestSeating(other, i+1, withReserve)
		if slices.Compare(d.cost(other), d.cost(best)) < 0 {
			best = other
		}
	}
	return best
}

func (d *draft) cost(seats []*wire.Seat) []int {
	changes := 0
	for i, seat := range seats {
		if seat != d.state.Seats[i] {
			changes++
		}
	}
	return []int{d.totalExposure(seats), changes}
}

func (d *draft) totalExposure(seats []*wire.Seat) (exposure int) {
	for i, seat := range seats {
		exposure += d.exposure(seat.Executor, seats, i)
	}
	return exposure
}

// everySeat is the least exposure of an executor that would put all three on one machine.
const everySeat = 2 * wire.SeatCount

// exposure counts the other seats that one failure could take along with an
// executor in seat i. One on its machine outweighs all in its site.
func (d *draft) exposure(executor string, seats []*wire.Seat, i int) (exposure int) {
	for _, seat := range slices.Concat(seats[:i], seats[i+1:wire.SeatCount]) {
		if seat.Empty() {
			continue
		}
		if d.machineOf(seat.Executor) == d.machineOf(executor) {
			exposure += wire.SeatCount
		}
		if d.siteOf(seat.Executor) == d.siteOf(executor) {
			exposure++
		}
	}
	return exposure
}
