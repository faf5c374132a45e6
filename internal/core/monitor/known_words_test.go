//go:build known

package monitor_test

import (
	"testing"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/lab/nodetest"
)

// Elections fail for a while, so there is no leader, and yet no monitor waits for another.
func TestAnAdmissionThatEveryMonitorRefusedEndsNoWait(t *testing.T) {
	servesAfter := func(election func(*cell)) bool {
		c := newCell(t)
		c.executor("a2").head = nil
		c.executor("b2").head = nil
		for _, m := range c.monitors {
			m.env = m.env.AfterPowerCut()
		}
		c.openMonitors()
		c.run(2 * node.Second)
		c.runWithoutRaft(4 * node.Second)
		election(c)
		c.run(15 * node.Second)
		return c.serves()
	}
	if servesAfter(func(*cell) {}) {
		t.Fatal("the cell does not wait for its witnesses in the first place")
	}
	if servesAfter((*cell).admitInVain) {
		t.Error("the cell serves without its witnesses, on a word that every monitor refused")
	}
}

// runWithoutRaft loses Raft's messages, and delivers the monitors' others.
func (c *cell) runWithoutRaft(ticks node.Ticks) {
	for range ticks {
		for _, m := range c.monitors {
			m.env.Clock += node.Tick
			m.Tick()
			m.Flush()
			for m.env.RunJob() {
				m.Flush()
			}
			for _, letter := range m.env.TakeSent() {
				if letter.GetRaft() == nil {
					c.deliver(m.env.Self(), letter)
				}
			}
		}
	}
}

func (c *cell) admitInVain() {
	for _, m := range c.monitors {
		refusal := ""
		m.env.OnSend = func(letter nodetest.Letter) { refusal += letter.GetOutcome().GetError() }
		m.Receive(gateway, &wire.Message{Body: &wire.Message_Command{Command: &wire.Command{Kind: wire.Command_ADMIT}}})
		m.env.OnSend = nil
		if refusal == "" {
			c.t.Fatalf("%s took the word", m.env.Self().ID)
		}
		c.t.Log(refusal)
	}
}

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
