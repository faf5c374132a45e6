package sim

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// admitUntil has an operator run the command through every gateway, again and again.
func (c cast) admitUntil(end time.Duration) {
	for _, s := range c.sitesOf(node.Gateway) {
		gateway := s.running
		if gateway != nil {
			gateway.after(0, func() { gateway.voter.Command(&wire.Command{Kind: wire.Command_ADMIT}, func(error) {}) })
		}
	}
	if c.now < end {
		c.after(500*time.Millisecond, func() { c.admitUntil(end) })
	}
}

// inSecondInstances restarts the monitors, so that none remembers the empty logs with which the cell began.
func (c cast) inSecondInstances() cast {
	for _, m := range c.sitesOf(node.Monitor) {
		c.stop(m)
	}
	c.runUntil(c.now + 2*time.Second)
	return castOf(c.world)
}

// The old leader knows nothing of what the other two commit after their admission, and must not admit the one that then loses its disk.
func TestALostDiskAfterAnAdmissionLosesNoWrite(t *testing.T) {
	stage(t, func(c cast) {
		const absence = 6 * time.Second
		c = c.inSecondInstances()
		c.admitUntil(c.now + time.Minute)
		c.keepDown(longAbsence+time.Second, c.stale)
		c.stale.note = note{}
		c.runUntil(c.now + longAbsence)
		c.keepDown(absence, c.leader)
		c.runUntil(c.now + time.Second)
		c.expectService(absence - time.Second - 100*time.Millisecond)
		c.keepDown(absence, c.stale)
		c.restart(c.forgetful, newDisk())
		c.runUntil(c.now + absence)
	})
}

// Half a log looks like one that merely lags.
func TestAMonitorThatIsStillRefillingTakesNobodysWord(t *testing.T) {
	stage(t, func(c cast) {
		const absence = 8 * time.Second
		c = c.inSecondInstances()
		c.commitUnseen()
		c.trouble(absence, c.seats...)
		c.intercept = withoutEntries
		c.restart(c.forgetful, newDisk())
		c.runUntil(c.now + time.Second)
		c.keepDown(absence, c.leader)
		c.intercept = nil
		c.restart(c.forgetful, c.forgetful.disk)
		c.admitUntil(c.now + time.Minute)
		c.expectRefusal(absence)
	})
}

// withoutEntries empties Raft's appends, so that a follower gets no further than a snapshot.
func withoutEntries(_ *process, m *wire.Message) *wire.Message {
	message := new(raftpb.Message)
	err := proto.Unmarshal(m.GetRaft(), message)
	if err != nil || len(message.Entries) == 0 {
		return m
	}
	message.Entries = nil
	data, _ := proto.Marshal(message)
	return &wire.Message{Body: &wire.Message_Raft{Raft: data}, Instances: m.Instances, Stints: m.Stints}
}
