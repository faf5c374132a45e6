package judge

import (
	"cmp"
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// reliefTicks is the least time between attempts at a relief.
const reliefTicks = node.Second

// relieve begins a rotation that has nothing to do with intruders, so the
// executor that leaves keeps its data. Either it must restart with a new program,
// or it shares a machine or a site with another seat and a standby does not.
func (j *Judge) relieve(c *wire.Control) {
	if j.now < j.reliefAt {
		return
	}
	j.reliefAt = j.now + reliefTicks
	for _, member := range j.cell.Executors {
		// Wardens restart standbys one at a time, and none of those should be seated.
		if j.state.SeatOf(member.ID) < 0 && j.present(member.ID) && j.outdated(member.ID) {
			return
		}
	}
	if i, successor := j.nextRelief(c); successor != nil {
		j.beginRotation(c, i, successor)
		j.rotation.relief = true
	}
}

func (j *Judge) nextRelief(c *wire.Control) (int, *wire.Seat) {
	seats := j.state.Seats[:wire.SeatCount]
	for i, seat := range seats {
		// A small pool may hold no second copy of the seat's variant, but one of the unseated.
		successor := cmp.Or(j.successor(c, seats, i, seat.Variant), j.successor(c, seats, i, ""))
		if successor != nil && j.outdated(seat.Executor) {
			return i, successor
		}
	}
	for i, seat := range j.safestSeating(slices.Clone(seats), 0) {
		if seat != seats[i] {
			return i, seat
		}
	}
	return 0, nil
}

// safestSeating tries every current copy in each seat from the i-th on, since
// the way to a safer seating may begin with a change that gains nothing. Of the
// safest, it returns one with the fewest changes.
func (j *Judge) safestSeating(seats []*wire.Seat, i int) []*wire.Seat {
	if i == len(seats) {
		return seats
	}
	best := j.safestSeating(seats, i+1)
	for _, member := range j.cell.Executors {
		if member.Variant != seats[i].Variant || j.state.SeatOf(member.ID) >= 0 || j.accused(member.ID) {
			continue
		}
		other := slices.Clone(seats)
		if other[i] = j.candidate(member.ID); other[i] == nil {
			continue
		}
		if other = j.safestSeating(other, i+1); slices.Compare(j.cost(other), j.cost(best)) < 0 {
			best = other
		}
	}
	return best
}

func (j *Judge) cost(seats []*wire.Seat) []int {
	exposure, changes := 0, 0
	for i, seat := range seats {
		if exposure += j.exposure(seat.Executor, seats, i); seat != j.state.Seats[i] {
			changes++
		}
	}
	return []int{exposure, changes}
}

func (j *Judge) outdated(executor string) bool { return j.census.Of(executor).Process.GetOutdated() }

// exposure counts the other seats that one failure could take along with an
// executor in seat i. One on its machine outweighs all in its site.
func (j *Judge) exposure(executor string, seats []*wire.Seat, i int) (exposure int) {
	own := j.census.Of(executor).Process
	for _, seat := range slices.Concat(seats[:i], seats[i+1:wire.SeatCount]) {
		if seat.Empty() {
			continue
		}
		other := j.census.Of(seat.Executor).Process
		if other.GetMachine() == own.GetMachine() {
			exposure += wire.SeatCount
		}
		if other.GetSite() == own.GetSite() {
			exposure++
		}
	}
	return exposure
}
