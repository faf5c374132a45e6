package gateway

import (
	"testing"

	"ledgerline/api"
	"ledgerline/internal/core/wire"
)

// It may only be cut off, and come back with clients who know of one cell.
func TestAGatewayThatIsDownHasAnnouncedOnlyWhatItWasLastHeardTo(t *testing.T) {
	status := &api.CellStatus{CellsAnnounced: 2}
	picture{view: &wire.View{Members: []*wire.Member{
		{Id: "e1", Variant: "btree", Process: new(wire.Process)},
		{Id: "m1", Process: new(wire.Process)},
		{Id: "g1", Role: wire.Member_SERVING, Process: &wire.Process{Cells: 2}},
		{Id: "g2", Role: wire.Member_DOWN, Process: &wire.Process{Cells: 1}},
	}}}.describe(status, false)
	if status.CellsAnnounced != 1 {
		t.Errorf("%d cells count as announced", status.CellsAnnounced)
	}
}
