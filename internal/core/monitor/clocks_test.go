package monitor_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

const weekend = 60 * time.Hour

func (c *cell) stepClocks(step time.Duration) {
	for _, m := range c.monitors {
		m.env.Clock += step
	}
}

// orders reports whether the cell puts a bundle in a round. It must otherwise refuse it.
func (c *cell) orders(bundle *wire.Bundle) bool {
	c.t.Helper()
	bundle.Gateway = gateway.ID
	bundle.Cost = 1
	bundle.Count = 1
	c.refusals = nil
	c.tellLeader(&wire.Message{Body: &wire.Message_Submission{Submission: &wire.Submission{Bundles: []*wire.Bundle{bundle}}}})
	ordered := slices.ContainsFunc(c.roundsOf(node.Second), func(r *wire.Round) bool { return len(r.Reads)+len(r.Writes) > 0 })
	if ordered == (len(c.refusals) > 0) {
		c.t.Fatalf("a bundle was ordered: %v; the refusals are %v", ordered, c.refusals)
	}
	return ordered
}

func (c *cell) saysThatWritesAreRefused() bool {
	return slices.ContainsFunc(c.view.Alarms, func(alarm string) bool { return strings.Contains(alarm, "writes are refused") })
}

// A retention that began at the old time would be short by the step that the operator then accepts.
func TestACellThatWasOffForDaysTakesNoWriteUntilItsClocksAreAccepted(t *testing.T) {
	c := newCell(t)
	c.stepClocks(weekend)
	for range 2 {
		c.cutPower()
		if c.orders(&wire.Bundle{Id: 1}) || !c.saysThatWritesAreRefused() {
			t.Fatalf("a write was dated days ago, or refused without a word; the alarms are %q", c.view.Alarms)
		}
	}
	if !c.orders(&wire.Bundle{Id: 2, Reads: true}) || !c.orders(&wire.Bundle{Id: 3, Urgent: true}) {
		t.Error("a read or a keepalive was refused")
	}

	c.tellLeader(&wire.Message{Body: &wire.Message_Command{Command: &wire.Command{Kind: wire.Command_ACCEPT_CLOCKS}}})
	c.run(node.Second)
	if !c.orders(&wire.Bundle{Id: 4}) || c.saysThatWritesAreRefused() {
		t.Errorf("writes are still refused; the alarms are %q", c.view.Alarms)
	}
}

func TestAWriteThatComesBeforeTheClocksAreReadIsNotDatedDaysAgo(t *testing.T) {
	c := newCell(t)
	c.stepClocks(weekend)
	for _, m := range c.monitors {
		m.env = m.env.AfterPowerCut()
	}
	c.openMonitors()
	for id := range uint64(3 * node.Second) {
		bundle := &wire.Bundle{Gateway: gateway.ID, Id: id + 1, Cost: 1, Count: 1}
		c.broadcast(gateway, &wire.Message{Body: &wire.Message_Submission{Submission: &wire.Submission{Bundles: []*wire.Bundle{bundle}}}})
		c.run(1)
	}
	if writes := c.view.GetCounters().GetWrites(); writes > 0 || !c.saysThatWritesAreRefused() {
		t.Errorf("%d writes were ordered; the alarms are %q", writes, c.view.Alarms)
	}
}

func TestAJumpThatTheCellSawStopsNoWriteButExcusesNoLaterStep(t *testing.T) {
	c := newCell(t)
	c.stepClocks(10 * weekend)
	c.run(node.Second)
	c.cutPower()
	if !c.orders(&wire.Bundle{Id: 1}) || c.saysThatWritesAreRefused() {
		t.Errorf("after a restart, writes are refused; the alarms are %q", c.view.Alarms)
	}
	// In the second case the clocks have been set right meanwhile.
	for _, step := range []time.Duration{weekend, -10 * weekend} {
		c.stepClocks(step)
		c.cutPower()
		if c.orders(&wire.Bundle{Id: 2}) {
			t.Errorf("after days switched off and a step of %v, a write was taken", step)
		}
	}
}

// No monitor hears the gateway, so none would be a better leader.
func TestLeaseTimeStandsStillWhileNoGatewayIsHeard(t *testing.T) {
	c := newCell(t)
	millisIn := func(span node.Ticks) uint64 {
		rounds := c.roundsOf(span)
		return rounds[len(rounds)-1].LeaseTime - rounds[0].LeaseTime
	}
	c.gatewayUnheard = true
	passed := millisIn(5 * node.Second)
	if passed > 1100 {
		t.Errorf("%d ms of lease time passed in 5 s in which nobody could renew", passed)
	}
	c.gatewayUnheard = false
	passed = millisIn(2 * node.Second)
	if passed < 1500 {
		t.Errorf("only %d ms of lease time passed in the 2 s after the gateway's return", passed)
	}
}

