package judge

import (
	"slices"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// A successor starts cold, and may be unable to do a load that the other two seats can. If it is of another variant
// than the one that was ejected, then one liar cannot have brought about both, and the cell may lower its load for it.

const (
	// unaidedTicks from the fault are enough for most successors.
	unaidedTicks = node.Second
	// successionTicks from the ejection cover the time until three votes are back, and the spell that makes that sure.
	successionTicks = 2*node.Second + node.Ticks(wire.SureSpell/node.Tick)
	// One that has been behind has caught up while it has owed nothing for caughtUpTicks.
	caughtUpTicks = node.Tenth
)

// succession is the time after a seat's holder was ejected.
type succession struct {
	// variant is the ejected one's.
	variant     string
	from, until node.Ticks
	// firstUntil ends the time in which the successor comes first.
	firstUntil node.Ticks
	// faltered is set once the successor has been behind.
	faltered, trails bool
}

// beginSuccessions comes before the tenures follow an entry.
func (j *Judge) beginSuccessions(entry *wire.Control) {
	for _, e := range entry.Ejections {
		for seat, t := range j.holders() {
			if t != nil && t.Executor == e.Executor {
				owed := node.Ticks(time.Duration(e.OwedMs) * time.Millisecond / node.Tick)
				j.successions[seat] = succession{
					variant: t.Variant, from: j.now - owed + unaidedTicks, until: j.now + successionTicks,
					firstUntil: j.now + node.Ticks(wire.SuccessorsSecond/node.Tick),
				}
			}
		}
	}
}

func (j *Judge) followSuccessions() {
	for seat := range j.successions {
		s := &j.successions[seat]
		s.trails = false
		if j.now < s.from || j.now >= s.until {
			continue
		}
		t := j.successor(seat, s.variant)
		// Less load would not help one that has stopped.
		if t != nil && j.census.Silence(t.Executor) < BehindTicks/2 && (!t.Started || !t.Hung()) {
			s.faltered = s.faltered || t.Owes == obligationNames[0]
			s.trails = s.faltered && t.omissionAge > caughtUpTicks
		}
	}
}

// successor returns the executor of another variant on which a seat's vote depends, or nil.
func (j *Judge) successor(seat int, ejected string) (successor *tenure) {
	if holder := j.tenures[seat]; holder != nil {
		if holder.Variant == ejected {
			return nil
		}
		return holder
	}
	for _, t := range j.tenures[wire.SeatCount:] {
		switch {
		case t == nil || int(t.Challenges) != seat:
		case t.Variant == ejected:
			if t.Ready() {
				return nil
			}
		case successor == nil || t.omissionAge < successor.omissionAge:
			successor = t
		}
	}
	return successor
}

// Awaits reports whether load control steers by the executor in a place. A holder's challenger
// is colder still, and no vote depends on it, so only a full cell waits for that.
func (j *Judge) Awaits(place int) bool {
	t := j.tenures[place]
	return t != nil && (j.full || place < wire.SeatCount || j.tenures[t.Challenges] == nil)
}

// SuccessorTrails reports whether three-way voting waits, after an ejection, for an executor that less load would help.
func (j *Judge) SuccessorTrails() bool {
	for _, s := range j.successions {
		if s.trails {
			return true
		}
	}
	return false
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
