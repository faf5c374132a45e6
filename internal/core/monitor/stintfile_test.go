package monitor_test

import (
	"bytes"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// The operator's word is that the disk has lost nothing, and this one is known to have.
func TestAnOperatorDoesNotAdmitAMonitorWhoseStintsAreSpoilt(t *testing.T) {
	for _, spoilt := range []bool{false, true} {
		n := newNewcomer(t, 2)
		n.replicate(2, new(raftpb.Entry))
		if spoilt {
			n.check(disk.Replace(n.env.Disk(), "stints", bytes.Repeat([]byte{1}, 8192)))
		}
		n.answering = []string{"m3"}
		n.note = new(memoryNote)
		n.start(n.env.AfterPowerCut())
		n.run(2 * node.Second)
		n.Receive(gateway, &wire.Message{Body: &wire.Message_Command{Command: &wire.Command{Kind: wire.Command_ADMIT}}})
		n.run(node.Second)
		if n.hasSaid(raftpb.MsgPreVote) == spoilt {
			t.Errorf("with spoilt stints: %v, it said %v", spoilt, n.said)
		}
	}
}
