package fitness

import (
	"slices"

	"ledgerline/internal/core/node"
)

const (
	// keptTrips are those of the last second.
	keptTrips = int(node.Second / reviewTicks)
	// maxTrip bounds what a round trip adds to any limit.
	maxTrip = node.Second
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

// DistanceAmong measures the distance to some of the peers.
func (t *Table) DistanceAmong(includes func(id string) bool) Distance {
	var medians []node.Ticks
	for _, m := range t.monitors {
		if m.report != nil && len(m.trips) > 0 && includes(m.id) {
			medians = append(medians, m.trips.median())
		}
	}
	if len(medians) == 0 {
		return Distance{}
	}
	slices.Sort(medians)
	needed := min(len(t.monitors)/2, len(medians))
	return Distance{Majority: medians[needed-1], Furthest: medians[len(medians)-1]}
}
