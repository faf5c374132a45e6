package flow

import (
	"fmt"
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/meta"
)

// These tests put users, who have a pace, before the gate and its seats.

var (
	stat        = CostOf(meta.OpStat, 1, 0)
	keepAlive   = CostOf(meta.OpKeepAlive, 1, 0)
	longListing = CostOf(meta.OpList, 70, 0)
	heavyRename = CostOf(meta.OpRename, meta.HeavyWeight, 0)
)

// ratedCalls is the rated load in a tick.
const ratedCalls = ratedLoad / uint32(node.Second)

// send has a user make some calls in every tenth of a second. The outcome has them under a label.
func (c *cell) send(user, label string, cost Cost, perTenth int) {
	if c.now%node.Tenth != 0 {
		return
	}
	g := c.gateways[0]
	if g.names[user] == nil {
		g.names[user] = &Name[call]{Pace: NewPace(user, false)}
	}
	for range perTenth {
		submit(g.Queue, g.names[user], cost, call{Cost: cost, name: label, from: g.names[user], sentAt: c.now})
	}
}

func (c *cell) flood(users int, cost Cost, perTenth int) {
	for i := range users {
		c.send(fmt.Sprint(i), "flood", cost, perTenth)
	}
}

func TestALiarHoldsUsersBelowTheRatingOnlyOnALoan(t *testing.T) {
	c := newCell(8 * ratedCalls)
	c.slowestLag = 4 * node.Tenth
	c.users = func() {
		c.flood(10, longListing, 20)
		c.send("modest", "modest", stat, 10)
	}
	first := c.run(14 * node.Second)
	later := c.run(long)
	if first.refused["modest"]+later.refused["modest"] > 0 || later.done["flood"] < 10*ratedLoad*85/100 {
		t.Errorf("at first %v were refused; later %v, and %v done", first.refused, later.refused, later.done)
	}
}

// A user with a bulk job must keep its leases beside a holder that lags, be that a liar or a hung one.
func TestALaggingHolderAndAFloodCostAUserNoRenewal(t *testing.T) {
	const tenths, renewals = 50, 50
	for what, flood := range map[string]struct {
		capacity        uint32
		users, perTenth int
		cost            Cost
	}{
		"listings":          {ratedCalls, 19, 20, longListing},
		"heavy renames":     {ratedCalls, 19, 20, heavyRename},
		"keepalives":        {6 * ratedCalls, 39, 1000, keepAlive},
		"padded keepalives": {ratedCalls, 39, 2, CostOf(meta.OpKeepAlive, meta.HeavyWeight, 0)},
	} {
		c := newCell(flood.capacity)
		c.slowestLag = 4 * node.Tenth
		c.users = func() { c.flood(flood.users, flood.cost, flood.perTenth) }
		c.run(node.Second)
		leaseTimeRan := true
		c.users = func() {
			c.flood(flood.users, flood.cost, flood.perTenth)
			c.send("ada", "stats", stat, 1200)
			c.send("ada", "renewals", keepAlive, renewals)
			leaseTimeRan = leaseTimeRan && c.gate.AdmitsRenewals()
		}
		o := c.run(tenths * node.Tenth)
		if o.refused["renewals"] > 0 || o.done["renewals"] < (tenths-1)*renewals || !leaseTimeRan {
			t.Errorf("beside %s, %v were done and %v refused; lease time ran: %v", what, o.done, o.refused, leaseTimeRan)
		}
	}
}

func TestAFloodOfKeepalivesBuriesNoSeatAndKeepsNobodyOut(t *testing.T) {
	c := newCell(ratedCalls)
	c.users = func() {
		c.flood(20, keepAlive, 500)
		c.send("ada", "ada", stat, 10)
	}
	first := c.run(3 * node.Second)
	o := c.run(long)
	expectShare(t, "the flood", o.done["flood"], ratedCalls, 0.9, 1)
	if max(first.longestWait, o.longestWait) > 2*node.Tenth || o.waited["ada"] > hurtTicks || first.refused["ada"]+o.refused["ada"] > 0 {
		t.Errorf("at first %+v; later %+v", first, o)
	}
}

