package sim

import (
	"testing"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/fault"
	"ledgerline/meta"
)

// abandonLease adds a client that takes a lease, and never renews it. Its session outlasts the lease by far.
// The others send so few requests to a slow cell that they may find no file to lease.
func (c cast) abandonLease() *client {
	holder := &client{w: c.world, caller: meta.Caller{Name: "holder"}, script: []meta.Request{
		{Op: meta.OpOpenSession, TTL: 30_000},
		{Op: meta.OpCreate, Path: "/leased", Mode: 0o666},
		{Op: meta.OpAcquire, Path: "/leased", LeaseMode: meta.Exclusive, TTL: 1500},
	}}
	holder.next()
	return holder
}

// expectExpiriesBeside slows the disks of some monitors, and demands that leases still end within 5 s of their terms.
func (c cast) expectExpiriesBeside(slow ...*site) {
	const span = 12 * time.Second
	end := c.now + span
	c.set(fault.Setting{Kind: fault.SlowSyncs, Span: 250 * time.Millisecond}, span, slow...)
	c.expectService(2 * time.Second)
	since := c.now
	expiries := c.result.Counts["expiries"]
	holder := c.abandonLease()
	for c.broken == nil && c.now < end {
		c.runUntil(c.now + lookEvery)
		for lease := range c.oracle.deadlines {
			term := c.oracle.terms[lease]
			if term > since && c.now > term+5*time.Second {
				c.violate(Timely, "lease %d has outlived its term by %v", lease, c.now-term)
			}
		}
	}
	if c.result.Counts["expiries"] == expiries {
		c.violate(Timely, "no lease expired")
	}
	if _, instances := c.oracle.deadlines[holder.lease]; instances || holder.lease == 0 {
		c.violate(Timely, "the abandoned lease %d was not granted, or has not ended", holder.lease)
	}
}

func TestLeasesExpireBesideALeadersSlowDisk(t *testing.T) {
	stage(t, func(c cast) { c.expectExpiriesBeside(c.leader) })
}

// No monitor would be a better leader here, so the lead stays on a slow disk.
func TestLeasesExpireThoughNoFasterMonitorCanLead(t *testing.T) {
	t.Run("every disk is slow", func(t *testing.T) {
		stage(t, func(c cast) { c.expectExpiriesBeside(c.sitesOf(node.Monitor)...) })
	})
	t.Run("a follower is away", func(t *testing.T) {
		stage(t, func(c cast) {
			c.keepDown(12*time.Second, c.stale)
			c.expectExpiriesBeside(c.leader)
		})
	})
}

// expectServiceAfterAReturn cuts one follower off for some seconds. The other's disk hangs from some moment of that time.
func (c cast) expectServiceAfterAReturn(hangsAfter time.Duration) {
	const (
		absence = 4 * time.Second
		hang    = 15 * time.Second
	)
	returns := c.now + absence
	c.part(absence, []*site{c.stale}, without(c.sites, c.stale))
	c.runUntil(c.now + hangsAfter)
	ends := c.now + hang
	c.set(fault.Setting{Kind: fault.HungDisk}, hang, c.forgetful)
	c.runUntil(returns)
	c.expectService(2 * restoreLimit)
	c.runUntil(ends)
}

func TestAFollowerThatReturnsStandsInForOneWhoseDiskHangs(t *testing.T) {
	stage(t, func(c cast) { c.expectServiceAfterAReturn(0) })
}

// Neither seat is behind the other, so only a challenger can show that they are slow.
func TestThreeVoteSoonAfterTwoSeatsDisksSlowDownTogether(t *testing.T) {
	stage(t, func(c cast) {
		ends := c.now + outageSpan
		c.trouble(outageSpan+2*time.Second, c.seats[:2]...)
		c.set(fault.Setting{Kind: fault.SlowSyncs, Span: 1500 * time.Millisecond}, outageSpan, c.seats[:2]...)
		c.expectThreeVotes(c.seats[:2]...)
		c.runUntil(ends)
	})
}

func TestAFollowerThatReturnsStandsInForOneWhoseDiskHungMeanwhile(t *testing.T) {
	stage(t, func(c cast) { c.expectServiceAfterAReturn(1500 * time.Millisecond) })
}

func TestCheckpointsAreMadeThoughEveryMonitorsDiskIsSlow(t *testing.T) {
	stage(t, func(c cast) {
		const span = 10 * time.Second
		c.set(fault.Setting{Kind: fault.SlowSyncs, Span: 250 * time.Millisecond}, span, c.sitesOf(node.Monitor)...)
		c.expectService(2 * time.Second)
		before := c.oracle.view.Certified
		c.expectService(span - 2*time.Second)
		if c.oracle.view.Certified == before {
			c.violate(Serves, "writes were confirmed for 8 s, and no checkpoint was made")
		}
	})
}

func TestALeaderIsElectedBesideOneSlowDisk(t *testing.T) {
	stage(t, func(c cast) {
		const span = 30 * time.Second
		ends := c.now + span
		c.set(fault.Setting{Kind: fault.SlowSyncs, Span: 850 * time.Millisecond}, span, c.forgetful)
		c.runUntil(c.now + 2*time.Second)
		c.part(ends-c.now, []*site{c.leader}, without(c.sites, c.leader))
		c.runUntil(c.now + time.Second)
		c.expectService(20 * time.Second)
		c.runUntil(ends)
	})
}

// The leader restarts while its only peer is the one whose disk hangs.
func TestACampaignBesideAHungDiskDoesNotPutOffTheNext(t *testing.T) {
	stage(t, func(c cast) {
		const absence, hang = 4 * time.Second, 20 * time.Second
		returns := c.now + absence
		c.part(absence, []*site{c.stale}, without(c.sites, c.stale))
		c.runUntil(c.now + 1500*time.Millisecond)
		ends := c.now + hang
		c.set(fault.Setting{Kind: fault.HungDisk}, hang, c.forgetful)
		c.runUntil(returns - time.Second)
		c.stop(c.leader)
		c.runUntil(returns)
		c.expectService(2 * restoreLimit)
		c.runUntil(ends)
	})
}

// The last write that the monitor has timed took seconds, and without a leader it is sent no other.
func TestALeaderIsElectedSoonAfterAHungDiskRecovers(t *testing.T) {
	stage(t, func(c cast) {
		const hang, absence = 4 * time.Second, 8 * time.Second
		recovers := c.now + hang
		c.set(fault.Setting{Kind: fault.HungDisk}, hang, c.forgetful)
		c.runUntil(c.now + 2*time.Second)
		returns := c.now + absence
		c.keepDown(absence, c.leader)
		c.part(recovers+time.Second-c.now, []*site{c.forgetful}, []*site{c.stale})
		c.runUntil(recovers + time.Second)
		c.expectService(3 * time.Second)
		c.runUntil(returns)
	})
}
