//go:build known

package monitor_test

import (
	"testing"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// The machine is suspended for a weekend. A retention for a period begins at the time of its round.
func TestAWriteAfterATrueStepOfTheClocksIsNotDatedDaysAgo(t *testing.T) {
	c := newCell(t)
	c.stepClocks(weekend)
	c.run(node.Second)
	bundle := &wire.Bundle{Gateway: gateway.ID, Id: 1, Cost: 1, Count: 1}
	c.tellLeader(&wire.Message{Body: &wire.Message_Submission{Submission: &wire.Submission{Bundles: []*wire.Bundle{bundle}}}})
	rounds := c.roundsOf(node.Second)

	c.tellLeader(&wire.Message{Body: &wire.Message_Command{Command: &wire.Command{Kind: wire.Command_ACCEPT_CLOCKS}}})
	c.run(node.Second)
	now := c.roundsOf(node.Second)[0].WallTime
	for _, round := range rounds {
		age := time.Duration(now - round.WallTime)
		if len(round.Writes) > 0 && age > time.Minute {
			t.Errorf("a retention that began two seconds ago has already run for %v", age)
		}
	}
}
