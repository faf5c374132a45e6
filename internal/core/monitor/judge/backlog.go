package judge

import (
	"cmp"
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

// SecondFastest names the holder that the unsettled rounds wait for, if any does.
func (j *Judge) SecondFastest() string {
	var second *tenure
	for _, t := range j.holders() {
		if t != nil && t.voted <= j.Settled() && (second == nil || t.voted > second.voted) {
			second = t
		}
	}
	if second == nil {
		return ""
	}
	return second.Executor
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

// StoreLag is how many checkpoints an executor's store has yet to apply.
type StoreLag struct {
	Executor    string
	Checkpoints uint64
}

// StoreLags returns that of the second-fastest holder, and that of the standbys: the best of the second-best variant.
// Neither is the slowest of its kind, which may be a liar's, on a slow machine, or just opened.
func (j *Judge) StoreLags() (holders, standbys StoreLag) {
	var held, spare []StoreLag
	for _, member := range j.cell.Executors {
		lag, known := j.storeLag(member.ID)
		same := slices.IndexFunc(spare, func(other StoreLag) bool { return j.VariantOf(other.Executor) == member.Variant })
		switch {
		case !known:
		case j.state.Holds(member.ID):
			held = append(held, lag)
		case same < 0:
			spare = append(spare, lag)
		case lag.Checkpoints < spare[same].Checkpoints:
			spare[same] = lag
		}
	}
	return secondBest(held), secondBest(spare)
}

// secondBest is the best of two, since the other may be the liar's.
func secondBest(lags []StoreLag) StoreLag {
	if len(lags) < 2 {
		return StoreLag{}
	}
	slices.SortStableFunc(lags, func(a, b StoreLag) int { return cmp.Compare(a.Checkpoints, b.Checkpoints) })
	return lags[min(1, len(lags)-2)]
}

func (j *Judge) storeLag(executor string) (lag StoreLag, known bool) {
	status := j.census.Of(executor).Status
	if !j.census.Hears(executor) || status.Phase != wire.Status_WHOLE {
		return lag, false
	}
	due, held := j.HeldAt(executor)
	if !held {
		due = j.state.Certified
	}
	return StoreLag{executor, due - min(status.Applied, due)}, true
}

// AwaitsStore reports whether checkpoints should be far apart, to keep a store in the pool that is half way out of it.
func (j *Judge) AwaitsStore() bool { return j.awaitsStore }

// storesNeedTime goes by a single store only in a starved cell. That refuses no request.
func (j *Judge) storesNeedTime(strain Strain) bool {
	trails := func(lag StoreLag) bool { return lag.Checkpoints > CurrentCheckpoints/2 }
	if strain.Starved {
		return slices.ContainsFunc(j.cell.Executors, func(m node.Member) bool {
			lag, _ := j.storeLag(m.ID)
			return trails(lag)
		})
	}
	_, standbys := j.StoreLags()
	return strain.Waits && trails(standbys)
}
