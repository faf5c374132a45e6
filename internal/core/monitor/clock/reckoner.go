package clock

import "time"

// Confirmation tells a monitor that the true time was within Accord of Wall when it read this Elapsed.
// That stays true however late it arrives. The zero value says nothing.
type Confirmation struct {
	Wall    int64
	Elapsed time.Duration
	// Gained is the sum of the steps ahead that wall time has taken since an operator last vouched for the clocks.
	Gained time.Duration
}

// Reckoner is one monitor's second way to tell the time: its last Confirmation, plus what
// has elapsed since. Setting the time of day does not move it, and a reboot clears it.
type Reckoner struct {
	// Origin is the time at which Elapsed was 0, or 0 if that is unknown.
	Origin int64
	// Gained is as in Confirmation. It outlasts a reboot.
	Gained time.Duration
}

// Reckon takes what a probe says, and returns the figure for the Reading that answers it.
func (r *Reckoner) Reckon(heard Confirmation, elapsed time.Duration) int64 {
	// One that was meant for an earlier instance is either left out here, or errs towards a later time.
	if heard.Elapsed > 0 && heard.Elapsed <= elapsed {
		r.confirm(heard)
	}
	if r.Origin == 0 {
		return 0
	}
	return r.Origin + int64(min(elapsed, anyStep-time.Duration(max(r.Origin, 0))))
}

// confirm keeps a sum of its own, in which each confirmation's error cancels the last one's.
// It takes the leader's only if they differ by more, as after a fault of this machine's clock.
func (r *Reckoner) confirm(heard Confirmation) {
	origin := heard.Wall - int64(heard.Elapsed)
	if r.Origin != 0 {
		r.Gained += time.Duration(origin - r.Origin)
	}
	if (r.Gained - heard.Gained).Abs() > Tolerance {
		r.Gained = heard.Gained
	}
	r.Origin = origin
}

// gainedAt returns what Gained would be at a wall time, on the word of most monitors
// that keep the sum. If only one does, its reckoning might be wrong, and is left out.
func gainedAt(wall int64, readings []Reading) time.Duration {
	var sums []time.Duration
	var recorded time.Duration
	for _, r := range readings {
		recorded = max(recorded, r.Gained)
		switch {
		case r.Reckoned != 0:
			sums = append(sums, since(r.Reckoned-int64(r.Gained), wall))
		case r.Gained > 0:
			sums = append(sums, r.Gained)
		}
	}
	if len(sums) < 2 {
		return recorded
	}
	return lowMedian(sums)
}
