package monitor_test

import (
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// The monitors that come back from the power cut have never heard of the gateway's later instance.
func TestAGatewayThatTellsOfTooFewCellsIsNotServed(t *testing.T) {
	c := newCell(t)
	tellsOf := func(cells uint32) {
		processes := &wire.Processes{Processes: []*wire.Process{{Id: gateway.ID, Pid: 1, Cells: cells}}}
		c.broadcast(warden, &wire.Message{Body: &wire.Message_Processes{Processes: processes}})
		c.run(node.Tenth)
	}
	var id uint64
	var ownWord uint32
	isServed := func() bool {
		id++
		c.refusals = nil
		bundle := &wire.Bundle{Gateway: gateway.ID, Id: id, Calls: []byte{0}, Cost: 1, Count: 1}
		c.tellLeader(&wire.Message{Body: &wire.Message_Submission{Submission: &wire.Submission{Cells: ownWord, Bundles: []*wire.Bundle{bundle}}}})
		c.run(node.Tenth)
		return len(c.refusals) == 0
	}
	if !isServed() || c.view.Cells != 1 {
		t.Fatalf("with one cell: %v, and %d cells on record", c.refusals, c.view.Cells)
	}
	tellsOf(1)
	tellsOf(2)
	c.cutPower()
	if isServed() || c.view.Cells != 2 {
		t.Errorf("a gateway of which nothing is known: %v, and %d cells on record", c.refusals, c.view.Cells)
	}
	ownWord = 2
	if !isServed() {
		t.Errorf("a gateway that tells of both cells, and whose warden is silent: %v", c.refusals)
	}
	ownWord = 0
	tellsOf(1)
	if isServed() || c.view.Cells != 2 {
		t.Errorf("a gateway that tells of one cell: %v, and %d cells on record", c.refusals, c.view.Cells)
	}
	tellsOf(2)
	if !isServed() {
		t.Errorf("a gateway that tells of both cells: %v", c.refusals)
	}
}
