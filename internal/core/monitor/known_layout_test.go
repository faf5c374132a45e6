//go:build known

package monitor_test

import (
	"slices"
	"testing"

	"ledgerline/internal/core/incarnation"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/lab/nodetest"
)

// The power is cut after each turn of a move. Whichever copy of the monitor then runs, the cell must go on.
func TestARebootWhileASuccessionIsPendingNeedsNoOperator(t *testing.T) {
	for turns := range 40 {
		c, moved := newPlacedCell(t)
		c.offer(2, "a", moved)
		for range turns {
			for _, m := range c.monitors {
				m.env.Clock += node.Tick
				m.Tick()
			}
			c.step()
		}
		reboot := func() bool {
			for _, m := range c.monitors {
				m.env = m.env.AfterPowerCut()
			}
			c.openMonitors()
			c.run(3 * node.Second)
			return c.view.GetVoting() == wire.SeatCount
		}
		if reboot() {
			continue
		}
		successor := nodetest.Peer(moved, node.Monitor)
		successor.Incarnation += incarnation.Generation
		c.monitor(moved).env = nodetest.New(t, successor)
		if !reboot() {
			t.Fatalf("after %d turns of a move, a reboot leaves the cell waiting for an operator", turns)
		}
	}
}

// KN31: see journal/bugs/RX2-a-move-beside-a-dead-monitor.md. A machine dies after each turn of another monitor's move.
func TestAMachineThatDiesAsAnotherMonitorMovesCanBeReplaced(t *testing.T) {
	for turns := range 40 {
		c, moved := newPlacedCell(t)
		dying := c.layout.Monitors[slices.IndexFunc(c.layout.Monitors, func(id string) bool { return id != c.view.Leader && id != moved })]
		c.offer(2, "a", moved)
		for range turns {
			for _, m := range c.monitors {
				m.env.Clock += node.Tick
				m.Tick()
			}
			c.step()
		}
		c.cutOff = dying
		t.Logf("a death after %d turns, and then the layouts %v", turns, c.recordedSerials())
		c.run(6 * node.Second)
		c.offer(2, "a", dying)
		c.awaitWardenHearsOf(2)
	}
}
