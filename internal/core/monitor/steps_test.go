package monitor_test

import (
	"strings"
	"testing"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// setClocks moves only the time of day, as a time server does.
func (c *cell) setClocks(step time.Duration, monitors ...*monitorNode) {
	for _, m := range monitors {
		m.env.WallStep += step
	}
}

// restartIn restarts the monitors, in the same boot of their machines or another.
func (c *cell) restartIn(boot string) {
	for _, m := range c.monitors {
		m.env.BootName = boot
	}
	c.cutPower()
	c.run(2 * node.Second)
}

func (c *cell) acceptClocks() {
	c.t.Helper()
	refusal := c.outcomeOf(c.view.Leader, &wire.Command{Kind: wire.Command_ACCEPT_CLOCKS}).Error
	if refusal != "" {
		c.t.Fatal(refusal)
	}
	c.run(3 * node.Second)
}

func (c *cell) expectWritesRefused() {
	c.t.Helper()
	if c.orders(&wire.Bundle{Id: 1}) || !c.saysThatWritesAreRefused() {
		c.t.Fatalf("a write was taken, or refused without a word; the alarms are %q", c.view.Alarms)
	}
}

func TestTimeRunsOnWithAnAlarmWhenClocksAreSetBack(t *testing.T) {
	for wrong := 2; wrong <= 3; wrong++ {
		c := newCell(t)
		before := c.view.WallTime
		c.setClocks(-weekend, c.monitors[:wrong]...)
		c.run(10 * node.Second)
		passed := time.Duration(c.view.WallTime - before)
		if passed < 9*time.Second || !c.orders(&wire.Bundle{Id: 1}) || !strings.Contains(strings.Join(c.view.Alarms, ""), "set back") {
			t.Errorf("%d clocks: %v passed in 10 s; the refusals are %v, and the alarms %q", wrong, passed, c.refusals, c.view.Alarms)
		}
		c.setClocks(weekend, c.monitors[:wrong]...)
		c.expectWritesDatedBy("m1")
	}
}

func TestSmallStepsBackDoNotAddUp(t *testing.T) {
	c := newCell(t)
	before := c.view.WallTime
	for range 10 {
		c.setClocks(-time.Second, c.monitors...)
		c.run(node.Second)
	}
	if passed := time.Duration(c.view.WallTime - before); passed < 9*time.Second {
		t.Errorf("%v passed in 10 s", passed)
	}
}

func TestClocksThatComeBackBehindTheCellDateNoWrite(t *testing.T) {
	c := newCell(t)
	c.setClocks(-time.Hour, c.monitors...)
	c.restartIn("second")
	c.expectWritesRefused()

	// They are right, and the cell is ahead. It waits for them, whoever leads.
	c.acceptClocks()
	before := c.view.WallTime
	c.restartIn("second")
	if !c.orders(&wire.Bundle{Id: 1}) || time.Duration(c.view.WallTime-before) > time.Second {
		t.Errorf("the cell refuses, or stays ahead for good; the alarms are %q", c.view.Alarms)
	}
}

func TestAStepBackHidesNoTimeInWhichTheCellWasStopped(t *testing.T) {
	c := newCell(t)
	c.restartIn("first")
	c.stepClocks(time.Hour)
	c.setClocks(-time.Hour, c.monitors...)
	c.restartIn("first")
	c.expectWritesRefused()
	c.setClocks(time.Hour, c.monitors...)
	c.run(node.Second)
	c.expectWritesDatedBy("m1")
}

func TestStepsAheadAddUpToADayAtMost(t *testing.T) {
	const step = 10 * time.Hour
	for name, take := range map[string]func(*cell){
		"running":    func(c *cell) { c.setClocks(step, c.monitors...) },
		"two clocks": func(c *cell) { c.setClocks(step, c.monitors[:2]...) },
		"stopped": func(c *cell) {
			c.setClocks(step, c.monitors...)
			c.restartIn("first")
		},
		"between reboots": func(c *cell) {
			c.restartIn(c.monitors[0].env.BootName + " again")
			c.setClocks(step, c.monitors...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCell(t)
			c.restartIn("first")
			for range 2 {
				before := c.view.WallTime
				for range 2 {
					take(c)
					c.run(2 * node.Second)
					c.expectWritesDatedBy("m1")
				}
				take(c)
				c.run(2 * node.Second)
				if gained := time.Duration(c.view.WallTime - before); gained > 24*time.Hour {
					t.Fatalf("the cell has gone %v ahead with no operator", gained)
				}
				c.expectWritesRefused()
				c.acceptClocks()
				c.expectWritesDatedBy("m1")
			}
		})
	}
}

func TestNightsSwitchedOffAreNoSteps(t *testing.T) {
	c := newCell(t)
	for _, boot := range []string{"a", "a", "a", "b", "c", "d"} {
		c.stepClocks(16 * time.Hour)
		c.restartIn(boot)
		c.expectWritesDatedBy("m1")
	}
}

// Each machine in turn is paused, and then has its time of day set right.
func TestClocksThatMissTimeInTurnAreNoSteps(t *testing.T) {
	c := newCell(t)
	c.stepClocks(10 * weekend)
	c.run(node.Second)
	c.acceptClocks()
	for _, paused := range c.monitors {
		paused.env.Clock -= weekend
		paused.env.WallStep += weekend
		c.run(node.Second)
		c.expectWritesDatedBy("m1")
	}
}

func TestAMonitorThatRestartsWithItsClockAheadStopsNoWriteWhileAnotherIsAway(t *testing.T) {
	c := newCell(t)
	c.restartIn("first")
	left := c.loseAFollower()
	c.setClocks(time.Hour, c.monitor(left[1]))
	c.restartIn("first")
	c.expectWritesDatedBy(left[0])
}

func (c *cell) acceptClockOf(monitor string) {
	c.t.Helper()
	if refusal := c.nameClock(monitor); refusal != "" {
		c.t.Fatal(refusal)
	}
	c.run(3 * node.Second)
}

func TestANamedClocksStepStaysAcceptedOnceOthersAgree(t *testing.T) {
	for _, apart := range []time.Duration{0, weekend} {
		c := newCell(t)
		c.restartIn("first")
		for i, m := range c.monitors {
			c.setClocks(weekend+time.Duration(i)*apart, m)
		}
		c.run(node.Second)
		c.acceptClockOf("m1")
		for i, m := range c.monitors {
			c.setClocks(-time.Duration(i)*apart, m)
		}
		c.run(node.Second)
		c.expectWritesDatedBy("m1")
	}
}

func TestACellThatIsAheadWaitsForANamedClock(t *testing.T) {
	for _, apart := range []time.Duration{0, time.Hour} {
		c := newCell(t)
		c.restartIn("first")
		for i, m := range c.monitors {
			c.setClocks(-time.Hour-time.Duration(i)*apart, m)
		}
		c.run(node.Second)
		c.acceptClockOf("m1")
		before := c.view.WallTime
		c.run(10 * node.Second)
		if passed := time.Duration(c.view.WallTime - before); passed > time.Second || !c.orders(&wire.Bundle{Id: 1}) {
			t.Errorf("%v apart: the cell refuses, or ran on by %v; the alarms are %q", apart, passed, c.view.Alarms)
		}
	}
}

func TestNamingAClockVouchesForNoOther(t *testing.T) {
	c := newCell(t)
	c.restartIn("first")
	c.setClocks(-weekend, c.monitors[1:]...)
	c.run(node.Second)
	if refusal := c.nameClock("m1"); refusal != "" {
		t.Fatal(refusal)
	}
	c.setClocks(weekend, c.monitors[0])
	before := c.view.WallTime
	c.run(10 * node.Second)
	if passed := time.Duration(c.view.WallTime - before); passed < 9*time.Second || passed > time.Minute {
		t.Errorf("%v passed in 10 s", passed)
	}
}
