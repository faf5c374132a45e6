package monitor_test

import (
	"testing"

	"ledgerline/internal/core/node"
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
