package flow

import (
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

// expectKeepalivesOrStoppedLeaseTime has eight users keep their sessions alive beside a holder that trails.
// The seats could do many times as much.
func expectKeepalivesOrStoppedLeaseTime(t *testing.T, c *cell, perSecond int) {
	t.Helper()
	const users = 8
	c.slowestLag = 4 * node.Tenth
	// Clients go by the clock, however long the leader's ticks are.
	perTenth := perSecond * int(c.tickLength) / int(node.Tick) / 10 / users
	var leaseTime node.Ticks
	c.users = func() {
		c.flood(users, keepAlive, perTenth)
		if c.gate.AdmitsRenewals() {
			leaseTime++
		}
	}
	c.run(long)
	leaseTime = 0
	o := c.run(long)
	if o.refused["flood"] > 0 && leaseTime > 0 {
		t.Errorf("%d keepalives were refused and %d done, while lease time ran for %d ticks of %d", o.refused["flood"], o.done["flood"], leaseTime, long)
	}
}

func TestKeepalivesAboveTheRatingCostNoSessionBesideALiar(t *testing.T) {
	expectKeepalivesOrStoppedLeaseTime(t, newRatedCell(8*ratedCalls, 8000), 12_000)
}

func TestKeepalivesWithinTheRatingCostNoSessionUnderAStarvedLeader(t *testing.T) {
	c := newRatedCell(8*ratedCalls, 8000)
	c.tickLength = 2 * node.Tick
	expectKeepalivesOrStoppedLeaseTime(t, c, 4000)
}

func TestRetriesDoNotMakeAFloodOfAUsersRenewals(t *testing.T) {
	l := newLone(leastWindow)
	l.capacity = 1
	retries := 0
	for tenth := range 60 {
		l.send("ada", meta.OpRenew, 1, 300+retries)
		l.told.RefusesRenewals = false
		l.run(node.Tenth, func() {})
		retries = l.refused["ada renews"]
		if retries > 0 && !l.told.RefusesRenewals {
			t.Fatalf("in tenth %d, %d were refused while lease time ran", tenth, retries)
		}
	}
	if l.urgent <= mostRenewals {
		t.Errorf("only %d wait", l.urgent)
	}
}

// retryTicks is the longest that the Go client rests before it sends a renewal again.
const retryTicks = 5 * node.Tenth

func TestLeaseTimeStandsStillBetweenTheRefusalsOfOneRenewal(t *testing.T) {
	l := newLone(leastWindow)
	l.capacity = 0
	l.send("admin", meta.OpKeepAlive, 1, overbooking*leastWindow)
	for where, send := range map[string]func(*Gate){
		"gateway": func(*Gate) { l.send("ada", meta.OpRenew, 1, 1) },
		"leader":  func(g *Gate) { g.Admit(&wire.Bundle{Urgent: true, Cost: 1}) },
	} {
		l.run(long, func() {})
		gate := NewGate(ratedLoad)
		period := map[string]node.Ticks{"gateway": patienceTicks, "leader": MaxWait}[where] + retryTicks
		for tick := range 4 * period {
			if tick%period == 0 {
				send(gate)
			}
			l.told.RefusesRenewals = false
			l.run(1, func() {})
			gate.Hear("g1", &l.told)
			gate.Tick(Backlogs{}, Progress{})
			if tick > MaxWait && gate.AdmitsRenewals() {
				t.Fatalf("the %s refuses it, and lease time runs after %v", where, tick.Duration())
			}
		}
	}
}

// It keeps just so many waiting that they are held up, which a fixed limit on their number would allow.
func TestOneUserCannotStopLeaseTime(t *testing.T) {
	for _, company := range []int{0, 1} {
		for _, waiting := range []int{700, 900, 3000, mostRenewals, 4 * mostRenewals} {
			c := newRatedCell(ratedCalls, 4000)
			c.slowestLag = trailing
			var stopped node.Ticks
			c.users = func() {
				c.send("mallory", "flood", keepAlive, waiting-c.gateways[0].urgent)
				c.send("ada", "ada", stat, company)
				if c.now > 3*node.Second && !c.gate.AdmitsRenewals() {
					stopped++
				}
			}
			if c.run(long); stopped > 0 {
				t.Errorf("with %d waiting beside %d others, lease time stood still for %v", waiting, company, stopped.Duration())
			}
		}
	}
}
