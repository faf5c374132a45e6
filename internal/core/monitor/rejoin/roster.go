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

// Change is an entry of the log that changes the membership.
type Change struct {
	Step    Step
	Monitor ID
}

// Roster is the membership as one monitor's log has it.
//
// A demotion holds from the moment that it is in the log, and a promotion only once it
// is committed. So both are committed by the two other monitors together, as is
// everything between them. Every majority is still two of the same three monitors.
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

// Next returns the change that a leader should propose, when one peer or Nobody is absent.
// The leader must have committed an entry in its term.
func (r Roster) Next(monitors int, absent ID) (change Change, due bool) {
	demoted := r.Demoted()
	switch {
	case monitors != 3 || r.Pending:
		return Change{}, false
	case demoted == Nobody:
		return Change{Demotion, absent}, absent != Nobody
	case demoted != absent:
		return Change{Promotion, demoted}, true
	}
	return Change{Marker, demoted}, r.Last.Step == Demotion
}
