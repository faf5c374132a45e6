package monitor_test

import (
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/core/incarnation"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/lab/nodetest"
)

var authority = nodetest.Peer("authority", node.Warden)

// newCellOfSerial has monitors that were started from a layout, and a log that has none, as after a recovery.
func newCellOfSerial(t *testing.T, serial uint64) *cell {
	c := newCell(t)
	c.layout.Authority = authority.Key
	c.layout.LayoutSerial = serial
	return c
}

// offer has the warden offer a signed layout that puts every node on one machine, but for those that have moved.
func (c *cell) offer(serial uint64, machine string, moved ...string) {
	l := &wire.CellLayout{Cell: c.layout.Name, Serial: serial, Base: serial - 1}
	processes := &wire.Processes{Offers: []*wire.CellLayout{l}}
	peers := []*node.Peer{gateway}
	for _, m := range c.monitors {
		peers = append(peers, m.env.Self())
	}
	for _, e := range c.executors {
		peers = append(peers, e.env.Self())
	}
	for _, p := range peers {
		l.Nodes = append(l.Nodes, &wire.CellLayout_Node{Id: p.ID, Kind: string(p.Kind), Variant: p.Variant, Machine: machine, Links: machine})
		processes.Processes = append(processes.Processes, &wire.Process{Id: p.ID, Pid: 1, Instance: 1, Incarnation: p.Incarnation})
	}
	for _, id := range moved {
		l.Node(id).Machine, l.Node(id).Moves = "spare", 1
	}
	l.Signature = nodetest.New(c.t, authority).Sign(l.Signed())
	c.broadcast(warden, &wire.Message{Body: &wire.Message_Processes{Processes: processes}})
}

// recordedSerials runs the cell for a while, and returns the serials of the layouts in its rounds.
func (c *cell) recordedSerials() (serials []uint64) {
	for _, round := range c.roundsOf(5 * node.Tenth) {
		if round.Layout != nil {
			serials = append(serials, round.Layout.Serial)
		}
	}
	return serials
}

func TestALogWithoutALayoutTakesNoneOlderThanItsMonitors(t *testing.T) {
	c := newCellOfSerial(t, 5)
	c.offer(4, "old")
	c.offer(5, "new")
	if got := c.recordedSerials(); !slices.Equal(slices.Compact(got), []uint64{5}) {
		t.Errorf("it recorded %v", got)
	}
}

// That monitor may have run the last release, whose snapshots keep no layout.
func TestTheLayoutIsRecordedAgainWhenAMonitorLinks(t *testing.T) {
	c := newCellOfSerial(t, 1)
	c.offer(1, "a")
	c.run(node.Second)
	if got := c.recordedSerials(); got != nil {
		t.Errorf("for no reason it recorded %v", got)
	}
	leader := c.monitor(c.view.Leader)
	follower := c.monitors[slices.IndexFunc(c.monitors, func(m *monitorNode) bool { return m != leader })]
	leader.Link(follower.env.Self(), true)
	if got := c.recordedSerials(); !slices.Equal(got, []uint64{1}) {
		t.Errorf("after the link it recorded %v", got)
	}
}

// newPlacedCell has committed its first layout. It also returns a follower.
func newPlacedCell(t *testing.T) (*cell, string) {
	c := newCellOfSerial(t, 1)
	c.offer(1, "a")
	c.run(node.Second)
	return c, c.layout.Monitors[slices.IndexFunc(c.layout.Monitors, func(id string) bool { return id != c.view.Leader })]
}

func TestACellRefusesALayoutThatItWouldNotSurvive(t *testing.T) {
	c, follower := newPlacedCell(t)
	c.cutOff = follower
	c.run(2 * node.Second)
	c.offer(2, "a", c.view.Leader)
	if got := c.recordedSerials(); got != nil {
		t.Errorf("with one monitor away, it recorded %v, which moves another", got)
	}
	if !strings.Contains(strings.Join(c.view.Alarms, "\n"), "a new layout waits") {
		t.Errorf("the alarms are %q", c.view.Alarms)
	}
	c.offer(3, "a", follower)
	c.awaitWardenHearsOf(3)
}

func TestNoMonitorMovesBesideOneWhoseLossIsNotYetNoticed(t *testing.T) {
	c, follower := newPlacedCell(t)
	c.cutOff = follower
	c.offer(2, "a", c.view.Leader)
	for range 6 {
		if got := c.recordedSerials(); got != nil {
			t.Fatalf("just after a monitor was lost, it recorded %v, which moves another", got)
		}
	}
	c.offer(3, "a", follower)
	c.awaitWardenHearsOf(3)
}

// awaitWardenHearsOf returns as soon as any monitor has told of a layout.
func (c *cell) awaitWardenHearsOf(serial uint64) {
	told := false
	for _, m := range c.monitors {
		m.env.OnSend = func(letter nodetest.Letter) {
			told = told || letter.GetDisposalReport().GetLayout().GetSerial() == serial
		}
	}
	for waited := node.Ticks(0); !told; waited++ {
		if waited > 3*node.Second {
			c.t.Fatalf("no warden hears of layout %d", serial)
		}
		c.run(1)
	}
}

func TestACellNeedsNoOperatorIfMachinesRebootAsAMonitorMoves(t *testing.T) {
	for _, leads := range []bool{false, true} {
		c, moved := newPlacedCell(t)
		if leads {
			moved = c.view.Leader
		}
		c.offer(2, "a", moved)
		c.awaitWardenHearsOf(2)
		c.run(node.Second) // the successor has yet to start
		successor := nodetest.Peer(moved, node.Monitor)
		successor.Incarnation += incarnation.Generation
		c.monitor(moved).env = nodetest.New(t, successor)
		c.cutPower()
	}
}
