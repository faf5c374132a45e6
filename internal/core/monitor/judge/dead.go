package judge

import (
	"slices"
	"time"

	"ledgerline/internal/core/wire"
)

// rewipeAfter is the least time between two wipes of an executor that cannot start.
const rewipeAfter = 10 * time.Second

// findDead takes the wardens' word on processes that exited or cannot start.
func (j *Judge) findDead() {
	for _, member := range j.cell.Executors {
		process := j.census.Of(member.ID).Process
		if i := j.state.SeatOf(member.ID); i >= 0 {
			switch seat := j.state.Seats[i]; {
			case process.GetExited() >= seat.Life:
				e := j.ejection(member.ID, wire.Ejection_DEAD, "its warden saw it exit")
				e.Life = process.Exited
				j.find(finding{Ejection: e})
			case process.GetIncarnation() > seat.Incarnation:
				e := j.ejection(member.ID, wire.Ejection_DEAD, "its warden has replaced it")
				e.Life = seat.Life
				j.find(finding{Ejection: e})
			}
		}
		// The warden's flag outlasts the trouble, so a node that has since started keeps its data.
		if process.GetDamaged() && !j.current(member.ID) && j.canSpare(member.ID) && !j.justWiped(member.ID) {
			j.condemn(member.ID, process.Incarnation, wire.Ejection_DAMAGED, "it cannot start on its data")
		}
	}
}

// justWiped reports whether an executor was wiped as damaged a moment ago. If it
// still cannot start, its data is not the reason, and wiping it again can wait.
func (j *Judge) justWiped(executor string) bool {
	return slices.ContainsFunc(j.state.Ejections, func(e *wire.Ejection) bool {
		return e.Executor == executor && e.Reason == wire.Ejection_DAMAGED && j.state.WallTime-e.WallTime < int64(rewipeAfter)
	})
}
