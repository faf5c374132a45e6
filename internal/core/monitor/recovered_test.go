package monitor_test

import (
	"testing"

	"ledgerline/internal/core/monitor"
	"ledgerline/internal/core/monitor/state"
	"ledgerline/internal/core/node"
	"ledgerline/internal/daemon/pki"
	"ledgerline/internal/lab/nodetest"
)

// recoverOnto gives some monitors a new log and an empty disk otherwise. It does not start them.
func (c *cell) recoverOnto(monitors ...*monitorNode) {
	first := state.First(c.layout).State
	first.RecoveredAt = 1 << 40
	for _, m := range monitors {
		m.env = nodetest.New(c.t, m.env.Self())
		err := monitor.WriteRecovered(m.env.Disk(), c.layout, first, nil)
		if err != nil {
			c.t.Fatal(err)
		}
	}
}

// With two of three replaced, no majority is left that could record their successions.
func TestARecoveredLogNamesTheMonitorsOfItsLayout(t *testing.T) {
	for _, replaced := range []bool{true, false} {
		c := newCell(t)
		c.layout.MonitorMoves = map[string]uint64{"m2": 1, "m3": 1}
		c.recoverOnto(c.monitors...)
		if replaced {
			c.monitor("m2").env.Self().Incarnation += pki.Generation
			c.monitor("m3").env.Self().Incarnation += pki.Generation
		}
		c.openMonitors()
		c.run(3 * node.Second)
		leads := c.view != nil
		if leads != replaced {
			t.Errorf("with the keys of the new machines (%v), a monitor leads: %v", replaced, leads)
		}
	}
}
