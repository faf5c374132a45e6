package cluster

import (
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/layout"
	"ledgerline/internal/core/wire"
)

// claimAdded has the first cell claim the cells that a running layout lacks (package layout).
func (l *Layout) claimAdded(running *Layout) {
	l.claim(func(c *Cell) *wire.CellLayout {
		if running.Cell(c.Name) != nil {
			return nil
		}
		c.Set(l.Of(c))
		return l.Of(c)
	})
	l.Readmit(nil)
}

// KeepClaims makes the claims of another layout again, once the first cell's part has been replaced by the committed one.
func (l *Layout) KeepClaims(before *Layout) {
	l.claim(func(c *Cell) *wire.CellLayout { return layout.Claim(before.Of(&before.Cells[0]), c.Name) })
}

// claim adds the claim that is wanted for each cell, if any. A cell that a rival has claimed already gets the rival's layout.
func (l *Layout) claim(wanted func(*Cell) *wire.CellLayout) {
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
