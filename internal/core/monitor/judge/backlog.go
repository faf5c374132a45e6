package judge

import (
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// Backlog is the committed work that has yet to be done.
type Backlog struct {
	Age        node.Ticks
	Cost       uint64
	WriteBytes uint64
}

func (v *votes) backlogAfter(number uint64, now node.Ticks) Backlog {
	i := max(number+1, v.first) - v.first
	if i >= uint64(len(v.rounds)) {
		return Backlog{}
	}
	r := &v.rounds[i]
	return Backlog{Age: now - r.committedAt, Cost: v.cost - r.costBefore, WriteBytes: v.writeBytes - r.bytesBefore}
}

// Behind is how much older a seat's backlog is than that of the two fastest.
func (j *Judge) Behind(seat int) node.Ticks {
	return j.votes.backlogAfter(j.tenures[seat].voted, j.now).Age - j.Unsettled().Age
}

// arrears is how much more costly a seat's backlog is than that of the two fastest.
func (j *Judge) arrears(t *tenure) int64 {
	return max(int64(j.votes.backlogAfter(t.voted, j.now).Cost)-int64(j.Unsettled().Cost), 0)
}

// Unsettled is the backlog of the second-fastest seat that tells the truth.
func (j *Judge) Unsettled() Backlog { return j.votes.backlogAfter(j.votes.settled, j.now) }

// Slowest is the backlog of the slowest seat.
func (j *Judge) Slowest() Backlog { return j.votes.backlogAfter(j.slowestVote(), j.now) }

// Stalled is how long rounds have waited with no two variants agreeing on any.
func (j *Judge) Stalled() node.Ticks { return min(j.Unsettled().Age, j.now-j.votes.settledAt) }

func (j *Judge) slowestVote() uint64 {
	slowest := j.state.Round
	for _, t := range j.seated() {
		slowest = min(slowest, t.voted)
	}
	return slowest
}

// StoreLags returns how many checkpoints the second-fastest seat's store is
// behind, and the slowest store of all that are not rebuilding.
func (j *Judge) StoreLags() (second, slowest uint64) {
	var lags []uint64
	for _, member := range j.cell.Executors {
		status := j.census.Of(member.ID).Status
		if !j.census.Hears(member.ID) || status.Phase != wire.Status_WHOLE {
			continue
		}
		lag := j.state.Certified - min(status.Applied, j.state.Certified)
		slowest = max(slowest, lag)
		if j.state.SeatOf(member.ID) >= 0 {
			lags = append(lags, lag)
		}
	}
	if slices.Sort(lags); len(lags) >= 2 {
		second = lags[1]
	}
	return second, slowest
}
