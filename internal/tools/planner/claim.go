package planner

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/layout"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/cluster"
)

// claimAdded has the first cell claim the cells that a running layout lacks (package layout).
func claimAdded(l *cluster.Layout, running *cluster.Layout) {
	claimCells(l, func(c *cluster.Cell) *wire.CellLayout {
		if running.Cell(c.Name) != nil {
			return nil
		}
		c.Set(l.Of(c))
		return l.Of(c)
	})
	Readmit(l, nil)
}

// KeepClaims makes the claims of another layout again, once the first cell's part has been replaced by the committed one.
func KeepClaims(l *cluster.Layout, before *cluster.Layout) {
	claimCells(l, func(c *cluster.Cell) *wire.CellLayout { return layout.Claim(before.Of(&before.Cells[0]), c.Name) })
}

// claimCells adds the claim that is wanted for each cell, if any. A cell that a rival has claimed already gets the rival's layout.
func claimCells(l *cluster.Layout, wanted func(*cluster.Cell) *wire.CellLayout) {
	var missing []*wire.CellLayout
	first := l.Of(&l.Cells[0])
	for i := range l.Cells {
		c := &l.Cells[i]
		own, made := wanted(c), layout.Claim(first, c.Name)
		switch {
		case own == nil:
		case made == nil:
			missing = append(missing, own)
		case !proto.Equal(own, made):
			c.Set(made)
		}
	}
	if missing != nil {
		l.Cells[0].Set(layout.Claiming(first, l.Serial+1, missing))
	}
}

// descendFrom has each cell whose nodes have changed name its parent.
func descendFrom(l *cluster.Layout, running *cluster.Layout) {
	for i := range running.Cells {
		c, part := &l.Cells[i], running.Of(&running.Cells[i])
		if !slices.Equal(c.Nodes, running.Cells[i].Nodes) {
			part = part.Child(l.Serial+1, l.Of(c).Nodes)
		}
		c.Set(part)
	}
}
