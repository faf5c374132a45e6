package monitor_test

import (
	"slices"
	"testing"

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

// offer has the warden offer a signed layout that puts every node on one machine.
func (c *cell) offer(serial uint64, machine string) {
	l := &wire.CellLayout{Cell: c.layout.Name, Serial: serial}
	peers := []*node.Peer{gateway}
	for _, m := range c.monitors {
		peers = append(peers, m.env.Self())
	}
	for _, e := range c.executors {
		peers = append(peers, e.env.Self())
	}
	for _, p := range peers {
		l.Nodes = append(l.Nodes, &wire.CellLayout_Node{Id: p.ID, Kind: string(p.Kind), Variant: p.Variant, Machine: machine, Links: machine})
	}
	l.Signature = nodetest.New(c.t, authority).Sign(l.Signed())
	c.broadcast(warden, &wire.Message{Body: &wire.Message_Processes{Processes: &wire.Processes{Offers: []*wire.CellLayout{l}}}})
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
