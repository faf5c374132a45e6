package sim

import (
	"slices"
	"testing"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/fault"
)

// gatewayErrors counts the refusals and unknown outcomes so far.
func (c cast) gatewayErrors() int {
	return c.result.Counts["errors: NO_MAJORITY"] + c.result.Counts["errors: OVERLOADED"] + c.result.Counts["errors: OUTCOME_UNKNOWN"]
}

// untilAWriteIsInFlight stops when a gateway has sent a write that no leader has handed out yet, and so long after.
func (c cast) untilAWriteIsInFlight(later time.Duration) {
	inFlight := func(client *client) bool {
		a := client.waiting
		return a != nil && !a.Op.IsRead() && a.bundle != nil && a.expected == nil
	}
	for c.broken == nil && !slices.ContainsFunc(c.clients, inFlight) {
		c.runUntil(c.now + 50*time.Microsecond)
	}
	c.runUntil(c.now + later)
}

// The oracle sees to it that no write is ordered twice.
func TestClientsSeeAnElectionOnlyAsAWait(t *testing.T) {
	t.Parallel()
	others := func(c cast) []*site {
		return slices.DeleteFunc(slices.Clone(c.sites), func(s *site) bool { return s == c.leader })
	}
	for name, harm := range map[string]func(cast){
		"killed":    func(c cast) { c.stop(c.leader) },
		"paused":    func(c cast) { c.freeze(2*time.Second, c.leader) },
		"cut off":   func(c cast) { c.part(2*time.Second, []*site{c.leader}, others(c)) },
		"mute":      func(c cast) { c.sever(2*time.Second, []*site{c.leader}, others(c)) },
		"deaf":      func(c cast) { c.sever(2*time.Second, others(c), []*site{c.leader}) },
		"hung disk": func(c cast) { c.set(fault.Setting{Kind: fault.HungDisk}, 2*time.Second, c.leader) },
	} {
		t.Run(name, func(t *testing.T) {
			stage(t, func(c cast) {
				c.untilAWriteIsInFlight(c.between(0, 2*node.Tick))
				before, term := c.gatewayErrors(), c.oracle.view.Term
				harm(c)
				c.runUntil(c.now + 3*time.Second)
				if c.oracle.view.Term == term || c.gatewayErrors() > before {
					c.violate(Serves, "%d requests failed between terms %d and %d", c.gatewayErrors()-before, term, c.oracle.view.Term)
				}
			})
		})
	}
}