func TestAFloodOfKeepalivesGetsNoMoreThanTheRatingWhileAHolderLags(t *testing.T) {
	c := newCell(8 * ratedCalls)
	c.slowestLag = 4 * node.Tenth
	c.users = func() {
		c.flood(19, keepAlive, 1200)
		c.send("ada", "ada", stat, 100)
	}
	c.run(3 * node.Second)
	o := c.run(node.Second)
	if o.done["flood"] > ratedLoad*11/10 || o.done["flood"] < ratedLoad*9/10 || o.done["ada"] < 900 {
		t.Errorf("%v were done in a second, in a cell that is rated for %d", o.done, ratedLoad)
	}
}

// The rating is then no measure of what the seats can do.
func TestAStarvedCellHoldsAFloodOfKeepalivesDown(t *testing.T) {
	c := newCell(ratedCalls / 2)
	c.thirdCapacity = ratedCalls / 4
	c.users = func() { c.flood(19, keepAlive, 1200) }
	c.run(3 * node.Second)
	if o := c.run(3 * node.Second); o.longestLag >= behindTicks {
		t.Errorf("the third seat was %d ticks behind, with %v done", o.longestLag, o.done)
	}
}

func TestUsersShareTheRatedLoadWhileAHolderLags(t *testing.T) {
	const users = 10
	c := newCell(8 * ratedCalls)
	c.users = func() {
		c.flood(users, stat, 1500)
		c.send("modest", "modest", stat, 20)
	}
	for _, step := range []struct {
		lag, settling node.Ticks
		want          int
	}{{trailing, 15 * node.Second, ratedLoad}, {0, node.Second, users * perSecond}} {
		c.slowestLag = step.lag
		c.run(step.settling)
		o := c.run(3 * node.Second)
		expectAbout(t, fmt.Sprint("with a lag of ", step.lag.Duration()), int(o.done["flood"])/3, step.want)
		if o.refused["modest"] > 0 {
			t.Error("a user who asks for little was refused")
		}
	}
}

func TestAUserWhoSendsInBurstsGetsItsPaceAndIsNotRefusedWithinIt(t *testing.T) {
	c := newCell(8 * ratedCalls)
	perTenth := 2 * perSecond / 10
	c.users = func() {
		c.send("ada", "ada", stat, perTenth)
		c.send("bob", "bob", stat, 1)
	}
	c.run(3 * node.Second)
	expectAbout(t, "at twice its pace", int(c.run(3 * node.Second).done["ada"])/3, perSecond)
	perTenth = perSecond / 10 / 2
	c.run(2 * node.Second)
	expectNoRefusals(t, c.run(node.Second))
}

func TestRefusalsEndWithTheOverloadThoughTheLoadComesInBursts(t *testing.T) {
	c := newCell(1000)
	c.run(3*node.Second, load(2000))
	var o outcome
	for range 30 {
		o = c.run(1, load(500*uint32(node.Tenth)))
		c.run(node.Tenth - 1)
	}
	expectNoRefusals(t, o)
}

// The two fastest seats do the rating in weight, and the third does a third of that.
func TestAFloodOfUsersGivesWayToAHolderThatCannotDoItsRatedWeight(t *testing.T) {
	for what, cost := range map[string]Cost{"heavy renames": heavyRename, "listings": longListing} {
		c := newCell(ratedCalls)
		c.thirdCapacity = ratedCalls / 3
		c.users = func() { c.flood(100, cost, 10) }
		var behind node.Ticks
		for range 8 * node.Second {
			if c.run(1).longestLag >= behindTicks {
				behind++
			}
		}
		if behind > node.Second {
			t.Errorf("beside %s, the slow holder was behind for %v", what, behind.Duration())
		}
	}
}
