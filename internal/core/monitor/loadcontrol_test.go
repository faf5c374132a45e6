package monitor_test

import (
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/core/flow"
	"ledgerline/internal/core/monitor"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// Clients retry a lack of majority at another gateway, but hardly an overload.
func TestALeaderThatIsCutOffCallsNothingAnOverload(t *testing.T) {
	// How long it goes on leading depends on when Raft last checked its quorum.
	for phase := range node.Ticks(10) {
		c := newCell(t)
		c.run(phase * node.Tenth)
		expectNoOverloadOnceCutOff(t, c)
	}
}

func expectNoOverloadOnceCutOff(t *testing.T, c *cell) {
	c.cutOff = c.view.Leader
	var bundles []*wire.Bundle
	for id := range uint64(6) {
		bundles = append(bundles, &wire.Bundle{Id: id + 1, Gateway: gateway.ID, Count: wire.MaxBundleCalls, Cost: wire.MaxBundleCalls})
	}
	c.tellLeader(&wire.Message{Body: &wire.Message_Submission{Submission: &wire.Submission{Bundles: bundles}}})
	c.run(2 * node.Second)
	if len(c.refusals) == 0 {
		t.Fatal("the gate kept nothing back")
	}
	for _, refusal := range c.refusals {
		if refusal.Reason == wire.Refusal_OVERLOADED {
			t.Errorf("refused: %v", refusal)
		}
	}
}

func TestAFullLogSaysSoAndTakesNoIdleRounds(t *testing.T) {
	c := newCell(t)
	for _, m := range c.monitors {
		m.Actor.(*monitor.Monitor).FillLog()
	}
	c.run(node.Second)
	before := c.view.Round
	c.run(5 * node.Second)
	// Four checkpoints a second take two rounds each, until they reach their own bound.
	if rounds := c.view.Round - before; rounds > 5*4*2 {
		t.Errorf("the log took %d rounds in 5 s", rounds)
	}
	if !slices.ContainsFunc(c.view.Alarms, func(alarm string) bool { return strings.Contains(alarm, "for the log to be trimmed") }) {
		t.Errorf("the alarms are %q", c.view.Alarms)
	}
}

func TestTheViewSaysWhatBrakesTheCell(t *testing.T) {
	c := newCell(t)
	c.seat(1).dawdles = true
	dawdler := c.view.Seats[1].Executor
	for tick := uint64(0); c.view.Budget.GetBrake() == "" && tick < uint64(2*node.Second); tick++ {
		bundle := &wire.Bundle{Gateway: gateway.ID, Id: tick, Cost: uint32(50 * ratedLoad / int(node.Second))}
		c.tellLeader(&wire.Message{Body: &wire.Message_Submission{Submission: &wire.Submission{Bundles: []*wire.Bundle{bundle}}}})
		c.run(1)
	}
	if budget := c.view.Budget; budget.Brake != string(flow.ByRating) || budget.BrakeNode != dawdler {
		t.Errorf("beside %s the budget is %v", dawdler, budget)
	}
	c.seat(1).dawdles = false
	c.run(4 * node.Second)
	if budget := c.view.Budget; budget.Brake != "" || budget.BrakeNode != "" {
		t.Errorf("once the load has ended the budget is %v", budget)
	}
}
