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
