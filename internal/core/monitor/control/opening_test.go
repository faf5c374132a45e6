package control

import (
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

func cellWithAnOpeningHolder(ids ...string) (*cell, *puppet) {
	c := newCell(ids)
	c.run(node.Second)
	p := c.puppet("c1")
	p.habit, p.opening = "hung", &wire.Opening{Seconds: 1}
	c.run(40 * node.Second)
	return c, p
}

func TestAHolderThatIsOpeningItsStoreIsNotTakenForSilentUntilThatLastsTooLong(t *testing.T) {
	c, p := cellWithAnOpeningHolder("a1", "b1", "c1")
	if len(c.state.Ejections) > 0 {
		t.Fatal(c.state.Ejections)
	}
	p.opening = &wire.Opening{Seconds: 600}
	if c.run(node.Second); c.state.DirectiveOf("c1").GetTerminated() == 0 {
		t.Errorf("after ten minutes it has not been restarted: %s", c.status())
	}
}

func TestAHolderThatIsOpeningItsStoreLosesItsSeatButNotItsProcess(t *testing.T) {
	c, _ := cellWithAnOpeningHolder("a1", "b1", "c1", "c2")
	if !c.state.Holds("c2") || c.state.DirectiveOf("c1").GetTerminated() != 0 {
		t.Errorf("%s, after %v", c.status(), c.state.Ejections)
	}
}

// A new warden has seen no exit, so the holder keeps its seat. Its store passes the checkpoints of that time without an audit.
func TestAHolderOwesNoAuditFromBeforeItsProcessFirstVoted(t *testing.T) {
	for phase := range node.Ticks(10) {
		c := newCell([]string{"a1", "b1", "c1"})
		c.run(2*node.Second + phase*node.Tenth/2)
		p := c.puppet("c1")
		p.restarts++
		c.obey(t, "c1: become frozen", "run 1s")
		p.holds = c.state.Certified
		c.obey(t, "c1: become honest", "run 5s")
		if c.judge.Voting() != wire.SeatCount {
			t.Fatalf("it owes %q: %s", c.judge.Standing(c.state.Seats[2]).Owes, c.status())
		}
		c.obey(t, "c1: become no-audits", "run 5s")
		if c.judge.Voting() == wire.SeatCount {
			t.Fatal("it owes no later audit either")
		}
	}
}

// reopenAndReplay restarts every node. The holder c1 opens last, and then replays what it has missed at some speed.
func reopenAndReplay(takes, speed uint32) *cell {
	c := loadedCell("a1", "b1", "c1", "a2", "b2", "c2", "d1")
	c.run(20 * node.Second)
	c1 := c.puppet("c1")
	epoch := c1.epoch
	c.elect()
	c1.epoch = epoch // it goes on from where it was
	c.reopen(map[string]uint32{"a1": 4, "b1": 4, "c1": takes, "a2": 4, "b2": 4, "c2": 4, "d1": 4}, takes)
	c1.opening = nil
	c.setSpeed(speed, "c1")
	return c
}

func TestAHolderThatHasOpenedItsStoreHasTimeToReplay(t *testing.T) {
	for _, test := range []struct{ takes, speed uint32 }{{9, 3 * fullLoad}, {10, 4 * fullLoad}, {11, 4 * fullLoad}} {
		c := reopenAndReplay(test.takes, test.speed)
		if c.run(20 * node.Second); len(c.state.Ejections) > 0 || c.judge.Voting() < wire.SeatCount {
			t.Errorf("%+v: %s, after %v", test, c.status(), c.state.Ejections)
		}
	}
}

func TestAHolderThatHasOpenedItsStoreAndDoesNotCatchUpLosesItsSeat(t *testing.T) {
	for _, speed := range []uint32{0, fullLoad / 2, fullLoad} {
		c := reopenAndReplay(11, speed)
		c.run(3 * node.Second)
		if restarted := c.state.DirectiveOf("c1").GetTerminated() != 0; c.state.Holds("c1") || restarted != (speed == 0) {
			t.Errorf("at the speed %d: %s, after %v", speed, c.status(), c.state.Ejections)
		}
	}
}
