package sim

import (
	"slices"
	"testing"
	"time"

	"ledgerline/internal/core/monitor/timeout"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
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

// longestWait lets time pass, and returns the longest that a client has waited for one attempt.
func (c cast) longestWait(span time.Duration) time.Duration { return c.longestWaitSince(0, span) }

func (c cast) longestWaitSince(since, span time.Duration) (longest time.Duration) {
	for end := c.now + span; c.broken == nil && c.now < end; {
		c.runUntil(c.now + time.Millisecond)
		for _, client := range c.clients {
			if client.waiting != nil {
				longest = max(longest, c.now-max(client.waiting.sentAt, since))
			}
		}
	}
	return longest
}

// A new leader judges afresh, so stalls that each cost an election would keep a late seat for ever.
func TestALeaderThatKeepsStallingStillJudges(t *testing.T) {
	stage(t, func(c cast) {
		c.runUntil(c.now + timeout.Probation.Duration())
		const span = 8 * time.Second
		hung, elections := c.seats[0], 0
		c.trouble(span, hung)
		c.freeze(span, hung)
		for end := c.now + span - time.Second; c.broken == nil && c.now < end; {
			term := c.oracle.view.Term
			c.freeze(harmlessPause/2, c.storm.leader())
			c.runUntil(c.now + time.Second)
			if c.oracle.view.Term != term {
				elections++
			}
		}
		held := slices.ContainsFunc(c.oracle.view.Seats[:wire.SeatCount], func(s *wire.Seat) bool { return s.Executor == hung.ID })
		if held || elections > 2 {
			c.violate(Steady, "there were %d elections, and %v holds its seat: %v", elections, hung, held)
		}
		c.runUntil(c.now + time.Second)
	})
}

func TestAStallOfAllMonitorsIsOverWithinASecond(t *testing.T) {
	stage(t, func(c cast) {
		c.runUntil(c.now + timeout.Probation.Duration())
		const stall = 3 * time.Second
		for _, monitor := range c.sitesOf(node.Monitor) {
			c.freeze(stall+c.between(0, 100*time.Millisecond), monitor)
		}
		c.runUntil(c.now + stall + time.Second)
		before := c.gatewayErrors()
		wait := c.longestWait(2 * time.Second)
		if wait > 300*time.Millisecond || c.gatewayErrors() > before {
			c.violate(Serves, "a second after the stall, a request waited for %v and %d failed", wait, c.gatewayErrors()-before)
		}
	})
}

// The oracle sees to it that nobody is ejected.
func TestAShortPauseOfTheLeaderFailsNoRequest(t *testing.T) {
	stage(t, func(c cast) {
		c.runUntil(c.now + timeout.Probation.Duration())
		c.untilAWriteIsInFlight(c.between(0, 2*node.Tick))
		before := c.gatewayErrors()
		c.freeze(harmlessPause, c.leader)
		c.runUntil(c.now + 3*time.Second)
		if c.gatewayErrors() > before {
			c.violate(Serves, "%d requests failed", c.gatewayErrors()-before)
		}
	})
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
				c.runUntil(c.now + timeout.Probation.Duration())
				c.untilAWriteIsInFlight(c.between(0, 2*node.Tick))
				before, term := c.gatewayErrors(), c.oracle.view.Term
				// A sync that is under way ends before the disk hangs. What it cost before the fault is not the election's.
				var since time.Duration
				if name == "hung disk" && c.now < c.leader.hiccupEnds {
					since = c.now
				}
				harm(c)
				wait := c.longestWaitSince(since, 3*time.Second)
				if limit := 200*time.Millisecond + 30*(c.pace.message+c.pace.job) + 15*c.pace.sync; wait > limit {
					c.violate(Serves, "a request waited for %v, which is over %v", wait, limit)
				}
				if c.oracle.view.Term == term || c.gatewayErrors() > before {
					c.violate(Serves, "%d requests failed between terms %d and %d", c.gatewayErrors()-before, term, c.oracle.view.Term)
				}
			})
		})
	}
}
