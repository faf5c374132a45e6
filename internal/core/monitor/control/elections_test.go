package control

import (
	"testing"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

func (c *cell) runTerms(count int, each node.Ticks) {
	for range count {
		c.elect()
		c.run(each)
	}
}

func TestElectionsDoNotPutOffARotation(t *testing.T) {
	c := cellOf(t, threeVariants)
	c.layout.RotateEvery = 20 * time.Second
	c.runTerms(3, 3*node.Second)
	early := c.state.Counters.Rotations
	c.runTerms(3, 3*node.Second)
	if early != 0 || c.state.Counters.Rotations != 1 {
		t.Errorf("one is due after 10 s, and there were %d after 9 s and %d after 18 s", early, c.state.Counters.Rotations)
	}
}

func TestAShorterPeriodOfRotationTakesEffectAtOnce(t *testing.T) {
	c := cellOf(t, threeVariants)
	c.layout.RotateEvery = 24 * time.Hour
	c.run(node.Second)
	c.layout.RotateEvery = 4 * time.Second
	c.runTerms(1, 3*node.Second)
	if c.state.Counters.Rotations != 1 {
		t.Errorf("there were %d rotations", c.state.Counters.Rotations)
	}
}

func TestShortTermsKeepNoLateHolderSeated(t *testing.T) {
	for _, habit := range []string{"hung", "mute", "slow", "no-replies"} {
		for _, term := range []node.Ticks{8 * node.Tenth, 15 * node.Tenth} {
			c := cellOf(t, fourVariants, "ask-always", "b1: become "+habit)
			c.runTerms(int(5*node.Second/term), term)
			if c.state.Holds("b1") || c.judge.Seated() < wire.SeatCount || len(c.state.Ejections) != 1 {
				t.Errorf("b1 is %s, and terms last %v: %s", habit, term.Duration(), c.status())
			}
		}
	}
}

func TestShortTermsCostAHolderNoMoreForAPause(t *testing.T) {
	c := cellOf(t, fourVariants, "b1: become hung")
	c.runTerms(5, 3*node.Tenth)
	c.obey(t, "b1: become honest")
	c.runTerms(10, 3*node.Tenth)
	if len(c.state.Ejections) > 0 {
		t.Errorf("a pause of 1.5 s has cost its seat: %v", c.state.Ejections)
	}
}

func TestElectionsDoNotRestartTheAuditOfSuspects(t *testing.T) {
	c := slowSweep(t, threeVariants)
	c.obey(t, "ask", "round", "b1: dissent a1 c1", "run 1s", "b1: restart")
	c.runTerms(3, 5*node.Second)
	early := c.mayDelete("b1")
	c.runTerms(3, 5*node.Second)
	if early || !c.mayDelete("b1") {
		t.Errorf("a sweep takes 20 s; the store could go after 15 s: %v, and the suspects after 30 s are %v", early, c.state.Suspects)
	}
}
