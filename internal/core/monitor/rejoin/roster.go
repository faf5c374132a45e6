package rejoin

// Change is an entry of the log that changes the membership. It states all of it.
type Change struct {
	// Succeeded is set in a succession, which raises that monitor's generation.
	Succeeded   ID
	Generations Generations
}

// Roster is the membership as one monitor's log has it.
//
// A succession shuts the old copy out from the moment that it is in the log, and lets the
// new one in only once it is committed. A majority keeps its size. So one without either
// copy commits it, and no majority with the old copy can form afterwards.
type Roster struct {
	// Last is the last change in the log, and Pending says that it is not known to be committed.
	Last    Change
	Pending bool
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
	change = Change{Generations: r.Last.Generations}
	for id, generation := range met {
		if generation > change.Generations[id] {
			change.Succeeded = ID(id)
			change.Generations[id] = generation
			return change, true
		}
	}
	return Change{}, false
}
