package control

import (
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/core/wire"
)

// The sound seat is ejected for a stat, and so never votes on the chmod that spreads the rot.
func TestReplaysThatContradictAWriteAfterADisputedReadStopWrites(t *testing.T) {
	for _, executors := range []string{threeVariants, fourVariants} {
		c := cellOf(t, executors, "b1: become mute", "ask", "round", "b1: dissent a1 c1", "round", "a1 c1: work lying", "run 40s")
		if len(c.state.Dissents) == 0 || c.state.Dissents[0].Lapsed() {
			t.Fatalf("no replay contradicted the write: %s", c.status())
		}
		if !c.state.HistoryIsTied() || c.state.Trimmed > c.state.Dissents[0].Base {
			t.Errorf("writes go on, or the log that a recovery needs is gone: %s", c.status())
		}
	}
}

// c1 lies about a read, and then about a write that too few standbys can replay. That store can go aside only after the first.
func TestAFrozenStoreNeedsNoOrderThoughAWitnessIsRebuilt(t *testing.T) {
	for name, mishap := range map[string][]string{
		"its witnesses are audited": nil,
		"a witness is rebuilt":      {"a1: crash", "a1: damaged", "run 1s", "a1: restart"},
	} {
		t.Run(name, func(t *testing.T) {
			c := slowSweep(t, "a1 b1 c1 a2")
			c.obey(t, "ask", "round", "c1: dissent a1 b1", "run 1s", "c1: restart", "run 1s")
			c.obey(t, "c1: become lying", "run 200ms", "c1: restart", "run 1s")
			if !c.state.Frozen("c1") || !c.state.Suspected("a1") {
				t.Fatalf("the second store is not frozen, or its witness has been audited: %s", c.status())
			}
			c.obey(t, mishap...)
			c.obey(t, "run 120s", "c1: restart", "run 10s")
			if !c.state.Holds("c1") {
				t.Errorf("after six sweeps the seat still waits for an order: %s", c.status())
			}
		})
	}
}

// The replay by a3 has contradicted the certified history, so only an order with --distrust should choose against it.
func TestAPlainRebuildKeepsTheStoreOfAReplayerThatDiffered(t *testing.T) {
	c := cellOf(t, threeVariants, "b1: become mute", "ask", "round", "b1: dissent a1 c1", "round", "a1 c1: work lying", "run 40s")
	if !c.state.Frozen("a3") || c.mayDelete("a3") {
		t.Fatalf("its store is not being kept: %s", c.status())
	}
	_ = c.do("a3: rebuild") // a refusal keeps the store too
	c.obey(t, "run 1s", "a3: restart", "run 5s")
	if c.mayDelete("a3") {
		t.Errorf("the sound store was given up although nobody chose a side: %s", c.status())
	}
}

func TestARottenSeatAndALiarAreFoundThoughTheThirdSeatNeverAnswers(t *testing.T) {
	c := cellOf(t, twoOfEach, "b1: become hung", "a1 c1: become lying", "run 200ms", "a1 c1: become honest", "b1: crash", "run 1s", "b1: restart", "run 10s")
	if c.state.Checkpoint(c.puppet("a2").holds).Round >= c.damagedIn {
		t.Errorf("the rearguard has taken the damage too: %s", c.status())
	}
}

// The third seat is lost, in one way or another, while a1 and c1 agree on a write over a rotten record. The liar's replay sides with them.
func TestAFalseWriteWithoutAThirdVoteStopsWritesAndKeepsTheLog(t *testing.T) {
	falseWrite := []string{"c2 c3: become lying", "b1: become hung", "a1 c1: become lying", "run 200ms", "a1 c1: become honest"}
	for name, test := range map[string]struct {
		pools []string
		loss  []string
	}{
		"it restarts":     {[]string{oneSpareEach, threeVariants, twoOfEach}, []string{"b1: crash", "run 1s", "b1: restart"}},
		"it is overtaken": {[]string{oneSpareEach, threeVariants, twoOfEach}, []string{"run 2200ms", "b1: restart"}},
		"it stays down":   {[]string{threeVariants, twoOfEach}, []string{"run 400ms", "b1: crash"}},
		"an election":     {[]string{threeVariants, twoOfEach}, []string{"elect", "b1: crash", "run 100ms", "elect", "run 1s", "b1: restart"}},
	} {
		for _, executors := range test.pools {
			t.Run(name+" among "+executors, func(t *testing.T) {
				c := cellOf(t, executors, slices.Concat(falseWrite, test.loss)...)
				c.obey(t, "run 5s")
				if !c.state.HistoryIsTied() || c.state.Checkpoint(c.state.Trimmed).Round >= c.damagedIn {
					t.Fatalf("writes go on, or the log that a recovery needs is gone: %s", c.status())
				}
				dissenters := c.state.Dissents[0].Dissenters()
				for _, sound := range dissenters {
					if c.state.Checkpoint(c.puppet(sound).holds).Round >= c.damagedIn {
						t.Errorf("%s has taken the damage too", sound)
					}
				}
				if !strings.Contains(c.status(), "the dissent of "+dissenters[0]+" is unresolved") {
					t.Errorf("no alarm says whom to name in an order: %s", c.status())
				}
				c.obey(t, dissenters[0]+": distrust", "run 1s")
				if c.state.HasTie() || c.state.Frozen(dissenters[1]) || c.judge.Refuted("b") {
					t.Errorf("after the order: %s", c.status())
				}
			})
		}
	}
}

