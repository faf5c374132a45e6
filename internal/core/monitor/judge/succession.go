package judge

import (
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// successionTicks from an ejection are those in which three votes must be back.
const successionTicks = 5 * node.Second

// succession is the time after a seat's holder was ejected. Its successor starts cold, and may need help.
type succession struct {
	// variant is the ejected one's. The successor is cold until coldUntil, and comes first until firstUntil.
	variant               string
	coldUntil, firstUntil node.Ticks
}

// beginSuccessions comes before the tenures follow an entry.
func (j *Judge) beginSuccessions(entry *wire.Control) {
	for _, e := range entry.Ejections {
		for seat, t := range j.holders() {
			if t != nil && t.Executor == e.Executor {
				s := succession{variant: t.Variant, firstUntil: j.now + node.Ticks(wire.SuccessorsSecond/node.Tick)}
				// One that overtakes a holder which still votes has shown that it can do the load.
				if e.Reason != wire.Ejection_LATE || t.Hung() {
					s.coldUntil = j.now + successionTicks
				}
				j.successions[seat] = s
			}
		}
	}
}

// SuccessorFirst reports whether replays, resyncs and restarts should leave the machines to an ejected holder's
// successor. They do not once the majority is in doubt, or the successor is not heard, since they may then be needed.
func (j *Judge) SuccessorFirst() bool {
	if !j.busy || j.Seated() < wire.SeatCount-1 || j.Stalled() >= BehindTicks/2 {
		return false
	}
	for seat, s := range j.successions {
		succeeds := func(t *tenure) bool {
			isFor := t != nil && (t == j.tenures[seat] || j.tenures[seat] == nil && !j.state.Holds(t.Executor) && int(t.Challenges) == seat)
			return isFor && j.census.Silence(t.Executor) < BehindTicks/2
		}
		if j.now < s.firstUntil && slices.ContainsFunc(j.tenures, succeeds) {
			return true
		}
	}
	return false
}
