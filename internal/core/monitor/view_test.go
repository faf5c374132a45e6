package monitor_test

import (
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

func TestAWardenWithoutNodesIsOnlyAnswered(t *testing.T) {
	c := newCell(t)
	for _, m := range c.monitors {
		m.Link(spare, true)
	}
	reportAndWait := func(processes ...*wire.Process) (views, others int) {
		c.toSpare = nil
		c.broadcast(spare, &wire.Message{Body: &wire.Message_Processes{Processes: &wire.Processes{Processes: processes}}})
		c.run(node.Second)
		for _, m := range c.toSpare {
			if m.GetView() != nil {
				views++
			}
		}
		return views, len(c.toSpare) - views
	}
	reportAndWait() // a new link gets a view unasked
	if views, others := reportAndWait(); views != 1 || others != len(c.monitors) {
		t.Errorf("one report brought %d views and %d other messages", views, others)
	}
	if views, _ := reportAndWait(&wire.Process{Id: gateway.ID}); views < 20 {
		t.Errorf("once it had a node, it got %d views in a second", views)
	}
}
