package monitor

import (
	"go.etcd.io/raft/v3/raftpb"

	"ledgerline/internal/core/monitor/fitness"
	"ledgerline/internal/core/monitor/rejoin"
	"ledgerline/internal/core/monitor/timeout"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// Followers leave a leader that commits nothing, whatever ails it and whatever else it sends (journal/followers-leave.md).
//
// A follower first only says that it is unserved, and goes on helping, since a poor leader is better than none. Once
// a majority says so they could elect another, and each treats the leader as silent. To Raft that is a loss of
// messages, so it bears on no promise. Nor does it on reads, which rest on terms and not on time (leadcheck.go).

const (
	// hiccupTicks is what a leader is given beyond the timeout, since a disk that is well takes a tenth of a second now and then.
	hiccupTicks = 3 * node.Tenth / 4
	// uncommittedTicks is how long a leader may commit nothing before it says that no write can pass.
	uncommittedTicks = 7 * node.Tenth
)

// progress is what a monitor knows of the latest other leader's headway.
type progress struct {
	leader rejoin.ID
	// These are as in wire.Headway.
	term, applied uint64
	excused       bool
	deafFor       node.Ticks
	// advanced says that applied has risen in this term.
	advanced bool
	// owed says that this monitor has been sent an entry which the leader has not applied.
	owed bool
	// held is how much of what is applied this monitor has. The next commit may need it to catch up.
	held uint64
	// stalledFor is how long applied, owed and held have been as they are, with no excuse.
	stalledFor node.Ticks
	// diskWait is this monitor's longest in that time. A fault that all share may end sooner here than the leader's write does.
	diskWait node.Ticks
	// stalled is this monitor's own verdict on the leader. With backedUp, its headway is too old to count.
	stalled, backedUp bool
	// unserved is what this monitor tells its peers. left says that a majority agrees, and the leader has stalled.
	unserved, left bool
}

// hear takes a peer's headway, which is nil unless that one leads.
func (p *progress) hear(from rejoin.ID, headway *wire.Headway) {
	switch {
	case headway == nil || headway.Term < p.term:
		return
	case headway.Term > p.term:
		*p = progress{leader: from, term: headway.Term, applied: headway.Applied, unserved: p.unserved}
	case headway.Applied > p.applied:
		p.applied = headway.Applied
		p.advanced = true
		p.stalledFor = 0
		p.left = p.left && p.backedUp
	}
	p.excused = headway.Excused
	p.deafFor = node.Ticks(headway.DeafFor)
}

// shuns reports whether the messages of a term's leader are to be dropped.
func (p *progress) shuns(term uint64) bool { return p.left && term == p.term }

func (r *replica) judgeLeader() {
	p := &r.progress
	owed := uint64(r.tail.last.Index) > p.applied
	held := min(uint64(r.tail.last.Index), p.applied)
	p.stalledFor++
	if p.term != r.term() || owed != p.owed || held > p.held || p.excused && !owed {
		p.stalledFor = 0
	}
	if p.stalledFor <= 1 {
		p.diskWait = 0
	}
	p.diskWait = max(p.diskWait, r.diskWait())
	p.owed = owed
	p.held = held
	p.backedUp = p.leader != rejoin.Nobody && p.term == r.term() && r.m.fitness.IsBackedUp(r.m.nameOf(p.leader))
	// Only headway takes the verdict back. The election's own syncs would, by adding to the patience.
	p.stalled = p.stalled && p.stalledFor > 0 || p.backedUp || r.leaderHasStalled()
	unserved := p.stalled || !r.hasLeader()
	if unserved != p.unserved {
		p.unserved = unserved
		r.m.ping(r.m.peers())
	}
	p.left = p.stalled && r.m.fitness.MostAreUnserved()
	if p.left && r.hasLeader() {
		r.m.env.Log().Warn("leaving a leader that commits nothing", "monitor", r.m.nameOf(p.leader), "for", p.stalledFor.Duration(), "backed_up", p.backedUp)
		r.silence = silenceTicks - 1
	}
}

// takePreVotes spares the pre-votes of a monitor that has left its leader their wait
// for a write. They promise nothing, and the cell has waited long enough.
func (r *replica) takePreVotes(write *raftpb.Message) (preVotes []*raftpb.Message) {
	if !r.progress.left {
		return nil
	}
	var others []*raftpb.Message
	for _, response := range write.Responses {
		if response.GetType() == raftpb.MsgPreVoteResp {
			preVotes = append(preVotes, response)
		} else {
			others = append(others, response)
		}
	}
	write.Responses = others
	return preVotes
}

// leaderHasStalled allows a deaf leader nothing for its disk, which is not what it waits for.
func (r *replica) leaderHasStalled() bool {
	p := &r.progress
	return p.term == r.term() && (r.timedOut(p.deafFor) || p.stalledFor > hiccupTicks && p.stalledFor >= r.patience())
}

// patience allows for what a commit would take if this monitor led, so a fault that all share moves nothing.
func (r *replica) patience() node.Ticks {
	wait := r.timeout()
	switch {
	case r.m.fitness.IsSounder(r.m.nameOf(r.progress.leader)):
		wait = fitness.HungTicks // any sooner, and the lead would be handed back
	case !r.progress.owed:
		wait = timeout.Most // an idle leader's rounds are idleTicks apart, and further if it misses ticks
	}
	commit := r.progress.diskWait + min(r.m.fitness.Distance().Furthest, timeout.Most)
	// One of the two writes may begin a new file, and then syncs twice.
	return max(wait, timeout.Least+2*commit+r.progress.diskWait) + hiccupTicks
}

// headway returns nil unless Raft says that this monitor leads.
func (m *Monitor) headway() *wire.Headway {
	if !m.replica.leads() {
		return nil
	}
	return &wire.Headway{
		Term: m.replica.term(), Applied: m.applied.Index,
		Excused: m.leader != nil && m.leader.isExcused(), DeafFor: int64(m.replica.watch.majorityQuiet),
	}
}

// isExcused reports whether this leader waits for executors, wardens, clocks or an operator. Another would only begin that wait again.
func (l *leader) isExcused() bool {
	return !l.check.Passed() || l.awaitedNotes() != nil || l.owesLeap() || !l.clock.Ready() || l.logIsFull()
}

func (l *leader) commitsNothing() bool { return l.ticks-l.committedAt > uncommittedTicks }

// progressAlarms leaves a full log to its own alarm.
func (l *leader) progressAlarms() []string {
	if !l.commitsNothing() || l.logIsFull() {
		return nil
	}
	return []string{"no write can pass: " + l.describe(l.self()) + " leads, and commits nothing"}
}
