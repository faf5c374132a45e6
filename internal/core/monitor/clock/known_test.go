//go:build known

package clock

import (
	"testing"
	"time"

	"ledgerline/internal/core/node"
)

// N6a. Another monitor has seen stalls, so the leader believes its own clock about as much. That clock now leaps where there is none.
func TestALeadersLeapingClockSettlesNoFileEarlyAfterSharedStalls(t *testing.T) {
	const stall = 390 * time.Millisecond
	w := newWorld(3, 0, sound, 1)
	for range 100 {
		w.pass(beat{length: tick})
	}
	changedAt, since := w.now, w.lease()
	var leapt time.Duration
	for range 10 {
		w.now += tick
		leapt += stall
		w.clock.Read(0, w.serial, Reading{Monotonic: w.now + leapt, Wall: epoch + int64(w.now)})
		for _, follower := range []int{1, 2} {
			w.clock.Read(follower, w.serial, Reading{Monotonic: w.now, Wall: epoch + int64(w.now)})
		}
		w.clock.Miss(node.Ticks(stall/tick), stall)
		w.serial = w.clock.Tick(true, 2*stall)
	}
	if gain := (w.lease() - since) - (w.now - changedAt); gain > grace {
		t.Errorf("a file would settle %v early", gain)
	}
}
