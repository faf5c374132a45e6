package process

import (
	"log/slog"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/daemon/nonblock"
)

// schedule says when an actor is next to be ticked or flushed. Its times count from the loop's
// start, and ticks are due at whole multiples of node.Tick. It belongs to whoever runs a burst.
type schedule struct {
	// ticked is the number of the last tick that was given or left out.
	ticked node.Ticks
	// missed is how many came to nothing just before it.
	missed node.Ticks
	// nap is how many of the next may come late.
	nap node.Ticks
}

// advance returns how many ticks the actor has slept through, and whether a further one is due.
// The rest were lost in a stall.
func (s *schedule) advance(now time.Duration) (slept node.Ticks, due bool) {
	passed := node.Ticks(now/node.Tick) - s.ticked
	slept = min(passed, s.nap)
	s.ticked += passed
	s.missed = max(passed-slept-1, 0)
	return slept, passed > slept
}

// next takes the actor's word, and returns when a burst is needed if nothing else happens.
func (s *schedule) next(wake node.Wake, now time.Duration) time.Duration {
	s.nap = wake.LateTicks
	tickAt := (s.ticked + s.nap + 1).Duration()
	if wake.FlushIn == 0 {
		return tickAt
	}
	return min(tickAt, now+wake.FlushIn)
}

// startTimer calls fired after each time that is given to set, which replaces the one before.
func startTimer(fired func()) (set func(after time.Duration), stop func()) {
	precise, err := nonblock.NewTimer()
	if err == nil {
		go precise.Run(fired)
		return precise.Set, precise.Close
	}
	slog.Info("using Go's timers, which cost more", "error", err)
	coarse := time.AfterFunc(node.Tick, fired)
	return func(after time.Duration) { coarse.Reset(after) }, func() { coarse.Stop() }
}
