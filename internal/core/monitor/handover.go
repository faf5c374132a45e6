package monitor

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"ledgerline/internal/core/monitor/fitness"
	"ledgerline/internal/core/monitor/rejoin"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// compareMonitors pings the other nodes, and gives up the lead if another monitor would do better.
// It goes by Raft's own state: one whose disk hangs can win an election, and never apply an entry.
func (m *Monitor) compareMonitors() {
	for _, id := range m.fitness.Tick(m.replica.diskWait(), m.state.Seats) {
		m.env.Send(id, &wire.Message{Body: &wire.Message_Ping{Ping: m.fitness.Ping(id)}})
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
	successor := rejoin.Nobody
	for _, peer := range r.m.peers() {
		id := r.m.idOf(peer)
		if r.keepsUp(id) && r.matched(id) > r.matched(successor) {
			successor = id
		}
	}
	if r.isolation() != silenceTicks || successor == rejoin.Nobody {
		return
	}
	r.m.env.Log().Warn("hearing no majority, and so asking a follower to stand", "monitor", r.m.nameOf(successor))
	r.route(orderToStand(r.m.self(), successor, r.term()))
}

// isolation is how long this monitor has not heard enough peers to make a majority with it.
func (r *replica) isolation() node.Ticks {
	var silences []node.Ticks
	for _, peer := range r.m.peers() {
		silences = append(silences, r.unheard[r.m.idOf(peer)])
	}
	slices.Sort(silences)
	return silences[len(r.m.cell.Monitors)/2-1]
}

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
