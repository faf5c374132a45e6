package control

import (
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// Unless a test says otherwise, one record has rotted in the seat a1, a client's write
// replaces it, and the seat c1 sides with a1. No audit differs after that.
var (
	promptDissent = []string{"a1 c1: become lying", "run 200ms", "a1 c1: become honest", "run 2s"}
	lateDissent   = []string{"b1: become mute", "a1 c1: become lying", "run 200ms", "a1 c1: become honest", "run 1500ms", "b1: become honest", "run 2s"}
)

func TestARottenSeatAndALiarGetNoSoundStoreDeleted(t *testing.T) {
	for name, attack := range map[string][]string{
		"a prompt dissent":    promptDissent,
		"a late one":          lateDissent,
		"a silent liar":       append([]string{"c2 c3: become mute"}, promptDissent...),
		"an election":         {"a1 c1: become lying", "run 100ms", "a1 c1: become honest", "elect", "run 2s"},
		"a restarted standby": {"a2 a3 d2: crash", "a1 c1: become lying", "run 100ms", "a1 c1: become honest", "run 10s", "a d: restart", "run 2s"},
	} {
		for _, executors := range []string{threeVariants, fourVariants} {
			t.Run(name+" among "+executors, func(t *testing.T) {
				c := cellOf(t, executors, attack...)
				c.obey(t, "elect", "run 10s")
				if !c.state.HistoryIsTied() || c.mayDelete("b1") || !strings.Contains(c.status(), "backs b1, so writes are refused") {
					t.Fatalf("the sound b1 is decommissioned, and nothing keeps its store: %s", c.status())
				}
				sound := func(p *puppet) bool { return p.variant == "a" && c.state.Checkpoint(p.holds).Round < c.damagedIn }
				if !slices.ContainsFunc(c.puppets, sound) || c.state.Checkpoint(c.state.Trimmed).Round >= c.damagedIn {
					t.Errorf("no second sound store is left, or no log to bring it forward: %s", c.status())
				}
			})
		}
	}
}

// This is a limit of voting by two of three. Until the third seat speaks, the two that agree
// falsely cannot be told from two that agree truly beside a dead one, which must be believed.
func TestTwoSeatsThatAgreeFalselyAreBelievedUntilTheThirdSpeaks(t *testing.T) {
	sound := cellOf(t, threeVariants, "b1: become hung", "run 400ms")
	rotten := cellOf(t, threeVariants, "b1: become hung", "a1 c1: become lying", "run 400ms")
	if rotten.judge.Settled() != rotten.state.Round || rotten.status() != sound.status() {
		t.Errorf("the rotten cell has %s\nand the sound one %s", rotten.status(), sound.status())
	}
}

func TestALoneLiarsDissentEndsByItself(t *testing.T) {
	for name, attack := range map[string][]string{
		"a prompt lie":      {"c1: become lying", "run 200ms"},
		"a late one":        {"c1: become mute", "run 1500ms", "c1: become lying", "run 200ms"},
		"backed by its own": {"c: become backing", "c1: become lying", "run 200ms"},
		"in every copy":     {"c: become lying", "run 3s"},
	} {
		for _, executors := range []string{threeVariants, fourVariants, "a1 b1 c1 a2 b2 c2"} {
			t.Run(name+" among "+executors, func(t *testing.T) {
				c := cellOf(t, executors)
				c.forbidTies(t)
				c.obey(t, attack...)
				c.obey(t, "c: restart", "run 8s")
				if len(c.state.Dissents) > 0 || !c.mayDelete("c1") || len(c.control.View().Alarms) > 0 {
					t.Errorf("with the dissents %v: %s", c.state.Dissents, c.status())
				}
			})
		}
	}
}

func TestALiarThatHasJustBeenRefutedNeedsNoSecondReplay(t *testing.T) {
	c := slowSweep(t, threeVariants)
	c.obey(t, "c1: become lying", "run 1s", "a2 a3: crash", "c2: become lying", "run 200ms", "a: restart", "a2 a3: become mute", "run 35s")
	c.expectDecommissioned(t, "c1 c2")
	if len(c.state.Dissents) > 0 {
		t.Errorf("it still has a dissent: %s", c.status())
	}
}

func (c *cell) forbidTies(t *testing.T) {
	c.onCommit = func(*wire.Control, []*wire.Seat) {
		if c.state.HasTie() {
			t.Fatalf("there is a tie: %s", c.status())
		}
	}
}

// Here it is the outvoted b1 that has rotted.
func TestALiarThatBacksARottenDissentIsOutweighed(t *testing.T) {
	c := cellOf(t, fourVariants)
	c.forbidTies(t)
	c.obey(t, "c2: become backing", "a2 d2: become mute", "b1: become lying", "run 2s")
	if !c.state.Frozen("c2") {
		t.Fatalf("its replay was not heard: %v", c.state.Dissents)
	}
	c.obey(t, "a2 d2: become honest", "run 2s")
	if len(c.state.Dissents) > 0 || !c.mayDelete("b1") {
		t.Errorf("with the dissents %v: %s", c.state.Dissents, c.status())
	}
}

func TestAStoreStaysUntilAnOrderIfOnlyTheLiarReplaysItsDissent(t *testing.T) {
	c := cellOf(t, threeVariants, "a2 a3: become mute", "c3: become lying", "a1 c1: become lying", "run 100ms", "a1 c1: become honest", "run 40s")
	if c.mayDelete("b1") || c.state.HasTie() || !strings.Contains(c.status(), "too few standbys could replay it") {
		t.Fatalf("after the replay has lapsed: %s", c.status())
	}
	if !c.judge.Current("a3") {
		t.Errorf("the silent rearguard is still held back: %s", c.status())
	}
	c.expectTheLogToGiveWay(t)
	c.obey(t, "b1: distrust", "run 1s")
	if !c.mayDelete("b1") || len(c.control.View().Alarms) > 0 {
		t.Errorf("after the order: %s", c.status())
	}
}

func TestAnOrderEndsATieOfHistories(t *testing.T) {
	c := cellOf(t, fourVariants, promptDissent...)
	c.obey(t, "b: restart", "run 20s")
	for _, d := range slices.Clone(c.state.Dissents) {
		c.obey(t, d.Executor+": distrust")
	}
	c.obey(t, "run 1s", "*: restart", "run 5s")
	if c.state.HasTie() || len(c.control.View().Alarms) > 0 || !c.judge.Current("a2") || !c.mayDelete("b1") {
		t.Errorf("after the order: %s", c.status())
	}
}

// The sound seat is ejected for a read, and so never votes on the write that follows it.
func TestAWriteJustAfterADisputedReadIsReplayedToo(t *testing.T) {
	c := cellOf(t, threeVariants, "b1: become mute", "ask", "round", "b1: dissent a1 c1", "round", "a1 c1: work lying", "run 40s")
	if c.mayDelete("b1") || !c.state.Frozen("a3") || !strings.Contains(c.status(), "contradicts them, so writes are refused and no store is deleted") {
		t.Errorf("with the dissents %v: %s", c.state.Dissents, c.status())
	}
}

func TestARearguardStaysAStandbyAndIsNoBacklog(t *testing.T) {
	c := cellOf(t, "a1 b1 c1 a2 b2", "c1: become mute")
	for range 45 {
		c.run(node.Tenth)
		_, standbys := c.judge.StoreLags()
		if slowest := standbys.Checkpoints; slowest > 1 || c.control.View().Member("a2").Role != wire.Member_STANDBY {
			t.Fatalf("the slowest store lags by %d: %v", slowest, c.control.View().Member("a2"))
		}
	}
	if c.puppet("a2").holds+1 >= c.state.Certified {
		t.Error("a2 was not held back")
	}
}

func TestAChallengerBesideThreeSeatsHoldsNobodyBack(t *testing.T) {
	c := cellOf(t, threeVariants, "c1 c2: become mute", "run 700ms", "c1: become honest", "run 2s")
	if c.state.SeatOf("c2") < wire.SeatCount || c.puppet("a3").holds+1 < c.state.Certified {
		t.Errorf("a3 is at checkpoint %d: %s", c.puppet("a3").holds, c.status())
	}
}

func TestASuccessorIsNotHeldBackAndComesBeforeTheReplay(t *testing.T) {
	c := cellOf(t, "a1 b1 c1 a2 b2 c2", "c1 c2: become mute", "run 450ms")
	if c.puppet("c2").holds != c.state.Certified || c.puppet("a2").holds == c.state.Certified {
		t.Errorf("of %d checkpoints, c2 has %d and a2 has %d", c.state.Certified, c.puppet("c2").holds, c.puppet("a2").holds)
	}
	c.obey(t, "c1: become lying", "run 3s")
	if c.puppet("a2").replayed != nil {
		t.Error("a2 replayed while a seat was vacant")
	}
	c.obey(t, "run 4s")
	if len(c.state.Dissents) > 0 {
		t.Error("a successor that never votes puts off the replay for good")
	}
}

func TestAnExecutorsSecondOutvotedStoreIsKeptToo(t *testing.T) {
	c := slowSweep(t, threeVariants)
	c.obey(t, "b1: dissent a1 c1", "run 1s", "b1: restart", "b1: set-aside", "run 1s", "b1: dissent a1 c1", "run 1s")
	if c.mayDeleteIncarnation("b1", 1) || c.mayDeleteIncarnation("b1", 2) {
		t.Errorf("a store may go before those that outvoted it are audited: %v", c.state.DirectiveOf("b1"))
	}
}

func TestASecondOutvotedStoreGoesOnceItsWitnessesAreBorneOut(t *testing.T) {
	c := slowSweep(t, "a1 c1 b1")
	c.obey(t, "c1: dissent a1 b1", "run 1s", "c1: restart", "c1: set-aside", "run 1s", "c1: dissent a1 b1", "run 1s")
	if c.state.Holds("c1") || c.state.DirectiveOf("c1").Decommissioned != 1 {
		t.Fatalf("with the directive %v: %s", c.state.DirectiveOf("c1"), c.status())
	}
	c.obey(t, "run 45s")
	if !c.mayDeleteIncarnation("c1", 2) {
		t.Errorf("after two sweeps its directive is %v", c.state.DirectiveOf("c1"))
	}
}

const twoOfEach = "a1 b1 c1 d1 a2 b2 c2 d2"

func (c *cell) expectSettled(t *testing.T, liar string) {
	t.Helper()
	if len(c.state.Dissents) > 0 || !c.mayDelete(liar) {
		t.Errorf("with the dissents %v: %s", c.state.Dissents, c.status())
	}
}

// The record that b1 read has rotted in a1. No replay can tell, since the log holds no read's calls.
func TestADisputedReadRefutesNobody(t *testing.T) {
	for name, attack := range map[string][]string{
		"the liar's replay differs":     {"c2: become backing", "a2 d2: become mute", "ask", "round", "b1: dissent a1 c1", "run 2s", "a2 d2: become honest"},
		"the leader never saw the read": {"ask", "round", "elect", "b1: dissent a1 c1"},
	} {
		t.Run(name, func(t *testing.T) {
			c := slowSweep(t, twoOfEach)
			c.obey(t, attack...)
			c.obey(t, "run 1s", "b1: restart", "b1: set-aside", "run 1s", "b1: dissent a1 c1", "run 1s")
			if c.judge.Refuted("b") || c.mayDeleteIncarnation("b1", 2) {
				t.Errorf("the sound variant counts as the faulty one, and its second store goes: %v", c.state.DirectiveOf("b1"))
			}
		})
	}
}

func TestALieAboutRoundsThatAllHadAgreedOnNeedsNoOperator(t *testing.T) {
	c := cellOf(t, threeVariants, "run 2s", "elect")
	liar, old := c.puppet("c1"), c.state.Certified-2
	c.control.Certifier.Statement(liar.peer(), liar.says(wire.Statement_CHECKPOINT, old, checkpointDigests(old, true)))
	c.obey(t, "run 4s")
	c.expectSettled(t, "c1")
}

func TestThreeSeatsVoteAgainAfterLiesThatNobodyCouldReplay(t *testing.T) {
	for executors, lie := range map[string][]string{
		"a1 b1 c1":          {"c1: become lying"},
		"a1 b1 c1 a2 b2 c2": {"a2 b2 c: become mute", "run 4s", "C: become lying"},
	} {
		t.Run(executors, func(t *testing.T) {
			c := cellOf(t, executors)
			for range 3 {
				c.obey(t, lie...)
				c.obey(t, "run 200ms", "c: become honest", "c: restart", "run 20s", "c: restart", "run 20s")
			}
			if c.judge.Voting() < wire.SeatCount {
				t.Errorf("a seat stays vacant: %s", c.status())
			}
			c.expectTheLogToGiveWay(t)
			if c.mayDelete("c1") || c.judge.Refuted("c") {
				t.Errorf("silence has settled the first dissent: %v", c.state.DirectiveOf("c1"))
			}
		})
	}
}

// The sound seat answered the write, and died before the gateway's proof reached the leader.
func TestASeatThatIsOutvotedAfterItsDeathKeepsItsStore(t *testing.T) {
	c := cellOf(t, twoOfEach, "b1: crash", "round", "a1 c1: work lying", "b1: dissent a1 c1", "run 1s", "b1: restart", "run 10s")
	if c.mayDelete("b1") {
		t.Errorf("nothing keeps the sound store: %s", c.status())
	}
}

// Its warden has one place aside, and no third variant is durable until it has been rebuilt.
func TestOfTwoStoresThatNobodyCouldReplayTheFirstIsKept(t *testing.T) {
	c := slowSweep(t, "a1 b1 c1")
	c.obey(t, "c1: become lying", "run 200ms", "c1: restart", "c1: set-aside", "run 30s", "c1: become lying", "run 1s", "c1: crash")
	if c.mayDeleteIncarnation("c1", 2) {
		t.Error("the second store may go before its witnesses are audited")
	}
	c.obey(t, "run 30s")
	if c.mayDeleteIncarnation("c1", 1) || !c.mayDeleteIncarnation("c1", 2) {
		t.Errorf("with the directive %v: %s", c.state.DirectiveOf("c1"), c.status())
	}
}

func TestAStoreThatNobodyCouldReplayGoesAsideOnceThereIsRoom(t *testing.T) {
	c := slowSweep(t, "a1 b1 c1")
	c.obey(t, "ask", "round", "c1: dissent a1 b1", "run 1s", "c1: restart", "c1: set-aside", "run 1s")
	c.obey(t, "c1: become lying", "run 200ms", "c1: restart", "run 45s")
	if !c.state.Frozen("c1") || !c.mayDeleteIncarnation("c1", 1) {
		t.Fatalf("while the first store is aside, its directive is %v", c.state.DirectiveOf("c1"))
	}
	c.puppet("c1").setAside = ""
	c.obey(t, "run 1s", "c1: restart", "run 5s")
	if c.judge.Voting() < wire.SeatCount || c.mayDeleteIncarnation("c1", 2) {
		t.Errorf("with the directive %v: %s", c.state.DirectiveOf("c1"), c.status())
	}
}
