package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/core/monitor/timeout"
	"ledgerline/internal/core/node"
)

// beat is a stop of a node, and the time for which it then runs.
type beat struct{ stopped, running time.Duration }

func (b beat) String() string { return fmt.Sprintf("runs %v in %v", b.running, b.stopped+b.running) }

var beats = []beat{
	{10 * time.Millisecond, 6 * time.Millisecond},
	{50 * time.Millisecond, 6 * time.Millisecond},
	{70 * time.Millisecond, 30 * time.Millisecond},
	{200 * time.Millisecond, 10 * time.Millisecond},
}

// keepStopping stops the nodes that are chosen at each beat. The stops grow in the first second, so that no timeout sees one as a loss.
func (c cast) keepStopping(b beat, span time.Duration, chosen func() []*site) {
	began := c.now
	var stop func()
	stop = func() {
		stopped := min(b.stopped, 20*time.Millisecond+(c.now-began)/4)
		for _, s := range chosen() {
			if s != nil && s.running != nil {
				s.running.pause(stopped)
			}
		}
		if c.now+stopped+b.running < began+span {
			c.after(stopped+b.running, stop)
		}
	}
	stop()
}

func just(sites ...*site) func() []*site { return func() []*site { return sites } }

func atEachBeat(t *testing.T, plot func(cast, beat)) {
	t.Parallel()
	for _, b := range beats {
		t.Run(b.String(), func(t *testing.T) { stage(t, func(c cast) { plot(c, b) }) })
	}
}

func TestASlowLeaderGivesWayOnceAndFailsNoRequest(t *testing.T) {
	atEachBeat(t, func(c cast, b beat) {
		const span, limit = 8 * time.Second, 3 * time.Second
		before := c.gatewayErrors()
		c.keepStopping(b, span, just(c.leader))
		c.runUntil(c.now + limit)
		if c.oracle.view.Leader == c.leader.ID {
			c.violate(Timely, "%v still leads after %v", c.leader, limit)
		}
		c.expectTheSameLeader(span)
		if c.gatewayErrors() > before {
			c.violate(Serves, "%d requests failed", c.gatewayErrors()-before)
		}
	})
}

func TestASlowLeaderPassesOverASlowFollower(t *testing.T) {
	stage(t, func(c cast) {
		const span = 6 * time.Second
		c.keepStopping(beats[1], span, just(c.leader, c.forgetful))
		term := c.oracle.view.Term
		c.runUntil(c.now + span)
		if view := c.oracle.view; view.Leader != c.stale.ID || view.Term != term+1 {
			c.violate(Steady, "%s leads, %d terms later", view.Leader, view.Term-term)
		}
	})
}

func TestSlownessThatAllMonitorsShareMovesNoLead(t *testing.T) {
	atEachBeat(t, func(c cast, b beat) {
		const span = 8 * time.Second
		c.keepStopping(b, span, just(c.sitesOf(node.Monitor)...))
		c.expectTheSameLeader(span + 3*time.Second)
	})
}

// On crowded processors a leader misses several times the ticks that its followers do, whichever monitor it is.
func TestACrowdThatCostsTheLeaderMostMovesNoLead(t *testing.T) {
	stage(t, func(c cast) {
		const span = 8 * time.Second
		c.keepStopping(beat{60 * time.Millisecond, 40 * time.Millisecond}, span, just(c.leader))
		c.keepStopping(beat{15 * time.Millisecond, 85 * time.Millisecond}, span, just(c.forgetful, c.stale))
		c.expectTheSameLeader(span + 3*time.Second)
	})
}

// Each has a quota of processor time that is enough for a follower.
func TestTheLeadSettlesIfEveryMonitorIsSlowOnlyWhileItLeads(t *testing.T) {
	stage(t, func(c cast) {
		const span = 50 * time.Second
		c.keepStopping(beats[2], span, func() []*site { return []*site{c.byID[c.oracle.view.Leader]} })
		term := c.oracle.view.Term
		c.runUntil(c.now + span/2)
		if moves := c.oracle.view.Term - term; moves > 8 {
			c.violate(Steady, "the lead moved %d times", moves)
		}
		c.expectTheSameLeader(span / 2)
	})
}

func TestASlowFollowerNeitherDelaysAnElectionNorWinsIt(t *testing.T) {
	stage(t, func(c cast) {
		const span = 8 * time.Second
		slow := pick(c.world, c.forgetful, c.stale)
		c.runUntil(c.now + timeout.Probation.Duration())
		c.keepStopping(beat{100 * time.Millisecond, 6 * time.Millisecond}, span, just(slow))
		c.runUntil(c.now + c.between(2*time.Second, 3*time.Second))
		term := c.oracle.view.Term
		c.freeze(breakLasts, c.leader)
		c.expectNoGap(breakLasts, time.Second)
		if view := c.oracle.view; view.Leader == slow.ID || view.Term != term+1 {
			c.violate(Steady, "%s leads, %d terms later, and %v is slow", view.Leader, view.Term-term, slow)
		}
		c.runUntil(c.now + time.Second)
	})
}

func TestLeaseTimeKeepsItsPaceAmongSlowMonitors(t *testing.T) {
	atEachBeat(t, func(c cast, b beat) {
		const warmUp, span = 3 * time.Second, 5 * time.Second
		c.keepStopping(b, warmUp+span, just(c.sitesOf(node.Monitor)...))
		c.runUntil(c.now + warmUp)
		before := c.oracle.last.LeaseTime
		c.runUntil(c.now + span)
		if passed := time.Duration(c.oracle.last.LeaseTime-before) * time.Millisecond; passed < span*3/4 {
			c.violate(Timely, "%v of lease time passed in %v", passed, span)
		}
		c.runUntil(c.now + time.Second)
	})
}

func TestLeaseTimeStopsForAnOutageAmongSlowMonitors(t *testing.T) {
	t.Parallel()
	for _, kind := range []node.Kind{node.Gateway, node.Executor} {
		t.Run(string(kind), func(t *testing.T) {
			stage(t, func(c cast) {
				const warmUp, span = 3 * time.Second, 4 * time.Second
				c.keepStopping(beats[3], warmUp+span, just(c.sitesOf(node.Monitor)...))
				c.runUntil(c.now + warmUp)
				before := c.oracle.last.LeaseTime
				c.trouble(span, c.sitesOf(kind)...)
				c.freeze(span, c.sitesOf(kind)...)
				c.runUntil(c.now + span)
				if passed := time.Duration(c.oracle.last.LeaseTime-before) * time.Millisecond; passed > 1500*time.Millisecond {
					c.violate(Timely, "%v of lease time passed in an outage of %v", passed, span)
				}
			})
		})
	}
}

// All that it sends waits in a queue that keeps growing, so it still seems to commit, and no offer of the lead gets out.
func TestFollowersLeaveALeaderWhoseLinkIsBackedUp(t *testing.T) {
	i := slices.IndexFunc(SlowCases(), func(c SlowCase) bool { return c.Name == "apart/leader/link50" })
	for seed := range *plotSeeds {
		if _, err := SlowCases()[i].Run(seed, plotTrace(t)); err != nil {
			t.Error(err)
		}
	}
}
