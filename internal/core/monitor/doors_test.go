package monitor_test

import (
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/lab/nodetest"
	"ledgerline/meta"
)

func (c *cell) leaseMillisIn(span node.Ticks) uint64 {
	rounds := c.roundsOf(span)
	return rounds[len(rounds)-1].LeaseTime - rounds[0].LeaseTime
}

// No monitor hears the gateway, so none would be a better leader.
func TestLeaseTimeStandsStillWhileNoGatewayIsHeard(t *testing.T) {
	c := newCell(t)
	c.gatewayUnheard = true
	if passed := c.leaseMillisIn(5 * node.Second); passed > 160 {
		t.Errorf("%d ms of lease time passed while nobody could renew", passed)
	}
	c.expectTimeToReconnect()
}

func TestLeaseTimeStandsStillWhileTheOnlyGatewayTakesItsLeave(t *testing.T) {
	c := newCell(t)
	c.gatewayClosed = true
	if passed := c.leaseMillisIn(3 * node.Second); passed > 260 {
		t.Errorf("%d ms of lease time passed while nobody could renew", passed)
	}
	c.gatewayClosed = false
	c.expectTimeToReconnect()
}

func TestLeaseTimeStandsStillWhileTheOnlyGatewayLacksTheRules(t *testing.T) {
	c := newCell(t)
	c.gatewayRules = meta.NewestRules - 1
	if passed := c.leaseMillisIn(3 * node.Second); passed > 160 {
		t.Errorf("%d ms of lease time passed while nobody could renew", passed)
	}
	c.gatewayRules = 0
	c.expectTimeToReconnect()
}

func TestARestartOfTheCellLeavesTimeToReconnect(t *testing.T) {
	c := newCell(t)
	c.gatewayUnheard = true
	c.cutPower()
	c.expectTimeToReconnect()
}

func (c *cell) expectTimeToReconnect() {
	c.t.Helper()
	c.gatewayUnheard = false
	if passed := c.leaseMillisIn(9 * node.Tenth); passed > 0 {
		c.t.Errorf("%d ms of lease time passed while clients were finding the gateway again", passed)
	}
	if passed := c.leaseMillisIn(2 * node.Second); passed < 1500 {
		c.t.Errorf("only %d ms of lease time passed in the next 2 s", passed)
	}
}

// stutter has the gateway fall silent for 0.7 s in every 1.6 s, and returns the lease time that passes.
func (c *cell) stutter(times int) (millis uint64) {
	for range times {
		c.gatewayUnheard = true
		millis += c.leaseMillisIn(7 * node.Tenth)
		c.gatewayUnheard = false
		millis += c.leaseMillisIn(9 * node.Tenth)
	}
	return millis
}

func TestLeaseTimeRunsBetweenTheStallsOfAGateway(t *testing.T) {
	if passed := newCell(t).stutter(10); passed < 5000 {
		t.Errorf("only %d ms of lease time passed in the 9 s for which the gateway served", passed)
	}
}

func TestAnOutageLongAfterAGatewaysStallsLeavesTimeToReconnect(t *testing.T) {
	c := newCell(t)
	c.stutter(10)
	c.roundsOf(5 * node.Second)
	c.gatewayUnheard = true
	c.roundsOf(node.Second)
	c.expectTimeToReconnect()
}

// loseAGateway has the clients of a second gateway queue at the one that is left.
func (c *cell) loseAGateway() {
	for _, m := range c.monitors {
		m.Link(nodetest.Peer("g2", node.Gateway), false)
	}
	c.gatewayQueues = true
}

func TestLeaseTimeStandsStillWhileALostGatewaysClientsQueue(t *testing.T) {
	c := newCell(t)
	c.loseAGateway()
	if passed := c.leaseMillisIn(10 * node.Second); passed > 150 {
		t.Errorf("%d ms of lease time passed while clients waited for their handshakes", passed)
	}
	c.gatewayQueues = false
	if passed := c.leaseMillisIn(2 * node.Second); passed < 1400 {
		t.Errorf("only %d ms of lease time passed in the next 2 s", passed)
	}
}

