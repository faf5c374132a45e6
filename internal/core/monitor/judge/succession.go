package judge

import (
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// successionTicks from an ejection cover the time until three votes are back, and the spell that makes that sure.
const successionTicks = 2*node.Second + node.Ticks(wire.SureSpell/node.Tick)

// succession is the time after a seat's holder was ejected. Its successor starts cold, and may need help.
type succession struct {
	// witness is the ejected one.
	witness
	// firstUntil ends the time in which the successor comes first.
	until, firstUntil node.Ticks
}

// beginSuccessions comes before the tenures follow an entry.
func (j *Judge) beginSuccessions(entry *wire.Control) {
	for _, e := range entry.Ejections {
		for seat, t := range j.holders() {
			if t != nil && t.Executor == e.Executor {
				ejected := witness{variant: t.Variant}
				if e.Reason == wire.Ejection_LATE || e.Reason == wire.Ejection_SILENT {
					ejected.machine = j.MachineOf(t.Executor)
				}
				j.successions[seat] = succession{
					witness: ejected, until: j.now + successionTicks,
					firstUntil: j.now + node.Ticks(wire.SuccessorsSecond/node.Tick),
				}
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
