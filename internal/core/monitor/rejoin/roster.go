package rejoin

// Step is a kind of change of membership.
type Step uint8

// The steps follow one another in this order. A marker may be left out.
const (
	// Promotion makes a demoted monitor count again. A log without any change is in this state.
	Promotion Step = iota
	// Demotion stops a monitor from counting.
	Demotion
	// Marker is proposed after a demotion was committed, and so proves that in any log that holds it.
	Marker
)

// Change is an entry of the log that changes the membership. It states all of it.
type Change struct {
	Step    Step
	Monitor ID
	// Succeeded is set in a succession, which raises that monitor's generation and repeats the last step.
	Succeeded   ID
	Generations Generations
}

// Roster is the membership as one monitor's log has it.
//
// A demotion holds from the moment that it is in the log, and a promotion only once it
// is committed. So both are committed by the two other monitors together, as is
// everything between them. Every majority is still two of the same three monitors.
//
// Only the follower that counts can commit a demotion, and its disk may hang. So the leader that
// proposed one may withdraw it while it is pending, by a promotion of Nobody, which holds at once.
// That leader has proposed no marker. A later one whose log has the demotion without the withdrawal
// needs this one's vote, and so has all that was committed with the demoted monitor's help.
//
// In the same way, a succession shuts the old copy out from the moment that it is in the
// log, and lets the new one in only once it is committed. A majority keeps its size. So one
// without either copy commits it, and no majority with the old copy can form afterwards.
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

// Next returns the change that a leader should propose, when one peer or Nobody is absent and it
// has met some generations. The leader must have committed an entry in its term, so a pending change is its own.
func (r Roster) Next(monitors int, absent ID, met Generations) (change Change, due bool) {
	demoted := r.Demoted()
	if r.Pending {
		withdraws := r.Last.Step == Demotion && r.Last.Succeeded == Nobody && absent != demoted
		return Change{Step: Promotion, Monitor: Nobody, Generations: r.Last.Generations}, withdraws
	}
	change = Change{Step: r.Last.Step, Monitor: demoted, Generations: r.Last.Generations}
	for id, generation := range met {
		// Beside another that is demoted, too few are left to commit a succession.
		if generation > change.Generations[id] && (demoted == Nobody || demoted == ID(id)) {
			change.Succeeded = ID(id)
			change.Generations[id] = generation
			return change, true
		}
	}
	switch {
	case monitors != 3:
		return Change{}, false
	case demoted == Nobody:
		change.Step = Demotion
		change.Monitor = absent
		return change, absent != Nobody
	case demoted != absent:
		change.Step = Promotion
		return change, true
	}
	change.Step = Marker
	return change, r.Last.Step == Demotion
}
