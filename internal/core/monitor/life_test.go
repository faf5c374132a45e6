package monitor_test

import (
	"errors"
	"strings"
	"testing"

	"ledgerline/internal/core/monitor"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/lab/nodetest"
)

func (c *cell) expectNoLeader(alarm string) {
	c.t.Helper()
	c.run(node.Tenth)
	c.view, c.alarms = nil, nil
	c.run(3 * node.Second)
	if c.view != nil || !strings.Contains(strings.Join(c.alarms, "\n"), alarm) {
		c.t.Fatalf("the view is %v, and the alarms are %.400q", c.view, c.alarms)
	}
}

// The machines were only cut off when they were replaced, and a warden has now reached one that knows of that.
func TestARunningCellStopsAndKeepsItsLogsWhenALaterLifeHasCommitted(t *testing.T) {
	c := newCell(t)
	c.broadcast(warden, &wire.Message{Body: &wire.Message_Processes{Processes: new(wire.Processes)}, Life: recoveredAt})
	c.expectNoLeader("former life")
	c.admitInVain()
}

func TestNoExecutorCanEndALife(t *testing.T) {
	c := newCell(t)
	c.broadcast(c.seat(0).env.Self(), &wire.Message{Body: &wire.Message_Reports{Reports: new(wire.Reports)}, Life: recoveredAt})
	c.run(node.Second)
	if !c.serves() {
		t.Error("the cell has stopped")
	}
}

// Their folders know nothing of the recovery, and the one monitor that has its log cannot lead alone.
func TestMonitorsOfAFormerLifeLearnOfTheLaterFromOnePeer(t *testing.T) {
	c := newCell(t)
	former := []*nodetest.Env{c.monitors[0].env.AfterPowerCut(), c.monitors[1].env.AfterPowerCut()}
	c.recoverOnto(c.monitors...)
	c.openMonitors()
	c.run(3 * node.Second)
	c.monitors[2].env = c.monitors[2].env.AfterPowerCut()
	ended := map[int]bool{}
	for i, env := range former {
		env.OnFail = func(err error) { ended[i] = errors.Is(err, monitor.ErrOutlived) }
		c.monitors[i].env = env
	}
	c.openMonitors()
	c.expectNoLeader("former life")
	if !ended[0] || !ended[1] {
		t.Errorf("those that have given way are %v", ended)
	}
}

func TestMonitorsWithDifferentLayoutsBeginNoLife(t *testing.T) {
	c := newCell(t)
	c.layout.BeginsAt = recoveredAt
	for _, m := range c.monitors {
		m.env = nodetest.New(t, m.env.Self())
	}
	c.openMonitors()
	other := *c.layout
	other.MonitorMoves = map[string]uint64{"m2": 1}
	var err error
	c.monitors[0].Actor, err = monitor.New(c.monitors[0].env, &other, nil)
	if err != nil {
		t.Fatal(err)
	}
	c.expectNoLeader("whose layout differs")
}

// A life without a number would take itself for a former one at its first round.
func TestNoLifeBeginsBesideAnOlderMonitorOnceOneHasANumber(t *testing.T) {
	c := newCell(t)
	c.layout.Life, c.layout.BeginsAt = recoveredAt, recoveredAt+1
	for _, m := range c.monitors {
		m.env = nodetest.New(t, m.env.Self())
	}
	c.monitors[0].env.OnSend = func(letter nodetest.Letter) {
		if standing := letter.GetStanding(); standing != nil {
			standing.Founding = nil
		}
	}
	c.openMonitors()
	c.expectNoLeader("whose release is older")
	c.monitors[0].env = c.monitors[0].env.AfterPowerCut()
	c.monitors[0].env.OnSend = nil
	c.openMonitors()
	c.run(3 * node.Second)
	if c.view.GetTerm() <= recoveredAt || c.view.GetRound() == 0 {
		t.Errorf("after its upgrade, the view is %v", c.view)
	}
}
