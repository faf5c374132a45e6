package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/core/monitor/timeout"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/fault"
)

// breakLasts is long enough for a judge to find a seat late, and for links to time out.
const breakLasts = 5 * time.Second

// expectNoGap lets time pass, in which writes must be confirmed at most so far apart.
func (c cast) expectNoGap(span, limit time.Duration) {
	end := c.now + span
	servedAt := c.now
	for c.broken == nil && c.now < end {
		confirmed := c.oracle.confirmed
		c.runUntil(c.now + 2*node.Tick)
		if c.oracle.confirmed > confirmed {
			servedAt = c.now
		}
		if c.now-servedAt > limit {
			c.violate(Serves, "no write was confirmed for %v\nThe last view: %v", limit, c.oracle.view)
		}
	}
}

func TestAHalfBrokenLeaderCostsUnderASecond(t *testing.T) {
	t.Parallel()
	breakages := map[string]func(cast){
		"hung disk": func(c cast) { c.set(fault.Setting{Kind: fault.HungDisk}, breakLasts, c.leader) },
		"crawling disk": func(c cast) {
			c.set(fault.Setting{Kind: fault.SlowSyncs, Span: c.between(500*time.Millisecond, 3*time.Second)}, breakLasts, c.leader)
		},
	}
	for name, peers := range map[string]func(cast) []*site{
		"gateways":  func(c cast) []*site { return c.sitesOf(node.Gateway) },
		"executors": func(c cast) []*site { return c.sitesOf(node.Executor) },
		"two seats": func(c cast) []*site { return c.seats[:2] },
		"monitors":  func(c cast) []*site { return c.sitesOf(node.Monitor) },
	} {
		breakages["mute to "+name] = func(c cast) { c.sever(breakLasts, []*site{c.leader}, peers(c)) }
		breakages["deaf to "+name] = func(c cast) { c.sever(breakLasts, peers(c), []*site{c.leader}) }
	}
	for name, breakLeader := range breakages {
		t.Run(name, func(t *testing.T) {
			stage(t, func(c cast) {
				breakLeader(c)
				c.expectNoGap(breakLasts, time.Second)
			})
		})
	}
}

func TestTheLeadGoesToTheOneMonitorThatIsWell(t *testing.T) {
	stage(t, func(c cast) {
		c.set(fault.Setting{Kind: fault.HungDisk}, breakLasts, c.forgetful)
		c.sever(breakLasts, []*site{c.leader}, c.sitesOf(node.Gateway))
		c.expectNoGap(breakLasts, time.Second)
	})
}

func (c cast) expectTheSameLeader(span time.Duration) {
	term := c.oracle.view.Term
	c.runUntil(c.now + span)
	if c.oracle.view.Term != term {
		c.violate(Steady, "the lead moved, from term %d to %d", term, c.oracle.view.Term)
	}
}

func TestAFaultThatIsNotTheLeadersDoesNotMoveTheLead(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(cast){
		"every log crawls": func(c cast) {
			c.set(fault.Setting{Kind: fault.SlowSyncs, Span: 300 * time.Millisecond}, breakLasts, c.sitesOf(node.Monitor)...)
		},
		"the gateways pause": func(c cast) { c.freeze(time.Second, c.sitesOf(node.Gateway)...) },
		"the leader pauses":  func(c cast) { c.freeze(timeout.Least.Duration()/2, c.leader) },
		"a follower pauses":  func(c cast) { c.freeze(time.Second, c.stale) },
		"a liar answers only the followers, and a seat hangs": func(c cast) {
			liars := slices.DeleteFunc(c.sitesOf(node.Executor), func(e *site) bool { return e.Variant != c.seats[0].Variant })
			c.part(breakLasts, liars, []*site{c.leader})
			c.trouble(breakLasts, c.seats[1])
			c.freeze(breakLasts, c.seats[1])
		},
	} {
		t.Run(name, func(t *testing.T) {
			stage(t, func(c cast) {
				c.runUntil(c.now + timeout.Probation.Duration())
				harm(c)
				c.expectTheSameLeader(breakLasts + time.Second)
			})
		})
		t.Run(name+", early in a term", func(t *testing.T) {
			stage(t, func(c cast) {
				harm(c)
				c.expectTheSameLeader(breakLasts + time.Second)
			})
		})
	}
}

// Later a pause may move the lead, since an election is then quicker than waiting.
func TestAPauseOfANewLeaderDoesNotMoveTheLead(t *testing.T) {
	stage(t, func(c cast) {
		c.freeze(harmlessPause, c.leader)
		c.expectTheSameLeader(breakLasts + time.Second)
	})
}

func TestAnAlarmNamesAMonitorWhoseDiskHangsUntilItIsWell(t *testing.T) {
	stage(t, func(c cast) {
		named := func(alarm string) bool {
			return strings.HasPrefix(alarm, c.stale.ID) && strings.Contains(alarm, "has a slow disk")
		}
		c.set(fault.Setting{Kind: fault.SlowSyncs, Span: 2 * time.Second}, 2*breakLasts, c.stale)
		c.runUntil(c.now + breakLasts)
		if !slices.ContainsFunc(c.oracle.view.Alarms, named) {
			c.violate(Steady, "no alarm names %v\nThe last view: %v", c.stale, c.oracle.view)
		}
		c.runUntil(c.now + 2*breakLasts)
		if slices.ContainsFunc(c.oracle.view.Alarms, named) {
			c.violate(Steady, "an alarm still names %v\nThe last view: %v", c.stale, c.oracle.view)
		}
	})
}

