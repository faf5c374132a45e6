package background

import "time"

// A pace keeps the device's queue short by watching how long its own pieces take, as LEDBAT does on a network.
// Processes share nothing but the device, so none can hold another up. See journal/logs-go-first.md.
type pace struct {
	// quickest is what a whole piece takes with no queue before it.
	quickest time.Duration
}

const (
	// firstGuess is the time of a piece on a fast device.
	firstGuess = 150 * time.Microsecond
	// quickest grows by one part in so many with each piece, and so follows a device that has become slower.
	forgetting = 256
	// A piece may wait for one other, and for slack.
	slack = 200 * time.Microsecond
	// The rest is so many times the wait beyond that. Nine busy stores then keep about three pieces in flight.
	restFactor  = 16
	longestRest = 50 * time.Millisecond
)

// restAfter returns the pause that is due after some work, for a store that is under no pressure.
func (p *pace) restAfter(took time.Duration, isWholePiece bool) time.Duration {
	if p.quickest == 0 {
		p.quickest = firstGuess
	}
	if isWholePiece {
		p.quickest = min(took, p.quickest+p.quickest/forgetting+1)
	}
	return min(max(took-2*p.quickest-slack, 0)*restFactor, longestRest)
}

// One piece at a time is 5 MB a second on a device that takes 50 ms for any write, however much it could take at once.
const (
	// slowAnswer is longer than a fast device takes for all that nine pressed stores may have in flight.
	slowAnswer   = 20 * time.Millisecond
	maxDoublings = 3
	// pressed is the pressure from which a store needs more than it is getting.
	pressed = 0.5
)

// doublingsAfter returns how many times to double the next piece.
func doublingsAfter(last int32, took time.Duration, pressure float64) int32 {
	if took >= slowAnswer && pressure >= pressed {
		return min(last+1, maxDoublings)
	}
	return max(last-1, 0)
}
