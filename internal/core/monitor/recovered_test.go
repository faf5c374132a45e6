package monitor_test

import (
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/core/incarnation"
	"ledgerline/internal/core/monitor"
	"ledgerline/internal/core/monitor/state"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/lab/nodetest"
)

const recoveredAt = 1 << 40

// recoverOnto gives some monitors a new log and an empty disk otherwise. It does not start them.
func (c *cell) recoverOnto(monitors ...*monitorNode) { c.recoverAsOf(0, monitors...) }

// recoverAsOf is recoverOnto for a history that ends at some wall time.
func (c *cell) recoverAsOf(wallTime int64, monitors ...*monitorNode) {
	first := state.First(c.layout).State
	first.WallTime = wallTime
	c.recoverFrom(first, monitors...)
}

func (c *cell) recoverFrom(first *wire.State, monitors ...*monitorNode) {
	first.RecoveredAt = recoveredAt
	for _, m := range monitors {
		m.env = nodetest.New(c.t, m.env.Self())
		err := monitor.WriteRecovered(m.env.Disk(), c.layout, first, nil)
		if err != nil {
			c.t.Fatal(err)
		}
	}
}

// With two of three replaced, no majority is left that could record their successions.
func TestARecoveredLogNamesTheMonitorsOfItsLayout(t *testing.T) {
	for _, replaced := range []bool{true, false} {
		c := newCell(t)
		c.layout.MonitorMoves = map[string]uint64{"m2": 1, "m3": 1}
		c.recoverOnto(c.monitors...)
		if replaced {
			c.monitor("m2").env.Self().Incarnation += incarnation.Generation
			c.monitor("m3").env.Self().Incarnation += incarnation.Generation
		}
		c.openMonitors()
		c.run(3 * node.Second)
		leads := c.view != nil
		if leads != replaced {
			t.Errorf("with the keys of the new machines (%v), a monitor leads: %v", replaced, leads)
		}
	}
}

// The old leader ran on through the recovery, cut off, and its machine was not replaced.
func TestALogFromBeforeARecoveryAdmitsNobody(t *testing.T) {
	c := newCell(t)
	absent := c.monitor(c.view.Leader)
	others := slices.DeleteFunc(slices.Clone(c.monitors), func(m *monitorNode) bool { return m == absent })
	c.cutOff = others[0].env.Self().ID
	c.run(3 * node.Second)

	// The others are recovered and serve, out of its hearing. Then one is down, and one loses its disk.
	c.recoverOnto(others...)
	blank := others[1]
	blank.env = nodetest.New(t, blank.env.Self()).AfterPowerCut() // a new instance
	told := *c.layout
	told.RecoveredAt = recoveredAt // its warden has read that in the machine's folder
	var err error
	blank.Actor, err = monitor.New(blank.env, &told, nil)
	if err != nil {
		t.Fatal(err)
	}
	last := c.view.Round
	c.run(3 * node.Second)
	if c.view.Round > last+2 {
		t.Errorf("%s went on from round %d to %d, with the log from before the recovery", c.view.Leader, last, c.view.Round)
	}
}

// Here the disk is not blank, but back to before the recovery, so no loss is known.
func TestNoWordAdmitsAMonitorToALogFromBeforeARecovery(t *testing.T) {
	c := newCell(t)
	c.layout.RecoveredAt = recoveredAt
	c.cutOff = "m1"
	for _, m := range c.monitors {
		m.env = m.env.AfterPowerCut()
	}
	c.openMonitors()
	c.run(2 * node.Second)
	c.broadcast(gateway, &wire.Message{Body: &wire.Message_Command{Command: &wire.Command{Kind: wire.Command_ADMIT}}})
	c.run(3 * node.Second)
	if c.view != nil || !strings.Contains(strings.Join(c.alarms, ""), "before the cell's last recovery") {
		t.Fatalf("the cell does not wait, or does not say why: %v", c.view)
	}

	// A recovery that was decided and never installed stops no cell whose monitors are all there.
	c.cutOff = ""
	c.run(3 * node.Second)
	if !c.serves() {
		t.Error("the cell does not serve with every monitor back")
	}
}

// The machine that lost its disk was set up from a copy of its folder that is older than the recovery.
func TestALogFromBeforeARecoveryAdmitsNobodyWhoHasNoNote(t *testing.T) {
	c := newCell(t)
	absent := c.monitor(c.view.Leader)
	others := slices.DeleteFunc(slices.Clone(c.monitors), func(m *monitorNode) bool { return m == absent })
	c.cutOff = others[0].env.Self().ID
	c.run(3 * node.Second)

	// The others are recovered and serve, out of its hearing. Then one is down, and one loses its disk.
	c.recoverOnto(others...)
	blank := others[1]
	blank.env = nodetest.New(t, blank.env.Self()).AfterPowerCut() // a new instance
	var err error
	blank.Actor, err = monitor.New(blank.env, c.layout, nil)
	if err != nil {
		t.Fatal(err)
	}
	last := c.view.Round
	c.run(3 * node.Second)
	if c.view.Round > last+2 {
		t.Errorf("%s went on from round %d to %d, with the log from before the recovery", c.view.Leader, last, c.view.Round)
	}
}

func TestAnOperatorAdmitsMonitorsToALogFromAfterARecovery(t *testing.T) {
	c := newCell(t)
	c.layout.RecoveredAt = recoveredAt
	c.recoverOnto(c.monitors...)
	c.openMonitors()
	c.run(3 * node.Second)
	c.cutOff = "m1"
	c.run(5 * node.Second)
	c.rebootAll()
	c.admit()
	c.run(3 * node.Second)
	if c.view == nil {
		t.Error("no monitor leads")
	}
}

func TestAMonitorThatIsAloneSaysWhatToDoIfTheOthersAreLost(t *testing.T) {
	c := newCell(t)
	c.cutOff = "m1"
	c.run(3 * node.Second)
	if !strings.Contains(strings.Join(c.alarms, ""), "RECOVERY.md") {
		t.Errorf("the alarms are %q", c.alarms)
	}
}

func TestALeapIsLosslessOnlyIfNoLossIsLeftToMend(t *testing.T) {
	for name, given := range map[string]struct {
		recovery     uint64
		earlierLeap  int64
		word, wanted bool
	}{
		"no loss":                           {recovery: recoveredAt, wanted: true},
		"only an earlier recovery had none": {recovery: recoveredAt - 1},
		"an unmended earlier loss":          {recovery: recoveredAt, earlierLeap: 1},
		"an admission since":                {recovery: recoveredAt, word: true},
	} {
		c := newCell(t)
		first := state.First(c.layout).State
		first.LosslessRecovery, first.LeaptAt = given.recovery, given.earlierLeap
		c.recoverFrom(first, c.monitors...)
		if given.word {
			c.noteWord("m1", "m2", "m3")
		}
		c.openMonitors()
		c.run(20 * node.Second)
		if c.view.UnmendedLeap <= 1 || (c.view.LosslessLeap == c.view.UnmendedLeap) != given.wanted {
			t.Errorf("%s: the leap is of %d, and the last lossless one of %d", name, c.view.UnmendedLeap, c.view.LosslessLeap)
		}
	}
}
