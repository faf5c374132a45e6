package monitor

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"ledgerline/internal/core/monitor/fitness"
	"ledgerline/internal/core/monitor/rejoin"
	"ledgerline/internal/core/monitor/timeout"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// hiccupTicks is what a disk is given beyond the timeout, since one that is well takes a tenth of a second now and then.
const hiccupTicks = 3 * node.Tenth / 4

// compareMonitors pings the other nodes, and gives up the lead if another monitor would do better.
// It goes by Raft's own state: one whose disk hangs can win an election, and never apply an entry.
func (m *Monitor) compareMonitors() {
	for _, id := range m.fitness.Tick(m.replica.diskWait(), m.state.Seats) {
		m.env.Send(id, &wire.Message{Body: &wire.Message_Ping{Ping: m.fitness.Ping(id)}})
	}
	for _, id := range m.cell.Monitors {
		m.census.Of(id).Slow = m.fitness.HasSlowDisk(id)
	}
	if !m.replica.leads() || m.replica.handingOver() {
		return
	}
	successors := m.fitness.Successors()
	i := slices.IndexFunc(successors, func(id string) bool { return m.replica.keepsUp(m.idOf(id)) })
	if i >= 0 {
		m.env.Log().Warn("handing the lead to a fitter monitor", "monitor", successors[i], "disk_wait", m.replica.diskWait().Duration())
		m.replica.handOver(successors[i])
	}
}

func (m *Monitor) fitnessAlarms() (alarms []string) {
	for _, id := range m.cell.Monitors {
		for _, complaint := range m.fitness.Complaints(id) {
			alarms = append(alarms, m.describe(m.idOf(id))+" "+complaint)
		}
	}
	return alarms
}

// keepsUp reports whether a leader's follower counts, and lacks few of its entries.
func (r *replica) keepsUp(follower rejoin.ID) bool {
	matched := r.matched(follower)
	return r.counts(follower) && matched > 0 && matched+maxFollowerLag >= r.m.applied.Index
}

// handOver passes the lead to a follower, if that one counts. It needs nothing of this monitor's disk.
func (r *replica) handOver(follower string) {
	id := r.m.idOf(follower)
	if r.counts(id) {
		r.raft.TransferLeader(uint64(id))
	}
}

func (r *replica) handingOver() bool { return r.raft.BasicStatus().LeadTransferee != raft.None }

// abdicate has a follower stand at once, at the moment that its leader has heard no majority for
// as long as followers wait for a leader. They may still hear this one, and would then wait until
// Raft's own check had unseated it. Raft's transfer would wait for an answer.
func (r *replica) abdicate() {
	deaf := r.timedOut(r.watch.majorityQuiet)
	due := deaf && !r.watch.deaf || r.isolation() == silenceTicks
	r.watch.deaf = deaf
	if !due {
		return
	}
	successor := r.bestFollower()
	if successor == rejoin.Nobody {
		return
	}
	r.m.env.Log().Warn("hearing no majority, and so asking a follower to stand", "monitor", r.m.nameOf(successor))
	r.route(orderToStand(r.m.self(), successor, r.term()))
}

// leaveHungDisk hands over once the followers have been ahead of this leader's
// disk for too long. It can deliver no round that it has not saved itself.
func (r *replica) leaveHungDisk() {
	if !r.timedOut(r.watch.outpaced-hiccupTicks) || r.handingOver() {
		return
	}
	successor := r.bestFollower()
	// The longest timeout leaves it to the comparison of the disks, which also weighs the other defects.
	if successor == rejoin.Nobody || r.timeout() == timeout.Most || !r.m.fitness.IsSound(r.m.nameOf(successor)) {
		return
	}
	r.m.env.Log().Warn("handing the lead to a monitor whose disk is ahead", "monitor", r.m.nameOf(successor), "disk_wait", r.diskWait().Duration())
	r.handOver(r.m.nameOf(successor))
}

// bestFollower returns the one that has acknowledged most, of those that keep up.
func (r *replica) bestFollower() rejoin.ID {
	best := rejoin.Nobody
	for _, peer := range r.m.peers() {
		id := r.m.idOf(peer)
		if r.keepsUp(id) && r.matched(id) > r.matched(best) {
			best = id
		}
	}
	return best
}

// isolation is how long this monitor has had none of Raft's messages from a majority.
func (r *replica) isolation() node.Ticks { return r.majoritySilence(&r.unheard) }

// diskWait is how long the last write to the log took, or the one under way if that is longer.
func (r *replica) diskWait() node.Ticks { return max(r.savedIn, r.savingFor) }

// timeDisk also tries a slow disk again, since a monitor without a leader is sent nothing to write.
func (r *replica) timeDisk() {
	if r.saving {
		r.savingFor++
		return
	}
	if r.savedIn >= fitness.SlowTicks {
		r.unsaved = append(r.unsaved, new(raftpb.Message))
		r.afterSave(func() {})
	}
}
