package judge

import (
	"slices"

	"ledgerline/internal/node"
	"ledgerline/internal/wire"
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
	seats := j.state.Seats
	for i, seat := range seats[:wire.SeatCount] {
		successor := j.successor(c, seats, i, seat.Variant)
		if successor != nil && (j.outdated(seat.Executor) || j.exposure(successor.Executor, seats, i) < j.exposure(seat.Executor, seats, i)) {
			j.beginRotation(c, i, successor)
			j.rotation.relief = true
			return
		}
	}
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
