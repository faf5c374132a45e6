package control

import (
	"testing"

	"ledgerline/internal/core/monitor/judge"
	"ledgerline/internal/core/node"
)

// Load control refuses writes for the slowest store's sake, which must not be one that was only away.
func TestAStoreThatReturnsIsNotTheSlowestUntilItHasCaughtUp(t *testing.T) {
	c := newCell([]string{"a1", "b1", "c1", "a2"})
	standby := c.puppets[3]
	lagAfter := func(habit string, ticks node.Ticks) uint64 {
		standby.habit = habit
		c.run(ticks)
		_, slowest := c.judge.StoreLags()
		return slowest
	}
	lagAfter("honest", node.Second)
	lagAfter("hung", 5*node.Second)
	returned := lagAfter("frozen", node.Second)
	if !c.judge.Present(standby.id) || c.judge.Current(standby.id) || returned > 1 {
		t.Errorf("with the standby at checkpoint %d of %d, the slowest lags by %d", standby.claims, c.state.Certified, returned)
	}
	lagAfter("honest", node.Second)
	fallen := lagAfter("frozen", 5*node.Second)
	if fallen <= judge.CurrentCheckpoints {
		t.Errorf("a standby that fell behind while it was heard lags by %d", fallen)
	}
}
