package judge

import (
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// understudyTicks is how long an understudy has to catch up.
const understudyTicks = 20 * node.Second

// rotation hands a healthy executor's seat to a standby, so that an intruder
// who keeps quiet does not stay. The standby first executes rounds as the
// understudy, and takes over only once it votes with the others.
type rotation struct {
	dueAt node.Ticks
	// asked is the executor that an operator wants retired next; empty for the longest seated.
	asked string
	// leaving is the executor for whose seat the understudy's variant was chosen.
	leaving string
	relief  bool
}

func (j *Judge) rotate(c *wire.Control) {
	calm := len(c.Ejections)+len(c.Seatings) == 0 && j.Seated() == wire.SeatCount
	if understudy := j.tenures[wire.Understudy]; understudy != nil {
		j.finishRotation(c, understudy, calm)
		return
	}
	if every := node.Ticks(j.cell.RotateEvery / node.Tick); j.rotation.dueAt == 0 && every > 0 {
		j.rotation.dueAt = j.now + every/2 + node.Ticks(j.draw()%uint64(every))
	}
	if !calm || j.voting() < wire.SeatCount {
		return
	}
	if j.rotation.dueAt != 0 && j.now >= j.rotation.dueAt {
		i := j.seatToRotate()
		if successor := j.spareSuccessor(c, i); successor != nil {
			j.beginRotation(c, i, successor)
			return
		}
	}
	// A rotation may wait for a spare standby for ever, and must not hold up an upgrade.
	j.relieve(c)
}

func (j *Judge) beginRotation(c *wire.Control, i int, successor *wire.Seat) {
	j.rotation = rotation{leaving: j.state.Seats[i].Executor}
	c.Cut, successor.Base = true, j.state.LastCut()+1
	c.Seatings = append(c.Seatings, &wire.Seating{Index: wire.Understudy, Seat: successor})
}

func (j *Judge) finishRotation(c *wire.Control, understudy *tenure, calm bool) {
	i := j.state.SeatOf(j.rotation.leaving)
	switch {
	case !calm || j.rotation.leaving == "" || i < 0 || j.now-understudy.seatedAt > understudyTicks:
		c.Seatings = append(c.Seatings, &wire.Seating{Index: wire.Understudy})
		j.rotation.leaving = ""
	case understudy.caughtUp && j.voting() == wire.SeatCount && j.votes.backlogAfter(understudy.matched, j.now).Age <= 1:
		c.Retire = j.rotation.leaving
		c.Relief = j.rotation.relief || !j.canSpare(c.Retire) || j.keepsOldStore(c.Retire) || j.variantIsHeldUp(c.Retire)
		j.rotation.leaving = ""
	}
}

func (j *Judge) seatToRotate() (seat int) {
	for i, t := range j.seated() {
		if t.Executor == j.rotation.asked {
			return i
		}
		if t.Epoch < j.tenures[seat].Epoch {
			seat = i
		}
	}
	return seat
}

// spareSuccessor picks a standby for seat i that is not its variant's last.
func (j *Judge) spareSuccessor(c *wire.Control, i int) *wire.Seat {
	var ready []string
	for _, member := range j.cell.Executors {
		if j.state.SeatOf(member.ID) >= 0 || !j.durable(member.ID) {
			continue
		}
		if slices.Contains(ready, member.Variant) {
			if successor := j.successor(c, j.state.Seats, i, member.Variant); successor != nil {
				return successor
			}
		}
		ready = append(ready, member.Variant)
	}
	return nil
}
