// Package timeout says how long a monitor waits before it takes its leader, its followers or its disk for lost.
// That bears on no promise, since all that follows is an election (journal/harmless-elections.md).
//
// The wait is short where delays have lately been short. It is a state machine without I/O.
package timeout

import "ledgerline/internal/core/node"

const (
	// Least and Most bound the timeout.
	Least = node.Tenth / 2
	Most  = 4 * node.Tenth
	// slack is added to twice the longest delay.
	slack = node.Tenth / 5
	// A delay is remembered for one to two periods.
	period = 15 * node.Second
	// settling is the start of a term, whose delays are not the usual ones: the leader has yet to probe, and a follower may be catching up.
	settling = node.Second
	// Probation is how long a term must have had a leader for the timeout to be less than Most. A new leader judges
	// afresh, so it needs the time to have a late seat overtaken, even if a liar can stall its machine for a moment.
	Probation = 5 * node.Second
)

// Timeout is one monitor's. Its zero value has seen no term.
type Timeout struct {
	ticks node.Ticks
	// longest has the longest delay of this period, and that of the one before.
	longest [2]node.Ticks
	// term has had a leader for ledFor.
	term   uint64
	ledFor node.Ticks
}

// Tick takes the monitor's term, and whether it knows that term's leader.
func (t *Timeout) Tick(term uint64, led bool) {
	t.ticks++
	if t.ticks%period == 0 {
		t.longest = [2]node.Ticks{0, t.longest[0]}
	}
	if term != t.term {
		t.term = term
		t.ledFor = 0
	}
	if led {
		t.ledFor++
	}
}

// Note takes a delay that has ended by itself.
func (t *Timeout) Note(delay node.Ticks) {
	if t.ledFor >= settling {
		t.NoteFalseAlarm(delay)
	}
}

// NoteFalseAlarm takes the silence of a leader that was given up, and then heard again. One
// that no timeout would have outlasted was a fault, and says nothing of the usual delays.
func (t *Timeout) NoteFalseAlarm(delay node.Ticks) {
	if delay < Most {
		t.longest[0] = max(t.longest[0], delay)
	}
}

// Longest returns the longest delay that is remembered. It is under Most.
func (t *Timeout) Longest() node.Ticks { return max(t.longest[0], t.longest[1]) }

// Ticks returns the timeout, given the least that an election would take for its round trips and syncs.
func (t *Timeout) Ticks(election node.Ticks) node.Ticks {
	if t.ledFor < Probation {
		return Most
	}
	return min(max(slack+2*t.Longest()+election, Least), Most)
}
