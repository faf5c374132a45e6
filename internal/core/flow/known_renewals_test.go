//go:build known

package flow

import (
	"testing"

	"ledgerline/internal/core/node"
)

// A gateway refuses a write that has waited two seconds for a cache lease to end (journal/bugs/J42-J43-a-few-users-stop-everybodys-lease-time.md).
func TestAFewUsersRenewalsDoNotProlongADeadClientsCacheLease(t *testing.T) {
	c := newRatedCell(8*ratedCalls, 8000)
	c.slowestLag = 4 * node.Tenth
	var still, longest node.Ticks
	c.users = func() {
		c.flood(8, keepAlive, 150)
		still++
		if c.gate.AdmitsRenewals() {
			still = 0
		}
		longest = max(longest, still)
	}
	c.run(2 * respiteTicks)
	if longest > 2*node.Second {
		t.Errorf("nobody's lease could end for %v", longest.Duration())
	}
}
