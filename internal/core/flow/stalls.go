package flow

import "ledgerline/internal/core/node"

// suspectTicks follow a shortfall.
const suspectTicks = 10 * node.Second

// stalls is for how long the seats have lately answered nothing, though they had time to spare. A user may have that much more of
// its pace unanswered. Requests that cost far more than they weigh look like a stall too, but more of those soon bring a shortfall.
type stalls struct {
	// length is the recent peak of the window's delay, in ticks.
	length       float64
	suspectUntil node.Ticks
}

func (s *stalls) tick(w *window, short bool) {
	if short {
		s.suspectUntil = w.now + suspectTicks
	}
	s.length -= s.length / float64(latelyTicks)
	switch {
	case w.now < s.suspectUntil:
		s.length = 0
	case w.delay > slackTicks:
		s.length = max(s.length, float64(w.delay))
	}
}
