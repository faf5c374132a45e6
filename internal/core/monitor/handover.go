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

// A leader that commits may still know of a better one, and then offers that one the lead. The cell does
// not depend on such an offer being taken: progress.go replaces a leader that commits nothing.

const (
	// No round is proposed during an offer, which lasts for up to quorumTicks. So a follower that has
	// not taken one gets no other for a time, which doubles from firstPassOverTicks to lastPassOverTicks.
	firstPassOverTicks = 3 * quorumTicks
	lastPassOverTicks  = 60 * node.Second
)

// offers is what a monitor remembers of offering the lead to one peer, since that one last led.
type offers struct {
	// passOver is the time between the last offer and the next, and left what remains of it.
	passOver, left node.Ticks
}

// compareMonitors pings the other nodes, and offers the lead to a monitor that would do better.
// It goes by Raft's own state: one whose disk hangs can win an election, and never apply an entry.
func (m *Monitor) compareMonitors() {
	r := m.replica
	own := fitness.Condition{Missed: m.env.Missed(), Delay: r.watch.Longest(), DiskWait: r.diskWait(), Abstains: r.raft == nil, Leads: r.leads()}
	m.ping(m.fitness.Tick(own, m.state.Seats))
	for _, id := range m.cell.Monitors {
		m.census.Of(id).SlowDisk, m.census.Of(id).MissesTicks = m.fitness.HasSlowDisk(id), m.fitness.IsSlow(id)
	}
	r.ageOffers()
	if !r.leads() || r.handingOver() {
		return
	}
	successors := m.fitness.Successors()
	if r.hasLostMajority() || m.leader != nil && m.leader.isLastOutdated() {
		successors = m.fitness.Ranking()
	}
	i := slices.IndexFunc(successors, func(id string) bool { return r.mayOffer(m.idOf(id)) })
	if i >= 0 {
		m.env.Log().Warn("handing the lead to a fitter monitor", "monitor", successors[i], "disk_wait", r.diskWait().Duration(), "slowness", m.fitness.Slowness().Duration())
		r.handOver(m.idOf(successors[i]))
	}
}

func (m *Monitor) ping(nodes []string) {
	for _, id := range nodes {
		ping := m.fitness.Ping(id, m.replica.progress.unserved, m.headway())
		m.env.Send(id, &wire.Message{Body: &wire.Message_Ping{Ping: ping}})
	}
}

func (m *Monitor) hearPing(from string, ping *wire.Ping) {
	peer := m.idOf(from)
	m.fitness.Hear(from, ping.Fitness, m.joiner.gate.Heard(peer) && m.replica.counts(peer))
	m.replica.progress.hear(peer, ping.Fitness.GetHeadway())
	m.env.Send(from, ping.Echo())
}

// isLastOutdated lets a leader that must restart go last, once all its followers are up to date.
func (l *leader) isLastOutdated() bool {
	holdsUp := func(m *wire.Member) bool {
		return m.Role != wire.Member_LEADER && (m.Role != wire.Member_FOLLOWER || m.Process.GetOutdated())
	}
	return l.census.Of(l.env.Self().ID).Process.GetOutdated() && !slices.ContainsFunc(l.monitors(), holdsUp)
}

func (m *Monitor) fitnessAlarms() (alarms []string) {
	for _, id := range m.cell.Monitors {
		for _, complaint := range m.fitness.Complaints(id) {
			alarms = append(alarms, m.describe(m.idOf(id))+" "+complaint)
		}
	}
	return alarms
}

// keepsUp reports whether a leader's follower counts, still answers it, and lacks few of its entries.
func (r *replica) keepsUp(follower rejoin.ID) bool {
	matched := r.matched(follower)
	return r.counts(follower) && r.unanswered[follower] < absentTicks && matched > 0 && matched+maxFollowerLag >= r.m.applied.Index
}

func (r *replica) mayOffer(follower rejoin.ID) bool {
	return r.offers[follower].left == 0 && r.unanswered[follower] < silenceTicks && r.keepsUp(follower)
}

// handOver needs nothing of this monitor's disk. It counts as failed until the follower has led.
func (r *replica) handOver(follower rejoin.ID) {
	passOver := min(max(2*r.offers[follower].passOver, firstPassOverTicks), lastPassOverTicks)
	r.offers[follower] = offers{passOver: passOver, left: passOver}
	r.raft.TransferLeader(uint64(follower))
}

func (r *replica) ageOffers() {
	for id := range r.offers {
		r.offers[id].left = max(r.offers[id].left-1, 0)
	}
	if r.progress.advanced && r.progress.term == r.term() {
		r.offers[r.progress.leader] = offers{}
	}
}

func (r *replica) handingOver() bool { return r.raft.BasicStatus().LeadTransferee != raft.None }

// isolation is how long this monitor has had none of Raft's messages from a majority.
func (r *replica) isolation() node.Ticks { return r.majoritySilence(&r.unheard) }

// hasLostMajority reports whether any follower that still answers would do better than this leader. Among
// four or five monitors that one may reach a majority, but only with this one's vote, so it cannot just leave.
func (r *replica) hasLostMajority() bool {
	return r.isolation() >= silenceTicks+r.m.fitness.Distance().Majority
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
