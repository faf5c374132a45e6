package monitor

import (
	"go.etcd.io/raft/v3/raftpb"

	"ledgerline/internal/core/monitor/timeout"
	"ledgerline/internal/core/node"
)

// Raft would send a follower that returns all that it has missed, as fast as it can. That fills the leader's loop, and any
// disk that the follower shares, so clients would wait as long as for an election (journal/what-faults-cost.md).
// So appends wait here while rounds are being committed without that follower. To Raft that is only a slow wire.

const (
	// catchUpBytes is what a follower may gain on the log in a tick. It also bounds one message.
	catchUpBytes = 512 << 10
	// After neededTicks without a commit the follower may be needed for one, and nothing waits.
	neededTicks = node.Tenth / 2
)

// catchUp is the appends that wait for one follower, oldest first.
type catchUp struct {
	waiting []*raftpb.Message
	// credit is the bytes of committed entries that it may still be sent in this tick.
	credit int
}

func isAppend(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgApp || message.GetType() == raftpb.MsgSnap
}

// queueAppend sends an append now, or in its turn.
func (r *replica) queueAppend(message *raftpb.Message) {
	c := &r.catchUps[message.GetTo()]
	c.waiting = append(c.waiting, message)
	r.sendWaiting(c)
}

func (r *replica) tickCatchUps() {
	// The count begins again with a snapshot.
	grown := r.m.past.bytes - min(r.bytesAtTick, r.m.past.bytes)
	r.bytesAtTick = r.m.past.bytes
	for id := range r.catchUps {
		c := &r.catchUps[id]
		c.credit = min(c.credit, 0) + catchUpBytes + int(grown)
		r.sendWaiting(c)
	}
}

func (r *replica) sendWaiting(c *catchUp) {
	l := r.m.leader
	paced := l != nil && l.copied && l.ticks-l.committedAt < neededTicks
	for len(c.waiting) > 0 {
		message := c.waiting[0]
		// What is sent to a follower that is paused would reach it all at once.
		if paced && (c.credit <= 0 || r.watch.quiet[message.GetTo()] > timeout.Least) {
			return
		}
		for _, entry := range message.Entries {
			if paced && entry.GetIndex() <= r.m.applied.Index {
				c.credit -= len(entry.Data)
			}
		}
		c.waiting[0] = nil
		c.waiting = c.waiting[1:]
		// Its term may have ended meanwhile, or its follower been succeeded.
		if !r.withheld(message) {
			r.send(message)
		}
	}
}
