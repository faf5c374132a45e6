package control

import (
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/core/node"
)

// threeMachines has all four variants without machine z.
const threeMachines = "a1@x b1@y c1@z d1@x a2@y b2@z c2@x d2@z d3@y"

// runWithSlowHolders has some executors fall behind whenever they hold a seat, and returns the seconds in which z had one.
func (c *cell) runWithSlowHolders(seconds int, ids ...string) (seated int) {
	for _, p := range c.named(ids) {
		p.turns = "slow"
	}
	for range seconds {
		c.run(node.Second)
		if slices.ContainsFunc(c.puppets, func(p *puppet) bool { return p.machine == "z" && c.state.Holds(p.id) }) {
			seated++
		}
	}
	return seated
}

func (c *cell) blames(machine string) bool {
	return slices.ContainsFunc(c.control.View().Alarms, func(alarm string) bool { return strings.HasPrefix(alarm, "machine "+machine+" is slow") })
}

func TestASlowMachineGetsNoSeatForAWhile(t *testing.T) {
	c := spread(threeMachines)
	c.runWithSlowHolders(15, "c1", "b2", "d2")
	c.elect()
	seated := c.runWithSlowHolders(10)
	if seated > 0 || len(c.state.Ejections) != 2 || !c.blames("z") {
		t.Fatalf("z had a seat for %d s, after %d ejections: %s", seated, len(c.state.Ejections), c.status())
	}
	// It is tried again, each time after twice as long.
	c.runWithSlowHolders(120)
	if len(c.state.Ejections) != 4 {
		t.Fatalf("there were %d ejections: %s", len(c.state.Ejections), c.status())
	}
	for _, p := range c.puppets {
		p.turns = ""
	}
	if c.runWithSlowHolders(120) == 0 || c.blames("z") {
		t.Errorf("z is well, and still avoided: %s", c.status())
	}
}

func TestASlowMachineGetsASeatThatNoOtherCanHave(t *testing.T) {
	c := spread(threeMachines)
	c.runWithSlowHolders(15, "c1", "b2", "d2")
	for _, p := range c.puppets {
		p.turns = ""
		p.down = p.machine == "x" || p.id == "d3"
		c.announce(p)
	}
	c.run(3 * node.Second)
	if c.judge.Voting() != 3 || !c.blames("z") {
		t.Error(c.status())
	}
}

func TestOneVariantBlamesAMachineOnlyWithItsMonitor(t *testing.T) {
	c := spread("a1@x b1@y c1@z c2@z c3@x")
	c.runWithSlowHolders(15, "c1", "c2")
	if len(c.state.Ejections) < 2 || c.blames("z") {
		t.Fatalf("after %d ejections: %s", len(c.state.Ejections), c.status())
	}
	c.layout.Monitors = []string{"m1"}
	c.census.Of("m1").Process = c.census.Of("c1").Process
	c.census.Of("m1").Slow = true
	c.runWithSlowHolders(5)
	if !c.blames("z") || c.runWithSlowHolders(10) > 0 {
		t.Error(c.status())
	}
}

func TestTheOnlyMachineIsNotBlamed(t *testing.T) {
	c := spread("a1@x b1@x c1@x d1@x c2@x")
	c.runWithSlowHolders(15, "c1", "d1")
	if len(c.state.Ejections) < 2 || c.blames("x") {
		t.Errorf("after %d ejections: %s", len(c.state.Ejections), c.status())
	}
}

// A hung puppet's warden is not heard either.
func TestAMachineThatWasOffIsNotCalledSlow(t *testing.T) {
	c := spread(threeMachines)
	c.obey(t, "run 2s", "c1 b2 d2: become hung", "run 4s", "b2 d2: become honest", "run 4s")
	c.obey(t, "b2 d2: become hung", "run 4s", "*: restart", "*: become honest")
	if c.runWithSlowHolders(3) == 0 || len(c.state.Ejections) != 2 || c.blames("z") {
		t.Errorf("after %d ejections: %s", len(c.state.Ejections), c.status())
	}
}

func TestTheVariantInReservePartsSeatsThatNoOtherCopyCan(t *testing.T) {
	c := spread("a1@x b1@x c1@y d1@z")
	c.run(10 * node.Second)
	if !c.state.Holds("c1") || !c.state.Holds("d1") || c.state.Counters.Rotations != 1 {
		t.Errorf("after %d moves: %s", c.state.Counters.Rotations, c.status())
	}
}

func TestNoSeatIsMovedBackToALiarToPartTheSeats(t *testing.T) {
	c := spread("a1@x b1@y c1@z d1@x")
	c.obey(t, "run 1s", "c1: become lying", "run 200ms", "c1: restart", "run 40s")
	if c.state.Holds("c1") {
		t.Error(c.status())
	}
}

func TestMachinesThatAMonitorHasNeverHeardAreNotTakenForOne(t *testing.T) {
	c := spread("a1@x b1@y c1@z b2@v c2@w")
	for i, p := range c.puppets {
		c.layout.Executors[i].Machine = p.machine
	}
	c.obey(t, "b1: become slow", "run 4s", "c1: become slow", "run 4s", "b1 c1: become hung")
	c.census.Of("b1").Process, c.census.Of("c1").Process = nil, nil
	c.obey(t, "elect", "run 1s")
	if len(c.state.Ejections) != 2 || strings.Contains(c.status(), "is slow") {
		t.Errorf("after %d ejections: %s", len(c.state.Ejections), c.status())
	}
}
