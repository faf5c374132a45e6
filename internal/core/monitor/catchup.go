package monitor

import (
	"go.etcd.io/raft/v3/raftpb"

	"ledgerline/internal/core/bulk"
	"ledgerline/internal/core/monitor/rejoin"
	"ledgerline/internal/core/monitor/timeout"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// Raft would send a follower that returns all that it has missed, as fast as it can. That fills the leader's loop, its link, and any
// disk that the follower shares, so clients would wait as long as for an election (journal/what-faults-cost.md).
// So appends wait here while rounds are being committed without that follower. To Raft that is only a slow wire.

const (
	// catchUpBytes is what a follower may gain on the log in a tick, for the sake of the loop and the disk.
	catchUpBytes = 512 << 10
	// appendBytes bounds a message of several entries.
	appendBytes = 32 << 10
	// After neededTicks without a commit the follower may be needed for one, and nothing waits.
	neededTicks = node.Tenth / 2
)

// catchUp is the appends that wait for one follower, oldest first.
type catchUp struct {
	waiting []*raftpb.Message
	// credit is the bytes of committed entries that it may still be sent in this tick.
	credit int
	// budget is for the link, if the follower is on another machine.
	budget bulk.Budget
}

func isAppend(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgApp || message.GetType() == raftpb.MsgSnap
}

// queueAppend sends an append now, or in its turn.
func (r *replica) queueAppend(message *raftpb.Message) {
	c := &r.catchUps[message.GetTo()]
	c.waiting = append(c.waiting, message)
	r.sendWaiting(rejoin.ID(message.GetTo()))
}

func (r *replica) tickCatchUps() {
	// The count begins again with a snapshot.
	grown := r.m.past.bytes - min(r.bytesAtTick, r.m.past.bytes)
	r.bytesAtTick = r.m.past.bytes
	for id := range r.catchUps {
		c := &r.catchUps[id]
		c.credit = min(c.credit, 0) + catchUpBytes + int(grown)
		c.budget.Earn(int(grown))
		c.budget.Tick(r.m.leader != nil && r.m.leader.gauge.Crowded())
		r.sendWaiting(rejoin.ID(id))
	}
}

// probeLinks sends the gauge's probes. They are pings, which every release echoes.
func (l *leader) probeLinks() {
	due, number := l.gauge.Tick(func() uint64 { return node.Draw(l.env) })
	for _, id := range due {
		ping := l.fitness.Ping(id, l.replica.progress.unserved, l.headway())
		ping.SentAt = number
		l.env.Send(id, &wire.Message{Body: &wire.Message_Ping{Ping: ping}})
	}
}

func (r *replica) sendWaiting(follower rejoin.ID) {
	c := &r.catchUps[follower]
	if len(c.waiting) == 0 {
		return
	}
	machines := r.m.cell.MonitorMachines
	isDistant := machines[r.m.nameOf(follower)] != machines[r.m.env.Self().ID]
	patience := neededTicks
	if isDistant {
		patience = timeout.Most // commits may only be waiting in a link's queue, which everything at once would fill
	}
	l := r.m.leader
	paced := l != nil && l.copied && l.ticks-l.committedAt < patience
	for len(c.waiting) > 0 {
		message := c.waiting[0]
		// What is sent to a follower that is paused would reach it all at once.
		if paced && (c.credit <= 0 || isDistant && !c.budget.Allows(0) || r.watch.quiet[follower] > timeout.Least) {
			return
		}
		missed := 0
		if paced {
			missed = len(message.GetSnapshot().GetData())
		}
		for _, entry := range message.Entries {
			if paced && entry.GetIndex() <= r.m.applied.Index {
				missed += len(entry.Data)
			}
		}
		if isDistant {
			c.budget.Spend(missed)
		}
		c.credit -= missed
		c.waiting[0] = nil
		c.waiting = c.waiting[1:]
		// Its term may have ended meanwhile, or its follower been succeeded.
		if !r.withheld(message) {
			r.send(message)
		}
	}
}
