package seating

import (
	"slices"

	"ledgerline/internal/core/wire"
)

// safestSeating tries every current copy in each seat from the i-th on, since
// the way to a safer seating may begin with a change that gains nothing. Of the
// safest, it returns one with the fewest changes.
func (d *draft) safestSeating(seats []*wire.Seat, i int) []*wire.Seat {
	if i == len(seats) {
		return seats
	}
	best := d.safestSeating(seats, i+1)
	for _, member := range d.cell.Executors {
		if member.Variant != seats[i].Variant || !d.judge.Current(member.ID) || d.state.Doubts(member.ID) || !d.eligible(i, member) {
			continue
		}
		other := slices.Clone(seats)
		other[i] = d.candidate(member.ID, i)
		if other[i] == nil || d.keepsBeingLate(member) {
			continue
		}
		other = d.safestSeating(other, i+1)
		if slices.Compare(d.cost(other), d.cost(best)) < 0 {
			best = other
		}
	}
	return best
}

func (d *draft) cost(seats []*wire.Seat) []int {
	slow, exposure, changes := 0, 0, 0
	for i, seat := range seats {
		if d.onSlowMachine(seat.Executor) {
			slow++
		}
		exposure += d.exposure(seat.Executor, seats, i)
		if seat != d.state.Seats[i] {
			changes++
		}
	}
	return []int{slow, exposure, changes}
}

// exposure counts the other seats that one failure could take along with an
// executor in seat i. One on its machine outweighs all in its site.
func (d *draft) exposure(executor string, seats []*wire.Seat, i int) (exposure int) {
	own := d.census.Of(executor).Process
	for _, seat := range slices.Concat(seats[:i], seats[i+1:wire.SeatCount]) {
		if seat.Empty() {
			continue
		}
		other := d.census.Of(seat.Executor).Process
		if other.GetMachine() == own.GetMachine() {
			exposure += wire.SeatCount
		}
		if other.GetSite() == own.GetSite() {
			exposure++
		}
	}
	return exposure
}
