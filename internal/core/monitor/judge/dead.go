package judge

import (
	"slices"
	"time"

	"ledgerline/internal/core/wire"
)

// rewipeAfter is the least time between two wipes of an executor that cannot start.
const rewipeAfter = 10 * time.Second

// findDead takes the wardens' word on processes that exited or cannot start, and
// an executor's own that it cannot catch up.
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
		if process.GetDamaged() && j.worthRebuilding(member.ID) {
			j.condemn(member.ID, process.Incarnation, wire.Ejection_DAMAGED, "it cannot start on its data")
		}
		stranded := j.present(member.ID) && j.census.Of(member.ID).Status.Stranded
		if stranded && j.worthRebuilding(member.ID) {
			j.condemn(member.ID, process.Incarnation, wire.Ejection_STRANDED, "the checkpoints that it needs are no longer kept")
		}
	}
}

// worthRebuilding reports whether an executor that cannot use its data should give it
// up. While its warden has no place for that data it keeps trying, since the trouble may pass.
func (j *Judge) worthRebuilding(executor string) bool {
	return !j.current(executor) && j.canSpare(executor) && !j.keepsOldStore(executor) && !j.justWiped(executor)
}

// justWiped reports whether an executor was wiped as damaged or stranded a moment
// ago. If it is so again, its data is not the reason, and wiping it again can wait.
func (j *Judge) justWiped(executor string) bool {
	return slices.ContainsFunc(j.state.Ejections, func(e *wire.Ejection) bool {
		useless := e.Reason == wire.Ejection_DAMAGED || e.Reason == wire.Ejection_STRANDED
		return e.Executor == executor && useless && j.state.WallTime-e.WallTime < int64(rewipeAfter)
	})
}
