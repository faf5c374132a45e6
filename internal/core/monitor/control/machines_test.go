package control

import (
	"slices"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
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

// delayWarden has every other report of a machine's warden come late.
func (c *cell) delayWarden(machine string, delay time.Duration) {
	for _, p := range c.puppets {
		if p.machine == machine {
			p.wardenDelay = &delay
		}
	}
}

func (c *cell) on(machine string) (ids []string) {
	for _, p := range c.puppets {
		if p.machine == machine {
			ids = append(ids, p.id)
		}
	}
	return ids
}

// Only its executors are slow, so its warden shows nothing.
func TestASlowMachinesSeatGoesToASoundOneAtTheFirstTryAndStaysThere(t *testing.T) {
	for _, executors := range []string{
		"a1@x b1@y c1@z d1@z a2@y b2@z c2@x d2@x a3@z",
		"a1@x b1@y c1@z a2@y b2@z c2@z a3@z b3@x c3@y",
		"a1@p b1@q c1@z d1@r a2@s b2@t c2@u d2@v a3@w",
	} {
		for _, speed := range []uint32{2 * fullLoad / 3, 2 * fullLoad / 7, 2 * fullLoad / 50} {
			c := spread(executors)
			c.runAt(fullLoad, 2*node.Second)
			c.setSpeed(speed, c.on("z")...)
			c.runAt(fullLoad, 5*node.Second)
			if c.state.Holds("c1") || c.judge.Voting() < wire.SeatCount || c.state.DirectiveOf("c1").GetTerminated() != 0 {
				t.Fatalf("at the speed %d, after %v: %s", speed, c.state.Ejections, c.status())
			}
			c.elect()
			if seated := c.runWithSlowHolders(60); seated > 0 || len(c.state.Ejections) != 1 {
				t.Fatalf("at the speed %d, z had a seat for %d s, after %v", speed, seated, c.state.Ejections)
			}
		}
	}
}

func TestAMachineThatIsSlowOnlyInASeatIsTriedEverMoreSeldom(t *testing.T) {
	c := spread(threeMachines)
	c.runWithSlowHolders(5, "c1", "b2", "d2")
	c.elect()
	seated := c.runWithSlowHolders(25)
	if seated > 0 || len(c.state.Ejections) != 1 {
		t.Fatalf("z had a seat for %d s, after %d ejections: %s", seated, len(c.state.Ejections), c.status())
	}
	c.runWithSlowHolders(115)
	if len(c.state.Ejections) != 3 {
		t.Fatalf("there were %d ejections: %s", len(c.state.Ejections), c.status())
	}
	for _, p := range c.puppets {
		p.turns = ""
	}
	if c.runWithSlowHolders(120) == 0 {
		t.Errorf("z is well, and still avoided: %s", c.status())
	}
}

func TestAMoveThatFailsItsTrialIsGivenUpForAWhile(t *testing.T) {
	c := spread("a1@x b1@x c1@y a2@z")
	c.setSpeed(fullLoad/2, "a2")
	var tried node.Ticks
	for range 120 * node.Second {
		if c.runAt(fullLoad, 1); c.state.SeatOf("a2") >= 0 {
			tried++
		}
	}
	if c.state.Counters.Rotations > 0 || tried == 0 || tried > 20*node.Second {
		t.Errorf("a2 was tried for %v: %s", tried.Duration(), c.status())
	}
}

func TestAStarvedCellRacesADraggingHolderOnAnotherMachine(t *testing.T) {
	c := spread("a1@p b1@q c1@r d1@s")
	c.obey(t, "run 2s", "c1: become trailing", "starve", "run 3s")
	if !c.state.Holds("d1") {
		t.Error(c.status())
	}
}

func TestAStarvedCellRacesTheChallengerThatItHas(t *testing.T) {
	c := spread("a1@p b1@q c1@r d1@s d2@t")
	c.obey(t, "run 2s", "c1: become mute", "run 700ms", "c1: become honest", "run 2s", "c1: become trailing", "starve", "run 1500ms")
	if !c.state.Holds("d1") {
		t.Error(c.status())
	}
}

// The brake keeps both from falling behind, and the warden shows nothing.
func TestAStarvedCellMovesEachSeatThatTrailsAndNoneToItsEqual(t *testing.T) {
	for trailing, moves := range map[string]int{"b1 c1": 2, "c": 0, "*": 0} {
		c := spread("a1@p b1@q c1@r a2@s b2@t c2@u")
		c.obey(t, "run 2s", trailing+": become trailing", "starve", "run 7s")
		if len(c.state.Ejections) != moves || c.state.Counters.Rotations > 0 {
			t.Errorf("while %s trail, there were %d ejections: %s", trailing, len(c.state.Ejections), c.status())
		}
		for _, e := range c.state.Ejections {
			if e.Executor != "b1" && e.Executor != "c1" || e.Reason != wire.Ejection_LATE || e.Instance != 0 {
				t.Errorf("while %s trail: %v", trailing, e)
			}
		}
	}
}

// Neither is behind, since the cell goes at the pace of the second fastest.
func TestTwoSeatsOnASlowMachineDoNotHoldUpTheCell(t *testing.T) {
	for delay, moved := range map[time.Duration]bool{0: false, 30 * time.Millisecond: true} {
		c := spread("a1@x b1@x c1@y a2@y b2@y")
		c.delayWarden("x", delay)
		c.obey(t, "run 2s", "a1 b1: become trailing", "run 500ms")
		if c.state.Holds("a2") != moved || c.state.Holds("b2") != moved || c.judge.Voting() < wire.SeatCount {
			t.Errorf("with a delay of %v on x: %s", delay, c.status())
		}
	}
}

func TestAMachineOnWhichAnotherSeatKeepsUpIsPreferredToOneThatWasTooSlow(t *testing.T) {
	c := spread("a1@x b1@y c1@z d1@x c2@x")
	c.runWithSlowHolders(5, "c1")
	c.runWithSlowHolders(4, "d1")
	if !c.state.Holds("c2") || len(c.state.Ejections) != 2 {
		t.Errorf("after %d ejections: %s", len(c.state.Ejections), c.status())
	}
}

func TestTwoSeatsThatLeaveASlowMachineDoNotBothJoinTheThird(t *testing.T) {
	c := spread("a1@x b1@x c1@y a2@y b2@y a3@z b3@z")
	c.obey(t, "a2 a3 b2 b3: become mute")
	c.state.Ejections = []*wire.Ejection{{Serial: 1, Executor: "a3", Incarnation: 1, Reason: wire.Ejection_LATE, WasSeated: true}}
	c.delayWarden("x", 30*time.Millisecond)
	c.obey(t, "run 2s", "*: become honest", "a1 b1: become trailing", "run 500ms")
	if c.state.Holds("a1") || c.state.Holds("b1") || c.state.Holds("a2") && c.state.Holds("b2") {
		t.Error(c.status())
	}
}

func TestARivalDoesNotComeFromTheMachineThatHasJustFailedAgain(t *testing.T) {
	c := spread("a1@x b1@y c1@z d1@x b2@z c2@x")
	c.obey(t, "run 1s", "c1 b2: become slow", "run 5s", "b1: become slow", "run 4s")
	if !c.state.Holds("c2") || c.judge.Voting() < wire.SeatCount {
		t.Error(c.status())
	}
}

func TestNoSeatIsSpreadToAMachineWhileItIsMeasuredSlow(t *testing.T) {
	c := spread(threeMachines)
	c.delayWarden("z", 30*time.Millisecond)
	c.runWithSlowHolders(5, "c1")
	if !c.blames("z") || c.blames("x") {
		t.Fatal(c.status())
	}
	c.puppet("c1").turns = ""
	if seated := c.runWithSlowHolders(60); seated > 0 {
		t.Fatalf("z had a seat for %d s", seated)
	}
	c.delayWarden("z", 0)
	if c.runWithSlowHolders(5) == 0 || c.blames("z") {
		t.Errorf("z is well, and still avoided: %s", c.status())
	}
}

func TestASuccessorComesFromTheMachineWithTheBestPace(t *testing.T) {
	for delay, want := range map[time.Duration]string{0: "d1", 8 * time.Millisecond: "d2", 30 * time.Millisecond: "d2"} {
		c := spread("a1@p b1@q c1@r d1@s d2@t c2@u")
		c.delayWarden("s", delay)
		c.obey(t, "run 2s", "c1: crash", "run 500ms")
		if !c.state.Holds(want) {
			t.Errorf("with a delay of %v on s: %s", delay, c.status())
		}
	}
}

func TestASlowMachineGetsASeatThatNoOtherCanHave(t *testing.T) {
	c := spread(threeMachines)
	c.delayWarden("z", 30*time.Millisecond)
	c.runWithSlowHolders(15, "c1", "b2", "d2")
	if !c.blames("z") {
		t.Fatal(c.status())
	}
	for _, p := range c.puppets {
		p.turns = ""
		p.down = p.machine == "x" || p.id == "d3"
		c.announce(p)
	}
	c.run(3 * node.Second)
	if c.judge.Voting() != 3 {
		t.Error(c.status())
	}
}

func TestOneVariantBlamesAMachineOnlyWithItsMonitor(t *testing.T) {
	c := spread("a1@x b1@y c1@z c2@z c3@x")
	c.runWithSlowHolders(45, "c1", "c2")
	if len(c.state.Ejections) < 2 || c.blames("z") {
		t.Fatalf("after %d ejections: %s", len(c.state.Ejections), c.status())
	}
	c.layout.Monitors = []string{"m1"}
	c.census.Of("m1").Process = c.census.Of("c1").Process
	c.census.Of("m1").SlowDisk = true
	c.runWithSlowHolders(5)
	if !c.blames("z") || c.runWithSlowHolders(70) > 0 {
		t.Error(c.status())
	}
}

// The slow standby was named for another seat in vain, and lingers.
func TestASlowChallengerKeepsNoOtherCopyOfItsVariantFromASeat(t *testing.T) {
	c := loadedCell("a1", "b1", "c1", "d1", "a2", "b2", "c2", "d2")
	c.obey(t, "d1: become slow", "b1: become hung", "run 5s", "b1: restart")
	if c.state.SeatOf("d1") < wire.SeatCount || !c.state.Holds("b2") {
		t.Fatal(c.status())
	}
	c.obey(t, "a: become lying", "run 1s")
	if !c.state.Holds("d2") || c.judge.Voting() < wire.SeatCount {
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
	if len(c.state.Ejections) != 2 || c.blames("") {
		t.Errorf("after %d ejections: %s", len(c.state.Ejections), c.status())
	}
}

// Its disks are slow, which no warden shows.
func TestTheFirstChallengerDoesNotComeFromTheSiteInWhichTheHolderLags(t *testing.T) {
	c := spread("a1@x1 b1@y1 c1@z1 d1@z2 a2@y2 b2@z3 c2@x2 d2@y3 a3@x3")
	c.runAt(fullLoad, 2*node.Second)
	c.setSpeed(fullLoad/10, "c1", "d1", "b2")
	c.runAt(fullLoad, 3*node.Second)
	if !c.state.Holds("d2") || c.judge.Voting() < wire.SeatCount {
		t.Fatal(c.status())
	}
	c.setSpeed(2*fullLoad, "c1", "d1", "b2")
	if c.runAt(fullLoad, 30*node.Second); len(c.state.Ejections) != 1 || !slices.ContainsFunc([]string{"c1", "d1", "b2"}, c.state.Holds) {
		t.Errorf("the site is well again: %s, after %v", c.status(), c.state.Ejections)
	}
}

func TestASlowMachineDoesNotRankItsHoldersVariantBelowALiars(t *testing.T) {
	for _, faults := range [][]string{
		{"c1: become slow", "b: turn lying"},
		{"b: turn lying", "run 1s", "c1: become slow"},
	} {
		c := spread("a1@p b1@q c1@z d1@r b2@s c2@t")
		c.delayWarden("z", 30*time.Millisecond)
		c.run(2 * node.Second)
		c.obey(t, faults...)
		if c.run(3 * node.Second); !c.state.Holds("c2") || !c.state.Holds("d1") || len(c.state.Ejections) != 2 {
			t.Errorf("%q: after %d ejections: %s", faults, len(c.state.Ejections), c.status())
		}
	}
}
