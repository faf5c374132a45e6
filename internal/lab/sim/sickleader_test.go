package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/core/monitor/timeout"
	"ledgerline/internal/core/node"
	"ledgerline/internal/fault"
)

// In these plots the old leader still reaches every gateway and executor, and places
// reads until it learns of its successor. The oracle sees to it that none of them is stale.

func TestFollowersLeaveALeaderThatCommitsNothing(t *testing.T) {
	t.Parallel()
	const span = 2 * breakLasts
	hindrances := map[string]func(cast, *site){
		"cut off": func(c cast, follower *site) { c.part(span, []*site{c.leader}, []*site{follower}) },
		"mute":    func(c cast, follower *site) { c.sever(span, []*site{follower}, []*site{c.leader}) },
		"deaf":    func(c cast, follower *site) { c.sever(span, []*site{c.leader}, []*site{follower}) },
		// It heeds the leader only after an answer, which waits for that one's disk.
		"restarted": func(c cast, follower *site) {
			c.part(1100*time.Millisecond, []*site{c.leader}, []*site{follower})
			c.stop(follower)
		},
	}
	disks := map[string]fault.Setting{"hung": {Kind: fault.HungDisk}, "crawling": {Kind: fault.SlowSyncs, Span: 3 * time.Second}}
	for hindrance, hinder := range hindrances {
		for disk, setting := range disks {
			t.Run("its disk is "+disk+" and a follower "+hindrance, func(t *testing.T) {
				stage(t, func(c cast) {
					c.runUntil(c.now + pick(c.world, 0, timeout.Probation.Duration()))
					ends := c.now + span
					hinder(c, pick(c.world, c.forgetful, c.forgetful, c.stale))
					c.runUntil(c.now + time.Second)
					c.set(setting, breakLasts, c.leader)
					c.expectNoGap(breakLasts, time.Second)
					c.runUntil(ends)
				})
			})
		}
	}
}

// shutOut leaves a follower running, with a quick disk, but not admitted: it has lost its warden's note, and hears only the leader.
func (c cast) shutOut(span time.Duration, follower *site) {
	c.part(span, []*site{follower}, without(c.sitesOf(node.Monitor), follower, c.leader))
	c.stop(follower)
	follower.note = note{}
}

func TestASlowLeaderServesBesideAFasterMonitorThatCannotLead(t *testing.T) {
	stage(t, func(c cast) {
		const span = 2 * breakLasts
		c.shutOut(span, c.forgetful)
		c.runUntil(c.now + time.Second)
		c.set(fault.Setting{Kind: fault.SlowSyncs, Span: 250 * time.Millisecond}, span-time.Second, c.leader)
		c.expectNoGap(span-time.Second, time.Second)
	})
}

func TestAnAlarmSaysThatNoWriteCanPass(t *testing.T) {
	stage(t, func(c cast) {
		c.set(fault.Setting{Kind: fault.HungDisk}, breakLasts, c.sitesOf(node.Monitor)...)
		c.runUntil(c.now + time.Second)
		if !slices.ContainsFunc(c.oracle.view.Alarms, func(alarm string) bool { return strings.Contains(alarm, "no write can pass") }) {
			c.violate(Steady, "no alarm tells of the writes\nThe last view: %v", c.oracle.view)
		}
		c.runUntil(c.now + breakLasts)
	})
}

// awaitLeaderAfter lets time pass until the leader of a later term has committed a round.
func (c cast) awaitLeaderAfter(term uint64, limit time.Duration) {
	var first uint64
	for end := c.now + limit; c.broken == nil; c.runUntil(c.now + lookEvery) {
		switch view := c.oracle.view; {
		case c.now > end:
			c.violate(Serves, "no new leader committed a round in %v\nThe last view: %v", limit, view)
		case view.Term == term:
		case first == 0:
			first = view.Round
		case view.Round > first:
			return
		}
	}
}

