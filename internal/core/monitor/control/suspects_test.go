package control

import (
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/core/disposal"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// slowSweep returns a cell whose sweep has just begun, and takes 20 s. The copies named differ in its last range.
func slowSweep(t *testing.T, executors string, rotten ...string) *cell {
	c := cellOf(t, executors)
	c.lastRange = 39
	for _, p := range c.named(rotten) {
		p.rotsLast = true
	}
	return c
}

// mayDelete asks the wardens' own rule about an executor's first store, with every copy's durability statement on show unless there is a tie.
func (c *cell) mayDelete(executor string) bool { return c.mayDeleteIncarnation(executor, 1) }

func (c *cell) mayDeleteIncarnation(executor string, incarnation uint64) bool {
	reports, layout := c.disposal()
	return reports.MayDelete(layout, executor, incarnation, 0)
}

// mayDeleteInPlace is mayDelete for a warden with no room for a second store.
func (c *cell) mayDeleteInPlace(executor string) bool {
	reports, layout := c.disposal()
	return reports.MayDeleteInPlace(layout, executor, 1, 0)
}

func (c *cell) disposal() (disposal.Reports, *disposal.Cell) {
	layout := &disposal.Cell{Monitors: []string{"m1"}, Identify: func(id []byte) (*node.Peer, error) { return c.puppet(string(id)).peer(), nil }}
	report := &wire.DisposalReport{Directives: c.state.Directives}
	for _, p := range c.puppets {
		layout.Executors = append(layout.Executors, disposal.Executor{ID: p.id, Variant: p.variant})
		durability := c.census.Of(p.id).Status.GetDurability()
		if durability != nil && !c.state.HasTie() {
			durability.Signature = testKey(p.id).sign(durability.Signed())
			report.DurabilityProofs = append(report.DurabilityProofs, &wire.Evidence{Statement: durability, Certificate: []byte(p.id)})
		}
	}
	report.Suspects, report.Undisputed = c.state.AwaitingAudit()
	return disposal.Reports{"m1": report}, layout
}

func TestALiarAboutAReadNeedsNoRoomForASecondStore(t *testing.T) {
	c := slowSweep(t, threeVariants)
	c.obey(t, "ask", "round", "c1: dissent a1 b1", "run 10s")
	if !c.mayDeleteInPlace("c1") || c.mayDelete("c1") {
		t.Errorf("it may go without that room: %v, and with it: %v; %s", c.mayDeleteInPlace("c1"), c.mayDelete("c1"), c.status())
	}
}

func TestAnOutvotedStoreThatMayBeNeededStaysThoughItHasNoRoom(t *testing.T) {
	for name, scene := range map[string]struct {
		executors string
		outvote   []string
	}{
		"only a suspect holds a variant": {"a1 b1 c1 b2 c2", []string{"b1: dissent a1 c1"}},
		"the history is in doubt":        {threeVariants, []string{"a1 c1: become lying", "run 100ms", "a1 c1: become honest"}},
	} {
		c := slowSweep(t, scene.executors, "a1", "c")
		c.obey(t, scene.outvote...)
		for c.run(node.Tenth); !c.state.HasTie() && c.state.Suspected("a1"); {
			if c.mayDeleteInPlace("b1") || c.now > 30*node.Second {
				t.Fatalf("%s, and after %v the sound store may go: %v", name, c.now.Duration(), c.mayDeleteInPlace("b1"))
			}
			c.run(node.Tenth)
		}
		if !c.state.HasTie() && c.state.DirectiveOf("b1").GetDecommissioned() == 0 {
			t.Errorf("%s, but nobody was outvoted: %s", name, c.status())
		}
	}
}

func TestASeatThatARottenOneAndALiarOutvoteKeepsItsStoreUntilTheRotIsFound(t *testing.T) {
	for name, outvote := range map[string][]string{
		"a read":  {"b1: dissent a1 c1"},
		"a write": {"a1 c1: become lying", "run 100ms", "a1 c1: become honest"},
	} {
		for _, executors := range []string{threeVariants, fourVariants} {
			t.Run(name+" among "+executors, func(t *testing.T) {
				c := slowSweep(t, executors, "a1", "c")
				c.obey(t, outvote...)
				c.obey(t, "run 1s", "elect")
				for !c.state.HasTie() && c.state.DirectiveOf("a1").GetDecommissioned() == 0 {
					if c.mayDelete("b1") || c.now > 30*node.Second {
						t.Fatalf("after %v the rot is not found, and the sound store may go: %v", c.now.Duration(), c.mayDelete("b1"))
					}
					c.run(node.Tenth)
				}
				if !c.state.HasTie() && c.state.DirectiveOf("b1").GetWrong() {
					t.Error("b1 still counts as a liar")
				}
			})
		}
	}
}

func TestALiarsStoreGoesOnceThoseThatOutvotedItAreAudited(t *testing.T) {
	c := slowSweep(t, threeVariants)
	c.obey(t, "run 5s", "c1: dissent a1 b1", "c: become no-audits", "round")
	c.expectDecommissioned(t, "c1")
	c.obey(t, "run 18s")
	if c.mayDelete("c1") {
		t.Error("it may go, though the first ranges were audited only before the vote")
	}
	c.obey(t, "run 4s")
	if !c.mayDelete("c1") || len(c.state.Suspects) > 0 {
		t.Errorf("it is kept after a whole sweep, for %v", c.state.Suspects)
	}
}

func TestARangeThatASuspectMissedIsAuditedAgain(t *testing.T) {
	c := slowSweep(t, "a1 c1 b1 a2 b2")
	c.obey(t, "c1: dissent a1 b1", "run 5s", "a1: become no-audits", "run 500ms", "a1: become honest", "run 18s")
	if c.mayDelete("c1") {
		t.Error("it may go, though a1 missed a range")
	}
	c.obey(t, "run 5s")
	if !c.mayDelete("c1") {
		t.Errorf("it is kept after the next sweep has reached that range, for %v", c.state.Suspects)
	}
}

// A client reads the rotten record ten times a second, and the liar's other copies never catch up.
func TestARottenSeatThatGoesOnOutvotingSoonLosesItsSeat(t *testing.T) {
	for _, executors := range []string{threeVariants, fourVariants} {
		c := slowSweep(t, executors, "a1", "c")
		c.obey(t, "c2 c3: become mute")
		for began := c.now; c.state.Holds("a1"); c.run(node.Tenth) {
			if c.now-began > node.Second {
				t.Fatalf("among %s, the rotten copy still answers: %s", executors, c.status())
			}
			for _, seat := range c.state.Seats {
				if !seat.Empty() && !strings.Contains("ac", seat.Variant) {
					c.obey(t, seat.Executor+": dissent a1 c1")
				}
			}
		}
		spared := slices.DeleteFunc(slices.Clone(c.puppets), func(p *puppet) bool { return c.state.DirectiveOf(p.id).GetDecommissioned() > 0 })
		if len(spared) < len(c.puppets)-2 || c.state.Quarantined != "" {
			t.Errorf("among %s, only %d stores are in use: %s", executors, len(spared), c.status())
		}
		c.obey(t, "b d: restart", "run 5s")
		if c.state.Holds("a1") || c.judge.Voting() < wire.SeatCount {
			t.Errorf("among %s, afterwards: %s", executors, c.status())
		}
	}
}

// Neither witness has another copy to give way to.
func TestALiarThatIsOutvotedByDoubtedSeatsLosesItsSeatAtOnce(t *testing.T) {
	c := slowSweep(t, "a1 c1 b1 c2 c3")
	for _, liar := range []string{"c1", "c2", "c3"} {
		if !c.state.Holds(liar) {
			t.Fatalf("%s has no seat: %s", liar, c.status())
		}
		c.obey(t, liar+": dissent a1 b1", "round")
		if c.state.Holds(liar) {
			t.Errorf("%s keeps its seat", liar)
		}
		c.obey(t, "run 1s")
	}
	c.expectDecommissioned(t, "c1 c2")
	c.obey(t, "run 45s")
	c.expectDecommissioned(t, "c1 c2 c3")
}

func TestALiarThatKeepsLyingCannotPutOffItsDecommissioning(t *testing.T) {
	c := slowSweep(t, "a1 c1 b1 c2 c3")
	c.obey(t, "c1: dissent a1 b1", "run 1s", "c2: dissent a1 b1", "run 1s")
	for range 25 {
		c.obey(t, "c3: dissent a1 b1", "round")
		if c.state.DirectiveOf("c3").GetDecommissioned() > 0 {
			return
		}
		c.obey(t, "c3: restart", "run 1s")
	}
	t.Errorf("after a whole sweep it has its key: %s", c.status())
}

// A warden has room for one store aside, so the executor would be down for a sweep.
func TestAKeptStoreDoesNotHoldUpItsExecutorsNextRebuild(t *testing.T) {
	for name, befalls := range map[string][]string{
		"others outvote it": {"c1: dissent a2 b2"},
		"it rots":           {"c1: become rotten", "run 2s"},
		"it cannot start":   {"c1: crash", "c1: damaged"},
		"it is stranded":    {"c1: become frozen", "run 4s", "c1: stranded"},
		"an order is given": {"c1: rebuild"},
	} {
		t.Run(name, func(t *testing.T) {
			c := slowSweep(t, threeVariants)
			c.obey(t, "c1: dissent a1 b1", "run 1s", "c1: restart", "c1: set-aside", "run 1s")
			c.obey(t, befalls...)
			c.obey(t, "run 1s")
			if c.state.DirectiveOf("c1").GetDecommissioned() != 2 || !c.mayDeleteIncarnation("c1", 2) {
				t.Errorf("its second store stays: %v", c.state.DirectiveOf("c1"))
			}
			if c.mayDelete("c1") {
				t.Error("its first store may go")
			}
		})
	}
}

// Its disk may have no room for two stores, and a liar can keep up the suspicion for many sweeps.
func TestAnotherExecutorsLieDoesNotKeepAStoreThatAnAuditFoundRotten(t *testing.T) {
	c := slowSweep(t, threeVariants)
	c.obey(t, "c1: dissent a1 b1", "run 1s", "b3: become rotten", "run 2s")
	c.expectDecommissioned(t, "b3 c1")
	if !c.mayDelete("b3") {
		t.Errorf("it is kept for %v", c.state.Suspects)
	}
}

func TestTwoLiesLeaveNoAlarmOnceTheirWitnessesHaveGivenWay(t *testing.T) {
	c := slowSweep(t, threeVariants)
	c.obey(t, "c1: dissent a1 b1", "run 1s", "c2: dissent a1 b1", "run 1s", "c1 c2: restart", "run 1s")
	if alarms := c.control.View().Alarms; len(alarms) > 0 || !c.state.Doubts("a1") {
		t.Errorf("with the suspects %v: %s", c.state.Suspects, c.status())
	}
}

// After six lies every copy of the other two variants is doubted.
func TestAVariantThatDifferentCopiesOutvoteIsRebuiltAfterEveryLie(t *testing.T) {
	c := slowSweep(t, threeVariants)
	for lie := range 10 {
		seats := c.state.Seats[:wire.SeatCount]
		holder := func(variant string) string {
			return seats[slices.IndexFunc(seats, func(s *wire.Seat) bool { return s.Variant == variant })].Executor
		}
		liar := c.puppet(holder("c"))
		c.obey(t, liar.id+": dissent "+holder("a")+" "+holder("b"), "round")
		if c.state.DirectiveOf(liar.id).GetDecommissioned() != liar.incarnation {
			t.Fatalf("after lie %d, %s has its key: %s", lie+1, liar.id, c.status())
		}
		c.obey(t, liar.id+": restart", "run 1s")
	}
}
