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

// stall is for how long rounds have waited after a mark without its moving.
func (v *votes) stall(m mark, now node.Ticks) node.Ticks {
	return min(v.backlogAfter(m.number, now).Age, now-m.at)
}

// Voted is the last round on which the executor in a place has voted.
func (j *Judge) Voted(place int) uint64 { return j.tenures[place].voted }

// Backlog is that of the executor in a place.
func (j *Judge) Backlog(place int) Backlog { return j.votes.backlogAfter(j.Voted(place), j.now) }

// Behind is how much older a place's backlog is than that of the two fastest holders.
func (j *Judge) Behind(place int) node.Ticks { return j.Backlog(place).Age - j.Unsettled().Age }

// Settled is the last round on which two holders agreed.
func (j *Judge) Settled() uint64 { return j.votes.served.number }

// Unsettled is the backlog of the second-fastest holder that tells the truth.
func (j *Judge) Unsettled() Backlog { return j.votes.backlogAfter(j.Settled(), j.now) }

// Slowest is the backlog of the slowest executor that is awaited.
func (j *Judge) Slowest() Backlog {
	slowest := j.state.Round
	for place, t := range j.tenures {
		if j.Awaits(place) {
			slowest = min(slowest, t.voted)
		}
	}
	return j.votes.backlogAfter(slowest, j.now)
}

// OldestOmission is the longest that any of those has been owing anything, up to about BehindTicks.
func (j *Judge) OldestOmission() (age node.Ticks) {
	for place, t := range j.tenures {
		if j.Awaits(place) {
			age = max(age, t.omissionAge)
		}
	}
	return age
}

// Shorthanded reports whether a seat is vacant, or its holder has sent nothing for half of BehindTicks. One that is merely slow still sends its status.
func (j *Judge) Shorthanded() bool {
	return slices.ContainsFunc(j.holders(), func(t *tenure) bool { return t == nil || j.census.Silence(t.Executor) >= BehindTicks/2 })
}

// Stalled is how long rounds have waited with no two holders agreeing on any.
func (j *Judge) Stalled() node.Ticks { return j.votes.stall(j.votes.served, j.now) }

// Deadlocked reports whether no two variants at all, challengers included, have agreed on a round for BehindTicks.
func (j *Judge) Deadlocked() bool { return j.votes.stall(j.votes.settled, j.now) >= BehindTicks }

// Blocks reports whether a holder has yet to vote on the round at which the cell is deadlocked.
func (j *Judge) Blocks(seat int) bool {
	return j.Deadlocked() && j.Voted(seat) <= j.votes.settled.number
}

func (j *Judge) slowestVote(tenures []*tenure) uint64 {
	slowest := j.state.Round
	for _, t := range tenures {
		if t != nil {
			slowest = min(slowest, t.voted)
		}
	}
	return slowest
}

// StoreLags returns how many checkpoints the second-fastest holder's store is
// behind, and the slowest store of all that are not rebuilding, or on their way back.
func (j *Judge) StoreLags() (second, slowest uint64) {
	var lags []uint64
	for _, member := range j.cell.Executors {
		status := j.census.Of(member.ID).Status
		if !j.census.Hears(member.ID) || status.Phase != wire.Status_WHOLE {
			continue
		}
		due := j.dueAt(member.ID)
		lag := due - min(status.Applied, due)
		if !j.returning[member.ID] {
			slowest = max(slowest, lag)
		}
		if j.state.Holds(member.ID) {
			lags = append(lags, lag)
		}
	}
	slices.Sort(lags)
	if len(lags) >= 2 {
		second = lags[len(lags)-2] // of two, the slower may be the liar
	}
	return second, slowest
}

// dueAt returns the newest checkpoint that an executor could have applied.
func (j *Judge) dueAt(executor string) uint64 {
	checkpoint, held := j.HeldAt(executor)
	if held {
		return checkpoint
	}
	return j.state.Certified
}

// AwaitsStore reports whether the cell is holding work back for a store that is half way out of the pool.
func (j *Judge) AwaitsStore() bool { return j.awaitsStore }

// noteReturning marks the executors that left the pool while away, or are held far back, until they are well within it again.
// Such a store's lag says nothing about the load.
func (j *Judge) noteReturning() {
	for _, member := range j.cell.Executors {
		applied := j.census.Of(member.ID).Status.GetApplied()
		switch {
		case !j.census.Hears(member.ID) && applied+CurrentCheckpoints < j.state.Certified,
			j.dueAt(member.ID)+CurrentCheckpoints/2 < j.state.Certified:
			j.returning[member.ID] = true
		case applied+CurrentCheckpoints/2 >= j.state.Certified:
			delete(j.returning, member.ID)
		}
	}
}