func TestLeaseTimeStandsStillWhileARestartedCellsClientsQueue(t *testing.T) {
	c := newCell(t)
	c.gatewayQueues = true
	c.cutPower()
	if passed := c.leaseMillisIn(5 * node.Second); passed > 0 {
		t.Errorf("%d ms of lease time passed while clients waited for their handshakes", passed)
	}
}

func TestAFloodOfHandshakesStopsNoLeaseTime(t *testing.T) {
	c := newCell(t)
	c.gatewayQueues = true
	if passed := c.leaseMillisIn(3 * node.Second); passed < 2900 {
		t.Errorf("only %d ms of lease time passed in 3 s", passed)
	}
}

func TestAFloodThatIsUnderWayWhenAGatewayIsLostStopsNoLeaseTime(t *testing.T) {
	c := newCell(t)
	c.gatewayQueues = true
	c.run(3 * node.Second)
	c.loseAGateway()
	if passed := c.leaseMillisIn(3 * node.Second); passed < 2900 {
		t.Errorf("only %d ms of lease time passed in 3 s", passed)
	}
}

func TestAQueueThatNeverEndsStopsLeaseTimeOnlyForAWhile(t *testing.T) {
	c := newCell(t)
	c.loseAGateway()
	c.run(15 * node.Second)
	var passed uint64
	for range 10 {
		c.loseAGateway()
		passed += c.leaseMillisIn(node.Second)
	}
	if passed < 6000 {
		t.Errorf("only %d ms of lease time passed in 10 s", passed)
	}
}

func TestAQueueAtEveryLossStopsLeaseTimeOnlyForAWhile(t *testing.T) {
	c := newCell(t)
	c.loseAGateway()
	c.run(15 * node.Second)
	var passed uint64
	for range 10 {
		c.gatewayQueues = false // or it would pass for a flood
		passed += c.leaseMillisIn(2 * node.Tenth)
		c.loseAGateway()
		passed += c.leaseMillisIn(8 * node.Tenth)
	}
	if passed < 6000 {
		t.Errorf("only %d ms of lease time passed in 10 s", passed)
	}
}

func (c *cell) holdVotes(held bool) {
	for _, e := range c.executors {
		e.dawdles = held
	}
}

func TestLeaseTimeStandsStillSoonAfterTheSeatsDo(t *testing.T) {
	c := newCell(t)
	for range 2 {
		c.holdVotes(true)
		if passed := c.leaseMillisIn(node.Second); passed > 210 {
			t.Errorf("%d ms of lease time passed while no renewal was answered", passed)
		}
		c.holdVotes(false)
		c.run(node.Tenth)
	}
}

func TestLeaseTimeKeepsItsPaceWhileTheSeatsAnswerInFits(t *testing.T) {
	c := newCell(t)
	var passed uint64
	for range 10 {
		c.holdVotes(true)
		passed += c.leaseMillisIn(5 * node.Tenth)
		c.holdVotes(false)
		c.run(1)
	}
	if passed < 4000 {
		t.Errorf("only %d ms of lease time passed in 5 s", passed)
	}
}

func TestLeaseTimeRunsWhileTheSeatsAnswerInFitsThatAreRefusedFor(t *testing.T) {
	c := newCell(t)
	var passed uint64
	for range 10 {
		c.holdVotes(true)
		passed += c.leaseMillisIn(8 * node.Tenth)
		c.holdVotes(false)
		passed += c.leaseMillisIn(node.Tenth)
	}
	if passed < 6000 {
		t.Errorf("only %d ms of lease time passed in 9 s", passed)
	}
}

func TestOnePauseOfTheSeatsMakesNoWaitUsual(t *testing.T) {
	c := newCell(t)
	c.holdVotes(true)
	c.run(6 * node.Tenth)
	c.holdVotes(false)
	c.run(4 * node.Tenth)
	c.holdVotes(true)
	if passed := c.leaseMillisIn(node.Second); passed > 210 {
		t.Errorf("%d ms of lease time passed while no renewal was answered", passed)
	}
}
