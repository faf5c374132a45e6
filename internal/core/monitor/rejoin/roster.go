package rejoin

// Step is a kind of change of membership.
type Step uint8

// This release demotes nobody. The last one did, and its monitors count on that until the promotion.
const (
	// Promotion makes a demoted monitor count again. A log without any change is in this state.
	Promotion Step = iota
	// Demotion stops a monitor from counting.
	Demotion
)

// Change is an entry of the log that changes the membership. It states all of it.
type Change struct {
	Step    Step
	Monitor ID
	// Succeeded is set in a succession, which raises that monitor's generation.
	Succeeded   ID
	Generations Generations
}

// Roster is the membership as one monitor's log has it.
//
// A succession shuts the old copy out from the moment that it is in the log, and lets the
// new one in only once it is committed. A majority keeps its size. So one without either
// copy commits it, and no majority with the old copy can form afterwards.
//
// In the same way, a demotion holds from the moment that it is in the log, and a promotion
// only once it is committed. So all between them is on both of the other monitors, which
// is why one of the last release takes the other's word alone when it starts. That release
// withdraws a pending demotion by a promotion of Nobody, which holds at once.
type Roster struct {
	// Last is the last change in the log, and Pending says that it is not known to be committed.
	Last    Change
	Pending bool
}

// Demoted returns the monitor whose votes and acknowledgements must not be counted, if
// there is one. It is sent no entries either, or it could be elected and count itself.
func (r Roster) Demoted() ID {
	if r.Last.Step == Promotion && !r.Pending {
		return Nobody
	}
	return r.Last.Monitor
}

// Lists reports whether a copy is the monitor. No other may stand, count or be sent entries.
func (r Roster) Lists(monitor ID, generation Generation) bool {
	return r.Last.Generations[monitor] == generation && !(r.Pending && r.Last.Succeeded == monitor)
}

// Next returns the change that a leader should propose, when it has met some generations.
// The leader must have committed an entry in its term, so a pending change is its own.
func (r Roster) Next(met Generations) (change Change, due bool) {
	if r.Pending {
		return Change{}, false
	}
	change = Change{Step: Promotion, Monitor: r.Demoted(), Generations: r.Last.Generations}
	if change.Monitor != Nobody {
		return change, true
	}
	for id, generation := range met {
		if generation > change.Generations[id] {
			change.Succeeded = ID(id)
			change.Generations[id] = generation
			return change, true
		}
	}
	return Change{}, false
}
