package console

import (
	"slices"

	"ledgerline/client"
	"ledgerline/internal/core/wire"
)

// succession finds who took an ejected executor's seat, which the monitors do not record.
// It names one only if nothing else happened to the seats between two looks at which all were filled.
type succession struct {
	// These are as of the last such look.
	actives               []string
	lastSerial, rotations uint64
	successors            map[uint64]string
}

// add returns the successors by their ejections' serials. It will not change them.
func (s *succession) add(status client.CellStatus) map[uint64]string {
	var actives []string
	for _, n := range status.Nodes {
		if n.Role == "active" {
			actives = append(actives, n.ID)
		}
	}
	if status.Stale || len(actives) != wire.SeatCount {
		return s.successors
	}
	kept := map[uint64]string{}
	var unseated []client.Ejection
	var lastSerial uint64
	for _, e := range status.Ejections {
		if successor, isKnown := s.successors[e.Serial]; isKnown {
			kept[e.Serial] = successor
		}
		if e.WasSeated && e.Serial > s.lastSerial {
			unseated = append(unseated, e)
		}
		lastSerial = e.Serial
	}
	left, came := without(s.actives, actives), without(actives, s.actives)
	if len(unseated) == 1 && slices.Equal(left, []string{unseated[0].Node}) && status.Counters.Rotations == s.rotations {
		kept[unseated[0].Serial] = came[0]
	}
	*s = succession{actives, lastSerial, status.Counters.Rotations, kept}
	return kept
}

func without(all, some []string) []string {
	return slices.DeleteFunc(slices.Clone(all), func(id string) bool { return slices.Contains(some, id) })
}
