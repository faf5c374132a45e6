package state

import (
	"ledgerline/internal/core/incarnation"
	"ledgerline/internal/core/wire"
)

// followLayout takes a round's layout, which may be nil. A recovery goes by the operator's, so it takes over none.
func (s *State) followLayout(next *wire.CellLayout) {
	if next == nil || next.Serial < s.Layout.GetSerial() || s.Round <= s.RecoveredThrough {
		return
	}
	for _, n := range s.Layout.GetNodes() {
		if n.Variant != "" && next.Node(n.Id) == nil {
			s.decommission(s.remember(n.Id), (n.Moves+1)*incarnation.Generation-1, wire.Ejection_OPERATOR)
		}
	}
	s.Layout = next
}
