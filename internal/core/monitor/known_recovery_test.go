//go:build known

package monitor_test

import (
	"slices"
	"testing"

	"ledgerline/internal/core/monitor"
	"ledgerline/internal/core/node"
	"ledgerline/internal/lab/nodetest"
)

// The old leader ran on through the recovery, cut off, and its machine was not replaced. Its marker says that every commit is on it.
// The machine that lost its disk was set up from a copy of its folder that is older than the recovery.
func TestALogFromBeforeARecoveryAdmitsNobodyWhoHasNoNote(t *testing.T) {
	c := newCell(t)
	absent := c.monitor(c.view.Leader)
	others := slices.DeleteFunc(slices.Clone(c.monitors), func(m *monitorNode) bool { return m == absent })
	c.cutOff = others[0].env.Self().ID
	c.run(3 * node.Second)

	// The others are recovered and serve, out of its hearing. Then one is down, and one loses its disk.
	c.recoverOnto(others...)
	blank := others[1]
	blank.env = nodetest.New(t, blank.env.Self()).AfterPowerCut() // a new life
	var err error
	blank.Actor, err = monitor.New(blank.env, c.layout, nil)
	if err != nil {
		t.Fatal(err)
	}
	last := c.view.Round
	c.run(3 * node.Second)
	if c.view.Round > last+2 {
		t.Errorf("%s went on from round %d to %d, with the log from before the recovery", c.view.Leader, last, c.view.Round)
	}
}