func TestAnElectionEndsHoweverSlowADiskThatItNeeds(t *testing.T) {
	t.Parallel()
	const syncs = 24
	elect := func(c cast, sync time.Duration, unseat func(span time.Duration)) {
		span := syncs * sync
		ends := c.now + span
		c.set(fault.Setting{Kind: fault.SlowSyncs, Span: sync}, span, without(c.sitesOf(node.Monitor), c.leader, c.forgetful)...)
		c.runUntil(c.now + time.Second)
		term := c.oracle.view.Term
		unseat(ends - c.now)
		c.awaitLeaderAfter(term, ends-c.now)
		c.runUntil(ends + sync)
	}
	t.Run("the third monitor is away", func(t *testing.T) {
		stage(t, func(c cast) {
			elect(c, 12*time.Second, func(span time.Duration) { c.keepDown(span, c.leader) })
		})
	})
	t.Run("the third has a quick disk, and no vote", func(t *testing.T) {
		stage(t, func(c cast) {
			elect(c, 2*time.Second, func(span time.Duration) {
				c.shutOut(span, c.forgetful)
				c.stop(c.leader)
			})
		})
	})
}

// Only one seat can confirm the log. But two of four monitors have forgotten nothing, and each majority has one of them.
func TestFourMonitorsServeSoonAfterARebootBesideTwoLostSeats(t *testing.T) {
	t.Parallel()
	for seed := range *plotSeeds {
		w := newWorld(seed, plotTrace(t))
		w.monitors = 4
		_, err := w.simulate(staged(func(c cast) {
			const span = 3 * breakLasts
			ends := c.now + span
			term := c.oracle.view.Term
			liars := slices.DeleteFunc(c.sitesOf(node.Executor), func(e *site) bool { return e.Variant != c.seats[0].Variant })
			c.part(span, liars, c.sites)
			c.keepDown(span, c.seats[1])
			c.keepDown(span, c.leader)
			c.stop(c.forgetful)
			c.forgetful.note = note{}
			c.awaitLeaderAfter(term, 3*time.Second)
			c.runUntil(ends)
		}))
		if err != nil {
			t.Error(err)
		}
	}
}

// The follower in the middle is served by heartbeats, and needs the leader's vote. So the followers cannot leave.
func TestALeaderThatLosesItsMajorityHandsOverWithinASecond(t *testing.T) {
	t.Parallel()
	for seed := range *plotSeeds {
		w := newWorld(seed, plotTrace(t))
		w.monitors = 4
		_, err := w.simulate(staged(func(c cast) {
			const span = 2 * breakLasts
			ends := c.now + span
			followers := without(c.sitesOf(node.Monitor), c.leader)
			c.keepDown(span, followers[0])
			c.runUntil(c.now + time.Second)
			c.part(breakLasts, []*site{c.leader}, followers[1:2])
			c.expectNoGap(breakLasts, time.Second)
			c.runUntil(ends)
		}))
		if err != nil {
			t.Error(err)
		}
	}
}

// One follower reaches a majority, but each of the other two may have entries that it lacks.
func TestTheOnlyMonitorThatReachesAMajorityIsElectedThoughItLags(t *testing.T) {
	t.Parallel()
	for seed := range 2 * *plotSeeds {
		w := newWorld(seed, plotTrace(t))
		w.monitors = 4 + int(seed%2)
		_, err := w.simulate(staged(func(c cast) {
			const span, alone = 3 * breakLasts, silenceLimit + time.Second
			ends := c.now + span
			followers := without(c.sitesOf(node.Monitor), c.leader)
			for _, spare := range followers[2:] {
				c.keepDown(span, spare)
			}
			c.runUntil(c.now + time.Second)
			term := c.oracle.view.Term
			c.part(alone, []*site{c.leader}, followers[:1])
			c.runUntil(c.now + pick(c.world, 0, 100*time.Millisecond))
			c.part(ends-c.now, []*site{c.leader}, followers[1:2])
			c.awaitLeaderAfter(term, alone+4*time.Second)
			c.runUntil(ends)
		}))
		if err != nil {
			t.Error(err)
		}
	}
}
