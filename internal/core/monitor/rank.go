package monitor

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"ledgerline/internal/core/monitor/rejoin"
	"ledgerline/internal/core/node"
)

// Monitors that stand within a round trip of each other split the votes, and after the loss of a site each may need them
// all. So they stand in turn, and of two that stand together all the same, one gives way (journal/a-lost-site.md).
// That only delays or drops pre-votes, so it bears on no promise. After the first campaign they are spaced by lot.

const (
	// firstTurnTicks need not wait for the others to notice the loss, since they keep an early pre-vote until they do.
	firstTurnTicks = 1
	// turnTicks is added to a round trip between two turns.
	turnTicks = 5
	// presentTicks is how long a peer may be quiet and keep its turn. Monitors ping each other twice in that time.
	presentTicks = node.Tenth
)

// rivalry is what a monitor knows of other candidates since it last heard a leader.
type rivalry struct {
	// early has the pre-votes that came while it still waited for that leader. Raft ignored them.
	early [rejoin.MaxMonitors + 1]*raftpb.Message
	// hasYielded says that it has once put off its campaign for a peer's. While isWithdrawn it counts no pre-votes.
	hasYielded, isWithdrawn bool
}

// isPreceded reports whether a peer stood while this monitor still waited for the leader.
func (v *rivalry) isPreceded() bool { return v.early != rivalry{}.early }

// giveUpLeader sets the time of the first campaign, and answers those who have begun theirs.
func (r *replica) giveUpLeader() {
	r.campaignAt = max(r.campaignAt, r.silence+r.precedence())
	_ = r.raft.ForgetLeader() // now a peer's pre-vote may be granted
	for _, message := range r.rivalry.early {
		if message != nil && r.raft != nil && r.hearCandidate(message, logPositionIn(message)) {
			r.step(message)
		}
	}
}

func (r *replica) isPresent(id rejoin.ID) bool { return r.watch.quiet[id] < presentTicks }

// ballotTrip is the round trip to a majority of those that are left. The nearest peers may have been lost with the leader.
func (r *replica) ballotTrip() node.Ticks {
	left := r.m.fitness.DistanceAmong(func(id string) bool { return r.isPresent(r.m.idOf(id)) })
	return max(left.Majority, r.m.fitness.Distance().Majority)
}

// precedence is this monitor's turn among those that it still hears, counted from the lost leader. The slow ones come last.
func (r *replica) precedence() node.Ticks {
	turn := turnTicks + r.ballotTrip()
	lost, monitors := r.lead(), rejoin.ID(len(r.m.cell.Monitors))
	if lost == rejoin.Nobody {
		return turn + r.jitter()
	}
	wait := node.Ticks(firstTurnTicks)
	place := func(id rejoin.ID) rejoin.ID {
		after := (id + monitors - lost) % monitors
		if r.m.fitness.IsSlow(r.m.nameOf(id)) {
			return monitors + after
		}
		return after
	}
	for id := rejoin.ID(1); id <= monitors; id++ {
		if id != lost && place(id) < place(r.m.self()) && r.isPresent(id) {
			wait += turn
		}
	}
	return wait
}

// hearCandidate leaves a peer the time for its election, unless this monitor cannot vote for it. It reports whether Raft is to see the message.
func (r *replica) hearCandidate(message *raftpb.Message, last rejoin.Position) bool {
	from, isNew := rejoin.ID(message.GetFrom()), message.GetTerm() > r.term()
	outdone := isNew && last.Before(r.tail.last)
	v := &r.rivalry
	switch {
	case message.GetType() == raftpb.MsgVote:
		// Others may vote for it. If they do not, the old leader is gone all the same, and need not be waited for.
		if outdone {
			r.silence = max(r.silence, silenceTicks)
		}
		r.backOff()
	case r.awaitsOwnVote():
		return false
	case r.lead() != rejoin.Nobody:
		v.early[from] = message
	case r.campaigns > 1 || !isNew || v.hasYielded: // later ones keep their spacing, since they may be failing for want of time
	case outdone:
		if r.campaigns == 0 {
			r.campaignAt = min(r.campaignAt, r.silence+1)
		}
	case r.campaigns == 1 && last == r.tail.last && from > r.m.self() && r.isCanvassing():
		return false // it gives way when this monitor's pre-vote reaches it
	default:
		v.hasYielded, v.isWithdrawn = true, true
		r.backOff()
	}
	return true
}

// isCanvassing reports whether this monitor's own pre-vote is still under way.
func (r *replica) isCanvassing() bool {
	return r.raft.BasicStatus().RaftState == raft.StatePreCandidate && r.silence < r.campaignAt
}

// awaitsOwnVote reports whether this monitor is a candidate whose vote for itself is still being written. It may have won
// already, and can help no other election before that write ends. So it neither stands again nor grants a pre-vote.
func (r *replica) awaitsOwnVote() bool {
	return uint64(r.folder.Term) < r.term() && r.raft.BasicStatus().RaftState == raft.StateCandidate
}
