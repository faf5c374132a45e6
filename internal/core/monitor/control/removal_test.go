package control

import (
	"slices"
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// remove does what a leader does once a layout without an executor is committed.
func (c *cell) remove(executor string) {
	c.layout.Executors = slices.DeleteFunc(c.layout.Executors, func(m node.Member) bool { return m.ID == executor })
	c.puppets = slices.DeleteFunc(c.puppets, func(p *puppet) bool { return p.id == executor })
	c.elect()
	c.run(2 * node.Second)
}

func TestARemovedReplayerIsNoFurtherVariant(t *testing.T) {
	c := disputedBySoundFellow(t)
	c.remove("c3")
	c.expectKept(t, "a3")
}

func TestAnOrderEndsTheDissentOfARemovedExecutor(t *testing.T) {
	c := disputedBySoundFellow(t)
	c.remove("a3")
	err := c.control.Command(&wire.Command{Kind: wire.Command_REBUILD, Executor: "a3", Distrust: true})
	c.run(node.Second)
	if err != nil || len(c.state.Dissents) > 0 {
		t.Errorf("the order got %v: %s", err, c.status())
	}
}

func TestARemovedHolderLeavesThoughItsWardenWasNeverHeard(t *testing.T) {
	c := cellOf(t, oneSpareEach, "c1: become hung")
	c.census.Of("c1").Process = nil
	c.state.Layout = new(wire.CellLayout)
	for _, p := range c.named([]string{"a", "b", "c2"}) {
		c.state.Layout.Nodes = append(c.state.Layout.Nodes, &wire.CellLayout_Node{Id: p.id})
	}
	c.round()
	if c.state.Holds("c1") {
		t.Error(c.status())
	}
}
