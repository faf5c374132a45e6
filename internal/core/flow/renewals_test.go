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

// leaseTimeUnder counts the ticks in which lease time may run at a gate, while a gateway says at some of them that it refuses renewals.
func leaseTimeUnder(g *Gate, span node.Ticks, othersRenew bool, refuses func(node.Ticks) bool) (ran node.Ticks) {
	for tick := range span {
		if othersRenew {
			renewal := &wire.Bundle{Urgent: true, Cost: 1}
			g.Admit(renewal)
			g.Order(renewal)
			g.Release([]*wire.Bundle{renewal})
		}
		g.Hear("g1", &wire.Demand{RefusesRenewals: refuses(tick)})
		g.Tick(Backlogs{}, Progress{})
		if g.AdmitsRenewals() {
			ran++
		}
	}
	return ran
}

func TestRefusedRenewalsHaveARespiteAndAnOutageHasNoEnd(t *testing.T) {
	always := func(node.Ticks) bool { return true }
	never := func(node.Ticks) bool { return false }
	withPauses := func(tick node.Ticks) bool { return tick%(20*node.Second) > 3*node.Tenth }
	g := NewGate(ratedLoad)
	for _, step := range []struct {
		what                 string
		othersRenew          bool
		refuses              func(node.Ticks) bool
		seconds, least, most node.Ticks
	}{
		{"the respite", true, always, 30, 0, 0},
		{"a flood that goes on", true, always, 98, 19, 21},
		{"an outage", false, always, 600, 0, 0},
		{"a flood with pauses", true, withPauses, 100, 19, 21},
		{"a calm", true, never, 10, 9, 10},
		{"the next respite", true, always, 30, 0, 0},
	} {
		ran := leaseTimeUnder(g, step.seconds*node.Second, step.othersRenew, step.refuses)
		if ran < step.least*node.Second || ran > step.most*node.Second {
			t.Errorf("in %s, lease time ran for %v of %d s", step.what, ran.Duration(), step.seconds)
		}
	}
}

// Turns are by name, so those who lose by the end of the respite are the ones who ask for most.
func TestAModestUserRenewsThroughoutALongFloodOfKeepalives(t *testing.T) {
	c := newRatedCell(8*ratedCalls, 8000)
	c.slowestLag = 4 * node.Tenth
	c.users = func() {
		c.flood(8, keepAlive, 150)
		c.send("ada", "ada", keepAlive, 10)
	}
	o := c.run(2 * respiteTicks)
	if o.refused["flood"] == 0 || o.refused["ada"] > 0 {
		t.Errorf("%v were refused, and %v done", o.refused, o.done)
	}
}
