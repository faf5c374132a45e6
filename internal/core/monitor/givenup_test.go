package monitor_test

import (
	"bytes"
	"crypto/sha256"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/core/monitor/state"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/lab/nodetest"
)

func TestALiarCannotSecondARoundThatARecoveryGaveUp(t *testing.T) {
	const round = 1 << 20
	hash := bytes.Repeat([]byte{1}, sha256.Size)
	signed := func(recoveredAt uint64) []byte {
		return wire.SignRound(nodetest.New(t, nodetest.Peer("m9", node.Monitor)).Sign, recoveredAt, round, hash)
	}
	certified := func(millis int64) []byte {
		return (&wire.Certificate{WallTime: time.UnixMilli(millis).UnixNano()}).Dating()
	}
	for name, test := range map[string]struct {
		signature []byte
		refutes   bool
	}{
		"signed before it":    {signature: signed(0)},
		"certified before it": {signature: certified(recoveredAt - 1)},
		"signed since":        {signature: signed(recoveredAt), refutes: true},
		"certified since":     {signature: certified(recoveredAt + 1), refutes: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCell(t)
			c.recoverOnto(c.monitors...)
			c.openMonitors()
			c.run(3 * node.Second)
			c.executor("a1").head = &wire.Head{Round: round, Hash: hash, Signature: test.signature}
			c.executor("b1").head = &wire.Head{Round: round, Hash: hash}
			c.run(node.Tenth)
			if alarms := strings.Join(c.view.Alarms, "; "); strings.Contains(alarms, "is stale") != test.refutes {
				t.Errorf("the alarms are %q", alarms)
			}
		})
	}
}

// The cell went on after the folders had been gathered.
func TestTwoVariantsRefuteARecoveryThatWasToLoseNothing(t *testing.T) {
	const round = 1 << 20
	hash := bytes.Repeat([]byte{1}, sha256.Size)
	for holders, refutes := range map[string]bool{"a1 b1": true, "a1 a2": false} {
		c := newCell(t)
		first := state.First(c.layout).State
		first.LosslessRecovery = recoveredAt
		c.recoverFrom(first, c.monitors...)
		for _, id := range strings.Fields(holders) {
			c.executor(id).head = &wire.Head{Round: round, Hash: hash, Signature: wire.SignRound(c.monitors[0].env.Sign, 0, round, hash)}
		}
		c.openMonitors()
		c.run(3 * node.Second)
		if alarms := strings.Join(c.view.Alarms, "; "); strings.Contains(alarms, "is stale") != refutes {
			t.Errorf("with %s ahead, the alarms are %q", holders, alarms)
		}
	}
}
