//go:build known

package flow

import (
	"testing"

	"ledgerline/internal/core/node"
)

// No cache lease ends while lease time stands still, so a dead holder's directories can then not be written.
func TestAFewUsersCannotStopLeaseTimeForGood(t *testing.T) {
	const users, perTenth, span = 8, 150, 120 * node.Second
	c := newRatedCell(8*ratedCalls, 8000)
	c.slowestLag = 4 * node.Tenth
	var leaseTime node.Ticks
	c.users = func() {
		c.flood(users, keepAlive, perTenth)
		if c.gate.AdmitsRenewals() {
			leaseTime++
		}
	}
	c.run(long)
	leaseTime = 0
	c.run(span)
	if leaseTime < 4*node.Tenth {
		t.Errorf("no cache lease could end: lease time ran for %d ticks of %d", leaseTime, span)
	}
}
