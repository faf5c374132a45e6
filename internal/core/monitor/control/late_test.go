package control

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/core/wire"
)

var (
	// lateSeat has the third seat hang, and no challenger vote.
	lateSeat = []string{"b2 b3 d1 d2: become mute", "b1: become hung"}
	// vacantSeat leaves no third variant to be named.
	vacantSeat = []string{"b d: crash"}
	// rottenWrite is agreed on by a rotten a1 and the liar, whose replays side with them.
	rottenWrite = []string{"c2 c3: become lying", "a1 c1: become lying", "run 200ms", "a1 c1: become honest"}
)

func (c *cell) expectSoundStore(t *testing.T) {
	t.Helper()
	kept := func(p *puppet) bool {
		return p.variant == "a" && c.state.Frozen(p.id) && c.state.Checkpoint(p.holds).GetRound() < c.damagedIn
	}
	if !slices.ContainsFunc(c.puppets, kept) || !strings.Contains(c.status(), "is unresolved") {
		t.Fatalf("no sound store is kept, or no alarm says so: %s", c.status())
	}
}

// The write falls in the first stretch that is replayed, at its end, and in a later one.
func TestAFalseWriteIsFoundHoweverLongTheThirdVoteIsMissing(t *testing.T) {
	for name, absence := range map[string][]string{"late": lateSeat, "vacant": vacantSeat} {
		for _, executors := range []string{oneSpareEach, threeVariants, twoOfEach} {
			for _, before := range []string{"50ms", "2400ms", "7600ms"} {
				for _, after := range []string{"50ms", "8s"} {
					t.Run(fmt.Sprintf("%s among %s for %s and %s", name, executors, before, after), func(t *testing.T) {
						c := cellOf(t, executors, slices.Concat(absence, []string{"run " + before}, rottenWrite)...)
						c.obey(t, "run "+after, "b1: crash", "b d: restart", "b d: become honest", "run 6s")
						c.expectSoundStore(t)
					})
				}
			}
		}
	}
}

func TestAFalseWriteStopsWritesWhenALateThirdVariantContradictsIt(t *testing.T) {
	for name, third := range map[string][]string{
		"by its vote":       {"b1: become honest"},
		"by its replay":     {"b2 b3 d1 d2: become honest", "run 3s", "b1: restart"},
		"after an election": {"elect", "b2 b3 d1 d2: become honest", "run 4s", "b1: restart"},
	} {
		for _, executors := range []string{oneSpareEach, threeVariants, twoOfEach} {
			for _, delay := range []string{"3s", "20s"} {
				t.Run(name+" among "+executors+" after "+delay, func(t *testing.T) {
					c := cellOf(t, executors, slices.Concat(lateSeat, rottenWrite, []string{"run " + delay}, third)...)
					c.obey(t, "run 4s")
					c.expectSoundStore(t)
					if !c.state.HistoryIsTied() || c.state.Checkpoint(c.state.Trimmed).Round >= c.damagedIn {
						t.Errorf("writes go on, or the log that a recovery needs is gone: %s", c.status())
					}
				})
			}
		}
	}
}

func TestALongWaitForTheThirdVoteStopsNoWriteAndSparesItsVariant(t *testing.T) {
	for name, absence := range map[string][]string{"late": lateSeat, "vacant": vacantSeat} {
		for _, executors := range []string{oneSpareEach, threeVariants, twoOfEach} {
			t.Run(name+" among "+executors, func(t *testing.T) {
				c := cellOf(t, executors)
				c.forbidTies(t)
				c.obey(t, slices.Concat(absence, []string{"run 45s"})...)
				if len(c.state.Dissents) > 1 || c.state.Certified-c.state.Trimmed > 240 {
					t.Errorf("the replays pile up, or hold the log: %v, %s", c.state.Dissents, c.status())
				}
				c.obey(t, "b1: crash", "b d: restart", "b d: become honest", "run 2s")
				if len(c.state.Dissents) > 0 || len(c.control.View().Alarms) > 0 || c.judge.Voting() < wire.SeatCount {
					t.Errorf("with the dissents %v: %s", c.state.Dissents, c.status())
				}
				if slices.ContainsFunc(c.named([]string{"b"}), (*puppet).hasReplayed) {
					t.Error("a standby has executed the request that may have felled b1")
				}
			})
		}
	}
}

// A starved machine has no processor time for replays.
func TestAThirdVoteThatComesWithinFiveSecondsCostsNoReplay(t *testing.T) {
	c := cellOf(t, threeVariants, "b: become mute", "run 4s", "b1: become honest", "run 2s")
	if len(c.state.Dissents) > 0 || slices.ContainsFunc(c.puppets, (*puppet).hasReplayed) {
		t.Errorf("a standby has replayed, or is still to: %v, %s", c.state.Dissents, c.status())
	}
}

// The third seat hangs, and its challengers take 3 s to start. That is longer than the rearguards wait for a vote.
func TestAFalseWriteIsFoundThoughTheThirdSeatIsReplacedLate(t *testing.T) {
	for _, executors := range []string{oneSpareEach, threeVariants, twoOfEach} {
		c := cellOf(t, executors, "c2 c3: become lying", "b1: become hung", "a1 c1: become lying", "run 200ms", "a1 c1: become honest",
			"b2 b3 d1 d2: become mute", "run 3s", "b2 b3 d1 d2: become honest", "run 3s", "b1: crash", "run 1s", "b1: restart", "run 10s")
		if !slices.ContainsFunc(c.puppets, func(p *puppet) bool { return c.state.Checkpoint(p.holds).GetRound() < c.damagedIn }) {
			t.Errorf("every store has taken the damage: %s", c.status())
		}
	}
}

func TestALieThatComesAfterTheRearguardsWaitIsRefutedByTheirReplays(t *testing.T) {
	c := cellOf(t, oneSpareEach, "c: become mute", "run 4s", "C: become lying", "run 200ms", "c: become honest", "c: restart", "run 20s")
	if !c.puppet("a2").hasReplayed() || !c.puppet("b2").hasReplayed() {
		t.Errorf("the rearguards have not replayed: %s", c.status())
	}
	c.expectSettled(t, "c1")
}
