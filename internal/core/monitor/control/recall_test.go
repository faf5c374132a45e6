package control

import (
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

func TestTheTrustedCopyIsNotHeldBack(t *testing.T) {
	c := cellOf(t, "a1 b1 c1 d1 d2", "a1: become hung", "run 600ms", "a b c: crash", "run 2s")
	if c.puppet("d2").holds == c.state.Certified {
		t.Fatalf("d2 is no rearguard: %s", c.status())
	}
	c.obey(t, "d2: trust", "run 200ms")
	if c.puppet("d2").holds != c.state.Certified {
		t.Errorf("no resync can be served from checkpoint %d: %s", c.puppet("d2").holds, c.status())
	}
}

// The liar's seat behaves, and its standbys give false replays while the third variant's machine is off.
var falseReplaysBesideAnAbsence = []string{"b2 b3: become backing", "c: crash", "run 45s"}

func (c *cell) expectWholePool(t *testing.T) {
	t.Helper()
	if c.judge.Voting() < wire.SeatCount || slices.ContainsFunc(c.puppets, func(p *puppet) bool { return !c.judge.Durable(p.id) }) {
		t.Errorf("a seat or a standby is missing, with the dissents %v: %s", c.state.Dissents, c.status())
	}
}

func TestAMachineThatReturnsSettlesTheFalseReplaysOfItsAbsence(t *testing.T) {
	c := cellOf(t, threeVariants, falseReplaysBesideAnAbsence...)
	c.obey(t, "elect", "run 1s", "c: restart", "run 3s")
	c.expectDecommissioned(t, "b2 b3")
	c.obey(t, "b: restart", "run 3s")
	c.expectWholePool(t)
	c.expectSettled(t, "b2")
}

func TestStandbysThatReturnSettleALieOfTheirAbsence(t *testing.T) {
	c := cellOf(t, oneSpareEach, "a2 b2: crash", "c1: become lying", "run 200ms", "c1: restart", "run 45s", "a b: restart", "run 3s")
	c.expectWholePool(t)
	c.expectSettled(t, "c1")
}

func TestAMachineThatReturnsExposesAFalseWriteOfItsAbsence(t *testing.T) {
	c := cellOf(t, oneSpareEach, "c2: become lying", "b: become hung", "a1 c1: become lying", "run 200ms", "a1 c1: become honest", "b: crash", "run 45s")
	c.obey(t, "b: restart", "run 3s")
	if !c.state.HistoryIsTied() || c.state.Checkpoint(c.state.Trimmed).Round >= c.damagedIn {
		t.Errorf("writes go on, or the log that a recovery needs is gone: %s", c.status())
	}
}

func TestAReplayerThatNobodyCanJudgeIsRebuiltAndItsStoreKept(t *testing.T) {
	c := cellOf(t, threeVariants, falseReplaysBesideAnAbsence...)
	c.obey(t, "c: damaged", "run 1s", "c: restart", "run 3s", "b: restart", "run 3s")
	c.expectWholePool(t)
	if c.mayDelete("b2") || c.mayDelete("b3") || !strings.Contains(c.status(), "the replay by b2 contradicts them, so that store is kept") {
		t.Errorf("nothing keeps the stores that may be sound: %s", c.status())
	}
	c.obey(t, "b2 b3: distrust", "run 1s")
	c.expectSettled(t, "b2")
}

func TestAVariantThatManyCopiesContradictNeedsNoReplay(t *testing.T) {
	c := cellOf(t, threeVariants, "a2 a3 b2 b3: become mute", "c1: become lying", "run 200ms", "c1: restart", "run 35s")
	c.obey(t, "a b: become honest", "a1: eject", "run 2s", "ask", "round", "c2: dissent a2 b1", "run 2s")
	if c.mayDelete("c1") {
		t.Fatalf("a rotten b1 and a lying variant a would explain both: %s", c.status())
	}
	c.obey(t, "b1: eject", "run 2s", "ask", "round", "C: dissent a2 b2", "run 2s")
	if c.state.HasDissent("c1", 1) {
		t.Errorf("it still needs an operator: %s", c.status())
	}
}

func TestAFalseDigestBesideATrueVoteNeedsNoOperator(t *testing.T) {
	c := cellOf(t, "a1 b1 c1", "c1: become mute", "run 1s")
	liar, last := c.puppet("c1"), c.state.Certified
	c.control.Certifier.Statement(liar.peer(), liar.says(wire.Statement_CHECKPOINT, last, slices.Concat(digest(last, false), digest(last, true))))
	c.obey(t, "run 4s")
	c.expectSettled(t, "c1")
}

// A warden without room for two stores can rebuild the liar only then.
func TestAStoreThatReplaysHaveRefutedWaitsForNoAudit(t *testing.T) {
	c := slowSweep(t, threeVariants)
	c.obey(t, "c1: become lying", "run 2s")
	if len(c.state.Suspects) == 0 || !c.mayDelete("c1") {
		t.Errorf("with the suspects %v, its directive is %v", c.state.Suspects, c.state.DirectiveOf("c1"))
	}
}

func TestACopyThatReturnsTornIsNotHeldWhereItCannotBeWhole(t *testing.T) {
	c := cellOf(t, oneSpareEach, "a2: crash", "c1: become lying", "run 200ms", "c1: restart", "run 32s")
	c.puppet("a2").tornUntil = c.state.Dissents[0].Base + 1
	c.obey(t, "a2: restart", "run 1s")
	c.expectWholePool(t)
}

func TestAReplayerThatKeepsLeavingIsGivenUp(t *testing.T) {
	c := cellOf(t, oneSpareEach, "a2: crash", "c1: become lying", "run 200ms", "c1: restart", "run 32s")
	for range 3 {
		c.obey(t, "a2: restart", "a2: become mute", "run 1s", "a2: crash", "run 31s")
	}
	c.obey(t, "a2: restart", "a2: become mute", "run 1s")
	c.expectWholePool(t)
}

func TestTheLogWaitsForAnOperatorToChooseASideWhileItHasRoom(t *testing.T) {
	c := cellOf(t, "a1 b1 c1", "a1 c1: become lying", "run 200ms", "a1 c1: become honest", "b1: restart", "run 120s")
	if len(c.state.Dissents) == 0 || c.state.HistoryIsTied() {
		t.Fatalf("want a dissent without a tie: %s", c.status())
	}
	base := c.state.Dissents[0].Base
	if c.state.Trimmed > base {
		t.Errorf("a recovery from the sound store would lose writes: %s", c.status())
	}
}

// expectTheLogToGiveWay has the log more than half full, so that no dissent without a tie may hold it.
func (c *cell) expectTheLogToGiveWay(t *testing.T) {
	t.Helper()
	c.control.Certifier.MeasureLog(513 << 20)
	c.run(node.Second / 2)
	if c.state.Trimmed+40 < c.state.Certified {
		t.Errorf("one liar can fill the log: %s", c.status())
	}
}

func TestALiarsDissentFillsNeitherTheCheckpointsNorTheirDisks(t *testing.T) {
	for name, cramp := range map[string]func(*cell){
		"their number": func(c *cell) { c.layout.MaxUntrimmed = 100 },
		"their size":   func(c *cell) { c.puppet("a1").keptBytes, c.puppet("b1").keptBytes = 1<<30, 1<<30 },
	} {
		c := cellOf(t, "a1 b1 c1", "c1: become lying", "run 200ms", "c1: restart", "run 15s")
		cramp(c)
		c.run(2 * node.Second)
		if c.state.Trimmed+40 < c.state.Certified {
			t.Errorf("%s is not bounded: %s", name, c.status())
		}
	}
}

func TestAReplayerTakesALeapsCheckpointOnlyIfItHasAgreedSoFar(t *testing.T) {
	for _, agrees := range []bool{true, false} {
		c := cellOf(t, oneSpareEach, "a2 c1: become mute", "run 1s", "c1: become lying", "run 1s")
		d, p := c.state.Dissents[0], c.puppet("a2")
		leap := c.state.Checkpoint(d.Base + 1)
		p.replayed = &wire.Replayed{Serial: d.Serial, Round: leap.Round, Chain: digest(leap.Number, !agrees), AtLeap: true}
		c.obey(t, "run 1s")
		goesOn := p.holds == leap.Number && c.control.Certifier.Replay("a2").GetBase() == leap.Number
		isKept := p.holds == d.Base && c.state.Frozen("a2")
		if goesOn != agrees || isKept == agrees {
			t.Errorf("it agrees: %v, and holds checkpoint %d with the dissents %v", agrees, p.holds, c.state.Dissents)
		}
	}
}

// disputedBySoundFellow has a rotten a1 and the liar c certify a false write. Only a3 contradicts it, and b returns with nothing.
func disputedBySoundFellow(t *testing.T) *cell {
	t.Helper()
	c := cellOf(t, threeVariants, "c3: become lying", "a2 c2: become no-audits", "b: crash", "run 1s", "a1 c1: become lying", "run 200ms", "a1 c1: become honest", "run 45s")
	c.obey(t, "a c: become honest", "b: damaged", "run 1s", "b: restart", "run 3s", "a3: restart", "run 3s")
	c.expectKept(t, "a3")
	return c
}

func (c *cell) expectKept(t *testing.T, dissenter string) {
	t.Helper()
	if c.mayDelete(dissenter) || !strings.Contains(c.status(), "the dissent of "+dissenter+" is unresolved") {
		t.Fatalf("the sound store, or its alarm, is gone: %s", c.status())
	}
}

func TestARottenSeatDoesNotDiscreditTheFellowThatContradictedIt(t *testing.T) {
	for name, habit := range map[string]string{"an audit finds it": "rotten", "replays refute its next vote": "lying"} {
		t.Run(name, func(t *testing.T) {
			c := disputedBySoundFellow(t)
			c.obey(t, "a1: become "+habit, "run 3s", "a1: restart", "run 3s")
			c.expectDecommissioned(t, "a1 a3 b1 b2 b3")
			c.expectKept(t, "a3")
		})
	}
}

// While a2 is away, a3 backs the outvoted b1, and c3 the seats. Then a2 returns, and is slow to replay.
func TestATieStandsWhileACopyThatHasReturnedReplays(t *testing.T) {
	c := cellOf(t, threeVariants, slices.Concat([]string{"a2: crash", "c3: become lying"}, promptDissent)...)
	if !c.state.HistoryIsTied() {
		t.Fatalf("there is no tie: %s", c.status())
	}
	c.obey(t, "a2: restart", "a2: become mute", "run 1s")
	if !c.state.Dissents[0].CheckOf("a2").Pending() {
		t.Fatalf("a2 was not recalled: %v", c.state.Dissents)
	}
	if !c.state.HistoryIsTied() {
		t.Errorf("writes go on, though nothing new is known: %s", c.status())
	}
	c.obey(t, "b1: distrust", "run 1s")
	if c.state.HasDissent("b1", 1) {
		t.Errorf("the order was accepted, and the dissent stays: %s", c.status())
	}
}

func TestAnOrderToOverruleIsRefusedOnceTheReplaysHaveResumed(t *testing.T) {
	c := cellOf(t, oneSpareEach, "a2 b2: crash", "c1: become lying", "run 200ms", "c1: restart", "run 45s")
	if !strings.Contains(c.status(), "the dissent of c1 is unresolved") {
		t.Fatalf("there is no alarm: %s", c.status())
	}
	c.obey(t, "a2 b2: restart", "a2 b2: become mute", "run 1s")
	err := c.do("c1: distrust")
	if err == nil || !strings.Contains(err.Error(), "replaying") {
		t.Errorf("the order gives %v: %s", err, c.status())
	}
}
