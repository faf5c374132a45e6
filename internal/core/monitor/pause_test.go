package monitor_test

import (
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// outcomeOf gives a monitor an order, and returns the outcome that comes within a few ticks, or nil.
func (c *cell) outcomeOf(monitor string, command *wire.Command) *wire.Outcome {
	c.outcomes = nil
	c.monitor(monitor).Receive(gateway, &wire.Message{Body: &wire.Message_Command{Command: command}})
	c.run(3)
	if c.outcomes == nil {
		return nil
	}
	return c.outcomes[0]
}

func pauseFor(limitMs uint32) *wire.Command {
	return &wire.Command{Kind: wire.Command_PAUSE_WRITES, LimitMs: limitMs}
}

// pause returns the order that ends it.
func (c *cell) pause(limitMs uint32) (resume *wire.Command) {
	c.t.Helper()
	outcome := c.outcomeOf(c.view.Leader, pauseFor(limitMs))
	if outcome.GetCheckpoint() == 0 {
		c.t.Fatalf("a pause gave %v", outcome)
	}
	return &wire.Command{Kind: wire.Command_RESUME_WRITES, Checkpoint: outcome.Checkpoint}
}

func (c *cell) submitOne(bundle *wire.Bundle) {
	bundle.Gateway = gateway.ID
	bundle.Cost = 1
	bundle.Count = 1
	c.tellLeader(&wire.Message{Body: &wire.Message_Submission{Submission: &wire.Submission{Bundles: []*wire.Bundle{bundle}}}})
}

func (c *cell) expectOrdered(reads, writes uint64) {
	c.t.Helper()
	c.run(node.Tenth)
	if got := c.view.Counters; got.Reads != reads || got.Writes != writes || c.refusals != nil {
		c.t.Fatalf("%d reads and %d writes were ordered, want %d and %d; the refusals are %v", got.Reads, got.Writes, reads, writes, c.refusals)
	}
}

func TestAPauseKeepsOnlyOrdinaryWritesWaitingAndRefusesNone(t *testing.T) {
	c := newCell(t)
	resume := c.pause(1500)
	c.submitOne(&wire.Bundle{Id: 1, Charge: 1 << 30})
	c.submitOne(&wire.Bundle{Id: 2})
	c.submitOne(&wire.Bundle{Id: 3, Urgent: true})
	c.submitOne(&wire.Bundle{Id: 4, Reads: true, Charge: 1 << 30})
	c.expectOrdered(1, 1)
	c.run(node.Second)
	c.expectOrdered(1, 1)
	if outcome := c.outcomeOf(c.view.Leader, resume); outcome == nil || outcome.Error != "" {
		t.Fatalf("resuming gave %v", outcome)
	}
	c.expectOrdered(1, 3)
}

func TestAPauseRunsOutAndNoLaterOnePassesForIt(t *testing.T) {
	c := newCell(t)
	expectRefused := func(what string, command *wire.Command) {
		t.Helper()
		if c.outcomeOf(c.view.Leader, command).GetError() == "" {
			t.Fatalf("%s was not refused", what)
		}
	}
	expectRefused("a pause without a limit", pauseFor(0))
	expectRefused("a long pause", pauseFor(1501))
	resume := c.pause(250)
	expectRefused("a second pause", pauseFor(250))
	c.submitOne(&wire.Bundle{Id: 1})
	c.run(node.Second / 4)
	c.expectOrdered(0, 1)
	expectRefused("a pause just after another", pauseFor(250))
	expectRefused("a late end", resume)
	c.run(node.Second / 4)
	c.pause(250)
	expectRefused("the end of an earlier pause", resume)
}

func TestAPauseRunsOutWhileItsCutIsNotCommitted(t *testing.T) {
	c := newCell(t)
	c.disksStalled = true
	if outcome := c.outcomeOf(c.view.Leader, pauseFor(50)); outcome != nil {
		t.Fatalf("before any commit, a pause gave %v", outcome)
	}
	c.submitOne(&wire.Bundle{Id: 1})
	c.run(node.Tenth / 2)
	c.disksStalled = false
	c.expectOrdered(0, 1)
	if len(c.outcomes) != 1 || c.outcomes[0].Error == "" {
		t.Errorf("the pause gave %v", c.outcomes)
	}
}

// The old leader is frozen, so for it the pause neither runs out nor loses its term.
func TestNeitherLeaderConfirmsAPauseAcrossAnElection(t *testing.T) {
	c := newCell(t)
	resume := c.pause(1500)
	c.cutOff = c.view.Leader
	old := c.monitor(c.cutOff)
	awake := old.Actor
	old.Actor = frozen{awake}
	c.run(3 * node.Second)
	c.submitOne(&wire.Bundle{Id: 1})
	c.expectOrdered(0, 1)
	if c.outcomeOf(c.view.Leader, resume).GetError() == "" {
		t.Error("the new leader confirmed the pause")
	}
	old.Actor = awake
	c.outcomeOf(c.cutOff, resume)
	c.cutOff = ""
	c.run(3 * node.Second)
	if c.outcomes != nil {
		t.Errorf("the old leader answered %v", c.outcomes)
	}
}

type frozen struct{ node.Actor }

func (frozen) Tick()                             {}
func (frozen) Flush()                            {}
func (frozen) Receive(*node.Peer, *wire.Message) {}
