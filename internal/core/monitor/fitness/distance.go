package fitness

import (
	"slices"

	"ledgerline/internal/core/node"
)

const (
	// keptTrips are those of the last second.
	keptTrips = int(node.Second / reviewTicks)
	// maxTrip bounds what a round trip adds to any limit. Raft's own do not allow for more.
	maxTrip = 4 * node.Tenth
)

// Distance is a monitor's usual round trip to the peers that it hears.
type Distance struct {
	// Majority is to the furthest of the nearest that make one with it. A commit takes that long.
	Majority node.Ticks
	Furthest node.Ticks
}

// trips are the latest round trips to one peer, oldest first.
type trips []node.Ticks

func (t *trips) add(trip node.Ticks) {
	*t = append(*t, min(trip, maxTrip))
	if len(*t) > keptTrips {
		*t = slices.Delete(*t, 0, 1)
	}
}

func (t trips) median() node.Ticks { return slices.Sorted(slices.Values(t))[(len(t)-1)/2] }

// Distance returns the last that was measured.
func (t *Table) Distance() Distance { return t.distance }

func (t *Table) measureDistance() {
	var medians []node.Ticks
	for _, m := range t.monitors {
		if m.report != nil && len(m.trips) > 0 {
			medians = append(medians, m.trips.median())
		}
	}
	if len(medians) == 0 {
		t.distance = Distance{}
		return
	}
	slices.Sort(medians)
	needed := min(len(t.monitors)/2, len(medians))
	t.distance = Distance{Majority: medians[needed-1], Furthest: medians[len(medians)-1]}
}