const oneSpareEach = "a1 b1 c1 a2 b2 c2"

func (p *puppet) hasReplayed() bool { return p.replayed != nil }

// A lone liar whose replay differs, or never comes, must not turn a crash into a tie or an order.
func TestACrashStopsNoWriteAndNeedsNoOperator(t *testing.T) {
	for _, habit := range []string{"honest", "backing", "mute"} {
		for _, executors := range []string{oneSpareEach, threeVariants, twoOfEach} {
			t.Run(habit+" among "+executors, func(t *testing.T) {
				c := cellOf(t, executors)
				c.forbidTies(t)
				c.obey(t, "c2 c3: become "+habit, "b1: crash", "run 500ms")
				if c.judge.Voting() < wire.SeatCount {
					t.Errorf("the successor is late: %s", c.status())
				}
				c.obey(t, "b1: restart", "run 1s")
				if habit == "mute" {
					c.obey(t, "run 30s")
				}
				if len(c.state.Dissents) > 0 || len(c.control.View().Alarms) > 0 || !c.judge.Current("b1") {
					t.Errorf("with the dissents %v: %s", c.state.Dissents, c.status())
				}
				if !slices.ContainsFunc(c.puppets, (*puppet).hasReplayed) {
					t.Error("the rounds without a third vote were not replayed")
				}
				for _, p := range c.named([]string{"b"}) {
					if p.hasReplayed() && habit != "backing" {
						t.Errorf("%s has executed the request that may have felled b1", p.id)
					}
				}
			})
		}
	}
}

func TestAHandoverNeedsNoReplay(t *testing.T) {
	c := cellOf(t, threeVariants, "b1: rotate", "run 2s")
	if c.state.Holds("b1") || slices.ContainsFunc(c.puppets, (*puppet).hasReplayed) {
		t.Errorf("b1 has stayed, or a standby has replayed: %s", c.status())
	}
}

// This is a limit. With no third variant left to ask, a sound standby that contradicts a rotten seat
// and a liar sends what a lying standby sends beside two sound seats, and that must stop no write.
func TestALoneReplayThatDiffersKeepsItsStoreAndStopsNoWrite(t *testing.T) {
	loss := []string{"b1: crash", "run 35s"}
	rotten := cellOf(t, oneSpareEach, slices.Concat([]string{"c2: become lying", "b1: become hung", "a1 c1: become lying", "run 200ms", "a1 c1: become honest"}, loss)...)
	lying := cellOf(t, oneSpareEach, slices.Concat([]string{"a2: become backing", "b1: become hung", "run 200ms"}, loss)...)
	if rotten.status() != lying.status() || lying.state.HasTie() {
		t.Errorf("the rotten cell has %s\nand the one with a liar %s", rotten.status(), lying.status())
	}
	if !rotten.state.Frozen("a2") || rotten.do("a2: rebuild") == nil || !strings.Contains(rotten.status(), "the dissent of a2 is unresolved") {
		t.Errorf("nothing keeps the sound store: %s", rotten.status())
	}
}

// Nobody works while time is skipped, so no checkpoint is certified.
func TestAReplaysDeadlinesPassInACellThatHasStopped(t *testing.T) {
	c := cellOf(t, oneSpareEach, "a2 b2 c2: become mute", "c1: become lying", "run 1s")
	if len(c.state.Dissents) != 1 || c.control.Certifier.Replay("a2") != nil {
		t.Fatalf("no replay waits for the successor: %s", c.status())
	}
	c.obey(t, "skip 5s")
	if c.control.Certifier.Replay("a2") == nil {
		t.Error("the replay still waits for the successor")
	}
	c.obey(t, "skip 30s")
	if c.state.NextReplay("a2") != nil {
		t.Error("the silent standby is still held back")
	}
}

func TestRoundsThatAChallengerSleptThroughAreReplayedOnceItsRivalIsSeated(t *testing.T) {
	c := cellOf(t, twoOfEach, "c2: become lying", "d1: become mute", "b1: crash", "run 500ms",
		"a1 c1: become lying", "run 100ms", "a1 c1: become honest", "run 10s")
	if !c.state.HistoryIsTied() {
		t.Errorf("writes go on: %s", c.status())
	}
}