// The machine is suspended for a weekend. A retention for a period begins at the time of its round.
func TestAWriteAfterASuspensionIsNotDatedDaysAgo(t *testing.T) {
	c := newCell(t)
	for _, m := range c.monitors {
		m.env.Suspended += weekend
	}
	c.run(node.Second)
	c.expectNoWriteDatedDaysAgo()
}

// Linux's monotonic clock leaves a suspension out. The write is the first thing that the leader sees afterwards.
func TestAWriteThatComesAsTheMachineWakesIsNotDatedDaysAgo(t *testing.T) {
	c := newCell(t)
	for _, m := range c.monitors {
		m.env.Suspended += weekend
	}
	c.expectNoWriteDatedDaysAgo()
	if !c.orders(&wire.Bundle{Id: 2}) {
		t.Error("writes are refused although the step was accepted")
	}
}

// expectNoWriteDatedDaysAgo submits a write, and then accepts the step that is withheld.
func (c *cell) expectNoWriteDatedDaysAgo() {
	c.t.Helper()
	bundle := &wire.Bundle{Gateway: gateway.ID, Id: 1, Cost: 1, Count: 1}
	c.tellLeader(&wire.Message{Body: &wire.Message_Submission{Submission: &wire.Submission{Bundles: []*wire.Bundle{bundle}}}})
	rounds := c.roundsOf(node.Second)

	c.tellLeader(&wire.Message{Body: &wire.Message_Command{Command: &wire.Command{Kind: wire.Command_ACCEPT_CLOCKS}}})
	c.run(node.Second)
	now := c.roundsOf(node.Second)[0].WallTime
	for _, round := range rounds {
		age := time.Duration(now - round.WallTime)
		if len(round.Writes) > 0 && age > time.Minute {
			c.t.Errorf("a retention that began two seconds ago has already run for %v", age)
		}
	}
}

// One monitor is away, and the clock of another stood still while the cell was off.
func TestTwoClocksThatDisagreeAfterAPowerCutDateNoWrite(t *testing.T) {
	c := newCell(t)
	c.cutOff = "m3"
	c.run(5 * node.Second)
	c.monitor("m1").env.WallStep += weekend
	c.monitor("m3").env.WallStep += weekend
	c.cutPower()
	if c.orders(&wire.Bundle{Id: 1}) || !c.saysThatWritesAreRefused() {
		t.Fatalf("a write was dated days ago, or refused without a word; the alarms are %q", c.view.Alarms)
	}
	if !c.orders(&wire.Bundle{Id: 2, Urgent: true}) {
		t.Error("a keepalive was refused")
	}
	c.monitor("m1").env.WallStep -= weekend
	c.run(node.Second)
	if !c.orders(&wire.Bundle{Id: 3}) {
		t.Error("writes are refused although the clocks agree with the cell")
	}
}

// The two that are left have run all along, so they know that the cell was not off.
func TestOneBadClockStopsNoWriteWhenTheLeaderIsLost(t *testing.T) {
	for bad := range 3 {
		c := newCell(t)
		c.monitors[bad].env.WallStep += 10 * weekend
		c.run(node.Second)
		c.cutOff = c.view.Leader
		c.run(3 * node.Second)
		if c.view.Leader == c.cutOff || !c.orders(&wire.Bundle{Id: 1}) {
			t.Errorf("with clock %d ahead, %s takes no write; the alarms are %q", bad, c.view.Leader, c.view.Alarms)
		}
	}
}

func TestTheOnlyTwoClocksRaiseAnAlarmIfTheyDisagree(t *testing.T) {
	c := newCell(t)
	alarmed := func() bool { return strings.Contains(strings.Join(c.view.Alarms, ""), "they disagree") }
	c.monitor(c.view.Leader).env.WallStep -= time.Minute
	c.run(node.Second)
	if alarmed() {
		t.Error("there is an alarm while three clocks answer")
	}
	c.cutOff = c.layout.Monitors[slices.IndexFunc(c.layout.Monitors, func(id string) bool { return id != c.view.Leader })]
	c.run(2 * node.Second)
	if !alarmed() {
		t.Errorf("the alarms are %q", c.view.Alarms)
	}
}