// stageMachines is stage for a cell on three machines.
func stageMachines(t *testing.T, plot func(cast)) {
	t.Parallel()
	for seed := range *plotSeeds {
		w := newWorld(seed, nil)
		w.deployed = true
		_, err := w.simulate(staged(plot))
		if err != nil {
			t.Error(err)
		}
	}
}

func TestMonitorsRestartWithoutALostMachine(t *testing.T) {
	stageMachines(t, func(c cast) {
		const lostFor = 6 * restoreLimit
		c.switchOff(c.leader.machine, lostFor, false)
		c.runUntil(c.now + restoreLimit)
		for _, restarted := range [][]*site{{c.forgetful}, {c.stale}, {c.forgetful, c.stale}} {
			for _, monitor := range restarted {
				c.stop(monitor)
			}
			c.expectNoGap(restoreLimit+time.Second, restoreLimit)
		}
		c.runUntil(c.now + 2*restoreLimit)
	})
}

func TestASiteThatReturnsCostsNoGap(t *testing.T) {
	stageMachines(t, func(c cast) {
		here := c.leader.machine.sites()
		elsewhere := slices.DeleteFunc(slices.Clone(c.sites), func(s *site) bool { return slices.Contains(here, s) })
		c.trouble(2*breakLasts, here...)
		c.sever(2*breakLasts, here, elsewhere)
		c.sever(2*breakLasts, elsewhere, here)
		// The clients here do not leave a gateway that is cut off, so the last of them are refused a second later.
		c.runUntil(c.now + 2*breakLasts + time.Second)
		refusals := func() int { return c.result.Counts["errors: NO_MAJORITY"] + c.result.Counts["errors: OVERLOADED"] }
		before := refusals()
		c.expectNoGap(breakLasts, time.Second)
		if refusals() > before {
			c.violate(Serves, "%d requests were refused after the site's return", refusals()-before)
		}
	})
}

// The oracle sees to it that none is short.
func TestLeasesEndOnTimeWithMonitorsFarApart(t *testing.T) {
	stage(t, func(c cast) {
		const span = 3 * breakLasts
		c.separate(span, 100*time.Millisecond)
		c.runUntil(c.now + time.Second)
		c.stop(c.leader)
		c.runUntil(c.now + breakLasts)
		since := c.now
		expiries := c.result.Counts["expiries"]
		for end := c.now + span/2; c.broken == nil && c.now < end; {
			c.runUntil(c.now + lookEvery)
			for lease := range c.oracle.deadlines {
				term := c.oracle.terms[lease]
				if term > since && c.now > term+time.Second {
					c.violate(Timely, "lease %d has outlived its term by %v", lease, c.now-term)
				}
			}
		}
		if c.result.Counts["expiries"] == expiries {
			c.violate(Timely, "no lease expired")
		}
		c.runUntil(c.now + span/2)
	})
}

// cutPowerOfAll has every machine but the leader's boot again at once.
func (c cast) cutPowerOfAll(absence time.Duration) {
	for _, m := range c.machines {
		span := 100 * time.Millisecond
		if m == c.leader.machine {
			span = absence
		}
		c.switchOff(m, span, false)
		for _, s := range m.sites() {
			s.disk.CutPower(c.random)
		}
	}
}

func TestTwoMachinesOfThreeWaitForTheCommandAfterAPowerCut(t *testing.T) {
	stageMachines(t, func(c cast) {
		const absence = 5 * breakLasts
		boots := c.now + absence
		c.cutPowerOfAll(absence)
		c.runUntil(c.now + breakLasts)
		i := slices.IndexFunc(c.forgetful.machine.nodes, func(s *site) bool { return s.Kind == node.Gateway })
		gateway := c.forgetful.machine.nodes[i].running
		alarms := strings.Join(gateway.voter.MonitorAlarms(), "\n")
		if c.now-c.oracle.viewAt < time.Second || !strings.Contains(alarms, "waits for "+c.leader.ID) || !strings.Contains(alarms, "`ledgerline admit`") {
			c.violate(Steady, "the monitors do not wait, or do not say so: %q", alarms)
		}
		gateway.after(0, func() { gateway.voter.Command(&wire.Command{Kind: wire.Command_ADMIT}, func(error) {}) })
		c.expectService(3 * breakLasts)
		c.runUntil(boots)
	})
}

func TestThreeMachinesOfFourGoOnAfterAPowerCut(t *testing.T) {
	t.Parallel()
	for seed := range *plotSeeds {
		w := newWorld(seed, nil)
		w.monitors = 4
		_, err := w.simulate(staged(func(c cast) {
			c.cutPowerOfAll(3 * breakLasts)
			c.runUntil(c.now + 50*time.Millisecond)
			c.expectService(3*breakLasts - time.Second)
			c.runUntil(c.now + time.Second)
		}))
		if err != nil {
			t.Error(err)
		}
	}
}

// Their wardens vouch for them, so their log need not wait for the executors' word.
func TestMonitorsRestartBesideADeadSeatAndASilentLiar(t *testing.T) {
	stage(t, func(c cast) {
		liars := slices.DeleteFunc(c.sitesOf(node.Executor), func(e *site) bool { return e.Variant != c.seats[0].Variant })
		c.part(2*restoreLimit, liars, c.sites)
		c.keepDown(2*restoreLimit, c.seats[1])
		for _, monitor := range c.sitesOf(node.Monitor) {
			c.stop(monitor)
		}
		c.expectNoGap(2*restoreLimit, restoreLimit)
	})
}
