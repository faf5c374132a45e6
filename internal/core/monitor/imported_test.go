package monitor_test

import (
	"testing"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/numbering"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/lab/nodetest"
)

// newImportedCell has empty monitors that have yet to start, in a cluster that a clock imported which was wrong by so much.
func newImportedCell(t *testing.T, wrongBy time.Duration) *cell {
	c := newCell(t)
	for _, m := range c.monitors {
		m.env = nodetest.New(t, m.env.Self())
	}
	for _, e := range c.executors {
		e.epoch = 0
		e.subscribe(0)
	}
	c.layout.ImportedAt = c.monitor("m1").env.Wall().Add(wrongBy).Unix()
	return c
}

func TestEveryCellOfAnImportedClusterBeginsWithALeapThatNoOneClockDates(t *testing.T) {
	for _, wrongBy := range []time.Duration{-50 * time.Minute, 50 * time.Minute} {
		for wrong := range 3 {
			c := newImportedCell(t, -time.Hour)
			right := c.monitors[(wrong+1)%3].env
			startedAt := right.Wall()
			c.monitors[wrong].env.WallStep += wrongBy
			c.startMonitors()
			date := c.expectOneLeap(1)
			stamp := time.Unix(0, c.roundsSaved(1)[0].WallTime)
			if date.Before(startedAt) || date.Before(stamp) || date.After(right.Wall()) || c.view.LostBelow != 0 || c.view.UnmendedLeap != 0 {
				t.Errorf("with clock %d wrong by %v, a cell that started at %v leapt to %v: %v", wrong, wrongBy, startedAt, date, c.view)
			}
		}
	}
}

func TestACellThatHasLeaptStaysBelowTheLine(t *testing.T) {
	const perBundle, bundles = 50_000, 20
	c := newImportedCell(t, -time.Hour)
	c.layout.RatedLoad = 1_000_000
	c.openMonitors()
	c.run(node.Second)
	base := numbering.LineAt(c.expectOneLeap(1))
	for id := range uint64(bundles) {
		bundle := &wire.Bundle{Gateway: gateway.ID, Id: id + 1, Cost: 1, Count: perBundle}
		c.tellLeader(&wire.Message{Body: &wire.Message_Submission{Submission: &wire.Submission{Bundles: []*wire.Bundle{bundle}}}})
		for c.view.Counters.Writes <= id*perBundle && c.refusals == nil {
			c.run(1)
		}
		if drawn, line := base+c.view.Counters.Writes, numbering.LineAt(c.monitor("m1").env.Wall().Add(time.Second/2)); drawn > line {
			t.Fatalf("an import half a second later draws %d numbers again", drawn-line)
		}
	}
	if c.view.Counters.Writes != perBundle*bundles {
		t.Errorf("%d writes were ordered, with the refusals %v", c.view.Counters.Writes, c.refusals)
	}
}
